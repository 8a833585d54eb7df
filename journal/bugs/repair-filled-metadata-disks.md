# Repair used the last space of full metadata disks

- **Found by** an independent check of request histories.
- **Symptom.** After one of four nearly full metadata nodes stopped, repair left the others less than the 128 MiB that a start needs, and one with 0 bytes.
- **Cause.** A full store was the last choice for a replica, but without a limit.
- **Fix.** A store gets a replica only if that one and those in transit leave its disk below 98%, with over 208 MiB free.
- **Rejected.** No repair onto full disks at all: 5% of a large disk holds many replicas, and redundancy is worth that space.
- **Test.** `TestRepairLeavesFullStoresTheirReserve`.
- **Cost.** A range that fits nowhere stays under-replicated until there is space.
