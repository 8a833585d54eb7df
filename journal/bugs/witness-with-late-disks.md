# A node with an empty disk never read the witness files of its late disks

- **Found by** an independent check of the tier lease. Nodes started with a new disk, and their other directories opened 3 s later. A replaced tier served, and so did restored metadata images.
- **Cause.** Without a cluster ID the load counted as complete, although directories were unread, and it never ran again.
- **Fix.** Such a node abstains until it has read them, or has copied the marks of its peers.
- **Cost.** A late disk opens only after the node has joined. So if all nodes start that way, they need a restart with their disks, or without the failed entries. Their logs say so.
  The fix also [kept new nodes with a failed disk from joining](new-node-with-a-failed-disk-never-joined.md).
- **Test.** `TestWitnessWithAnEmptyDiskWaitsForItsOtherDisks`.
