# A node with an empty disk never read the witness files of its late disks

- **Found by** an independent check of the tier lease. Nodes started with a new disk, and their other directories opened 3 s later. A replaced tier served, and so did restored metadata images.
- **Cause.** Without a cluster ID the load counted as complete, although directories were unread, and it never ran again.
- **Fix.** Such a node abstains until it has read them, or has copied the marks of its peers.
- **Cost.** A new node with a directory that it cannot open abstains too, for at least 30 s. A late disk opens only after the node has joined. So if all nodes start that way, also in a new cluster,
  they need a restart with their disks, or without the failed entries. Their logs say so.
- **Test.** `TestWitnessWithAnEmptyDiskWaitsForItsOtherDisks`.
