# A node without a mount record formatted its unmounted directories

- **Found by** a review of this journal, and reproduced by an independent check: with an empty `state-dir`, three nodes took writes that their disks hid once they were mounted.
  Another check found that the package's default `state-dir` can be on the disk that it guards.
- **Cause.** With all disks unmounted, the record on the host was the only one.
- **Fix.** From cluster version 4, a storage node's registration has the mount position of each directory. A node whose disks belong to no cluster gets it with the cluster ID.
  If a directory is below its registered position, the node removes the identities that it has just written, and exits. New records prefer a state directory on another mount, and the unit provides one.
- **Rejected.** Formatting only after the controller has answered: `init` and `recover` need storage nodes that start without one.
- **Cost.** A new host at the same address, with an empty directory on a shallower mount than before, needs another path for it.
- **Remains.** A metadata node without a record joins as an empty store, and is refilled. That is a lost disk, and loses no write.
- **Tests.** `TestDirectoryBelowItsRegisteredMountStaysUnformatted`, `TestNodeWithEmptyDirectoriesLearnsItsMountPositions` and `TestRecordIsKeptOffTheMountThatItGuards`.
