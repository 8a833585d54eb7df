# A recovery rebuilt ranges on decommissioned nodes

- **Found by** an independent check of open leads.
- **Symptom.** Three of six metadata nodes were decommissioned and still ran. The others lost their disks. `recover` exited with 0 while a quarter of the ranges had a majority on the decommissioned nodes, whose removal then made ranges unavailable.
- **Cause.** `placeRange` chose among all stores that answered. No node state is readable without the system range.
- **Fix.** From cluster version 4 the contacts name the live decommissioned metadata nodes. Such a node keeps that in its contacts file and reports it to `recover`. It gets a replica only if it is the range's source, or if fewer than three other stores answer. It is still surveyed and fenced.
- **Test.** `TestRebuildTargetsOmitDecommissionedNodes`.
- **Cost.** One optional field in the contacts. A decommissioned node that restarts with an empty directory looks like a new host, and gets replicas until the controller moves them.
- **Rejected.** `registered_metadata_addresses` cannot identify these nodes: it includes those that run, and omits new hosts.
