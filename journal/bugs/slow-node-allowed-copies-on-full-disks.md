# A short stall stored large chunks as copies on nearly full disks

- **Found by** an independent check of the storage tier: with disks at 88% and one at 96%, a pause of 1.8 s stored large chunks as 4 copies. Earlier fill runs had shown it untraced.
- **Cause.** Copies were forbidden only for a gateway that avoided no node, and a gateway avoids a node after a stall of 500 ms.
- **Fix.** Only a node that is unreachable allows them.
- **A second cause.** The fill test, restored as it was, still wrote copies in 3 of 12 runs on contended cores. A trace showed that a disk which refused to create a member
  for lack of space counted as a failure to open a volume, which allows copies. It now counts as full. The other copies went to empty disks, from gateways whose volumes dated from the test's setup; that is by design.
- **Cost.** On nearly full disks, a large chunk waits up to 2 s for a paused node.
- **Tests.** `TestSlowNodeDoesNotAllowCopiesOnNearlyFullDisks`, `TestDiskThatRefusesANewMemberDoesNotAllowCopies`, and `TestFillingStorageDisksGetFewVolumesAndNoCopies`, which is back with
  its writers and limits, and starts on nearly full disks.
