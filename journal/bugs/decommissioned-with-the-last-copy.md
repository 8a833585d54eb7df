# A node became decommissioned with the last copy

- **Found by** an independent check: two copies had a flipped bit, and the node with the third was paused, or had read errors, as its decommission began.
- **Cause.** `CheckRemoval` counted unchecked members only on online disks, and took a member that was kept for one that was copied.
- **Fix.** A replaced member holds up the removal, and stays in the record, while its volume may lack a referenced chunk, whatever the condition of its disk.
  So does a kept member, and a disk that the controller has not inspected yet. Partial writes that only "may still be committed" do not, or a node that died in a power loss would stay for 12 hours.
- **Cost.** With a chunk that is lost for good, the decommission waits until its version is deleted, or the node has started with an empty directory.
- **Tests.** `TestSilentNodeWithTheLastCopyIsNotRemoved` and `TestDeadNodeIsRemovedOnceItsLostChunkIsDeleted`.
