# A read error at startup erased a witness's evidence

- **Found by** an independent check of the operator's procedures: restored metadata images served stale data when the `witness` files gave `EIO` as the storage nodes started.
- **Cause.** The keeper took an unreadable file for an empty one, answered without objection, and replaced it. So did a node whose disk with the file had failed or hung.
- **Fix.** It abstains, and reads again every second. It gives the file up 30 s after it has reached a controller: that one has passed the other witnesses, and its leaders send their marks again.
- **A mistake in the first version.** An independent check restarted a cluster in which the first disk of two nodes was not mounted. Their only files were there, so they abstained, and nothing served.
  A node now writes the file to two disks; `TestWitnessKeepsItsMarksWhenItsFirstDiskFailsWhileItIsDown` shows it.
- **An outdated file passed for a current one,** as a review suspected. After a write error a boot was acknowledged on one disk, although a third worked, and any readable file ended the
  abstention. A sync now moves a failed copy at once, and a node with two failed disks abstains: `TestBootIsOnTwoDisksAfterAWriteErrorOnAThird`, `TestWitnessAbstainsWhileBothCurrentFilesMayBeOnFailedDisks`.
  If a node's only working disk fails and another returns, nothing on that one shows its age. The node then counts as one restored witness.
- **Cost.** If most witness files are unreadable for good when the whole cluster starts, the ranges wait for them as for absent nodes. Removing the files ends that.
- **Test.** `TestWitnessAbstainsWhileItsFileIsUnreadable`.
- **That rule caused an outage,** as an independent check found. Disks that had failed long ago counted too, so such a cluster did not resume after a clean stop. A read error on one file did the same
  although the other was intact. Every working disk now gets a `witness-placement` file whenever the disks or the copies change. A file is current if most disks of the latest placement agree on it:
  `TestWitnessWithFailedDisksAnswersOnlyFromACurrentFile`, `TestReadErrorOnOneWitnessFileLeavesTheOther`. That costs one small file and 40 KiB on each disk, and one sync of each at every start.
  Naming the copies only in the two files would not do: both can be abandoned at once. Writing the marks to all disks would sync each of them every second.
- **A stop right after the load dropped the first marks,** which made `TestDamageLosesOneFrameAndInventsNoMark` fail once on contended cores. The load checked its context again after it had begun to answer.
- **A disk that returned in place of the others passed for a current witness,** and two such nodes could prove a restored metadata disk. With two disks, the one that returns looks as if the other had failed
  while the node was down, and abstaining then was the first mistake above. So the node answers, but after a start with an unread, replaced or removed disk its boot entries have `may_be_outdated`:
  they can object, and confirm nothing until their store registers again. If both tiers restart beside a failed storage disk, that node counts as absent for a proof, so the replicas of a small cluster
  may need restart recovery. `TestReturnedDiskConfirmsNoOutdatedBoot`, `TestWitnessesWithReturnedDisksProveNoImage`. For marks and [fences](lost-fence-holder.md), the node still equals a restored one.
- **A read error on `cluster-key` dropped the sealed marks,** and an independent check made a rolled-back range serve that way. The load now reads the key again, and treats its read error
  as one of the witness file: `TestWitnessAbstainsWhileTheKeyOfItsMarksIsUnreadable`. A key that is missing or damaged still loses those marks, like a damaged frame.
- **Open: half of the disks fail while the node is down.** They could hold a later placement, so it abstains. `TestKnownIssueWitnessAbstainsAfterLosingHalfOfItsDisksWhileDown`.
  The node that it must not be taken for has run on the other half alone, and its returned disks are identical.
- **Giving the file up lost what no leader resends,** as a lead from reading suspected and a test showed: fences, and the marks of ranges that are down. The node now first copies both from half of the
  storage nodes, which include another member of every majority. It does the same if a placement remains but no file has an intact frame. If most nodes lose their files, or the only one does,
  they abstain until `witness*` is deleted on their disks. `TestWitnessWithoutItsFileAnswersOnlyWithTheMarksOfItsPeers`.
- **Open: a disk that failed long ago also sets `may_be_outdated`.** An independent check stopped a cluster with 3 storage nodes and one such disk, and it did not resume with 2 of 3 metadata nodes.
  Exempting a disk that the latest placement knows as failed is unsafe: that disk keeps the earlier placement, so the node can have run on it alone since, and the other disks would be identical.
  Undoing the rule would let restored images lose writes. `TestKnownIssueWitnessWithAFailedDiskConfirmsNoShutdown`.
