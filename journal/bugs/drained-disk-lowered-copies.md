# A drained disk lowered writes to two copies

- **Found by** an independent check of the storage tier: with 4 nodes, one drained disk and one stopped node, writes had 2 copies although 3 nodes were reachable.
- **Cause.** A node with only draining disks counted as unreachable. That was chosen earlier so that writes would not fail there.
- **Fix.** Such a disk takes a member of a volume that would otherwise lack a copy, and is `draining` again until that has moved. The earlier objection was that an operator
  may pull a disk that was reported as drained. Those writes then have 2 copies, which is what they all had before.
- **Rejected.** Refusing the writes: stopping the drained node as well would have made them succeed.
- **Unchanged.** A slow disk keeps getting its copy. One whose batch takes 10 s, or that cannot create a member in 5 s, counts as unreachable, because it cannot be told from a hung one.
- **Test.** `TestWritesKeepTheirCopiesBesideADrainedDiskAndADeadNode` replaces a test that expected 2 copies.
