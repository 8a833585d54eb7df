# The finalization moved the witness state to a volatile directory

- **Found by** an independent tester of [the fix that moves the state off the data disks](witness-state-depends-on-the-data-disks.md). It was never released.
- **Symptom.** The home directory of each storage node was on its persistent data volume. After `upgrade finalize`, one clean restart of the cluster stopped it at `ranges_awaiting_witnesses`.
- **Cause.** Any default off the data disks was preferred. So the state moved to a `/var/tmp` that the restart erased, and the persistent copy was deleted.
- **Fix.** `/var/tmp` is not preferred if it is a tmpfs, an overlay or a directory of systemd's `PrivateTmp`.
- **Rejected.** Applying that test to the home directory and to `$STATE_DIRECTORY` too. Those are meant for state, and the previous release relied on them.
- **Cost.** In such a layout the state stays on the data disk. A container whose writable layer is a btrfs or ZFS snapshot is not recognized, so containers should still set `state-dir`.
- **Test.** `TestVolatileTemporaryDirectoryIsNotPreferredToADataDisk`.
