# A renamed storage node lost its fences

- **Found by** an independent check of the [admission of nodes with a failed disk](new-node-with-a-failed-disk-never-joined.md). After `recover`, a fenced node started under a new name,
  with an added empty disk and without its other disks, and reached only the replaced tier. That tier then acknowledged a write, which was lost.
- **Cause.** A regression of 4773105. The controller looked up only the name, and admitted the node as new. The node wrote a witness file without fences, and took it for current at its next start.
- **Fix.** A node is new only if no storage node that may hold data has its name or its address.
- **Cost.** A replacement that changes only one of the two, and has only empty disks and a directory that it cannot open, joins only without that `--data-dir`.
- **Test.** `TestRenamedOrMovedWitnessIsNotAdmittedAsNew`.

## The same without an admission

- **Found by** an independent check of that fix. The fenced node ran once with only an empty disk in `--data-dir`, and then with all its disks, which opened 3 s after the start. The replaced tier
  returned a stale ETag and acknowledged a write, which was lost.
- **Cause.** The first run wrote a placement of one disk, which completed the next load. The late disks were never read, but grants carried their registered IDs.
- **Fix.** The node reads every disk that opens after the load, also one that replaces another at its path. A disk gets no file, and its ID is in no grant, until a file that its placement names
  has been merged, or all directories have been read. A readable disk without a placement is usable at once, and so is every disk of a node that has copied its peers' marks.
  This does not depend on the name or address, so it covers a node that changes both. With the added disk, that node cannot return to its former address anyway: it exits at the start.
- **Cost.** A replaced disk takes witness files up to a second later. While a directory is unread, a disk with an outdated placement and no file of it takes none.
- **Rejected.** Accepting a disk once the latest placement has a current file: the run on the empty disk can have the highest generation.
- **Not covered, and not reproduced.** After such a run, the node starts with a former disk that has no witness file, and both disks that have one are omitted or replaced by empty ones.
- **Test.** `TestGrantOmitsTheIDOfADiskUntilItsFencesAreMerged`.

## Merged fences were not durable

- **Found by** an independent check of the second fix. The fenced node ran on two added disks, and its own opened late. It crashed, and restarted without the two disks that had the fences.
  The replaced tier returned a stale ETag and acknowledged a write, which was lost.
- **Cause.** The late disks' fences were merged only in memory, but their new placement named the files on the added disks as current.
- **Fix.** The first write after such a merge appends all marks. A sync during which a disk was merged is repeated before the placement is written.
- **Cost.** One more write of the marks for each late disk that has a witness file.
- **Rejected.** Only queueing the merged marks: a disk that is merged during a sync would get its placement first.
- **Test.** `TestFencesOfALateDiskAreDurableBeforeItsPlacement`.

## The rewrite for witness sets lost the second fix

- **Found by** a review of the tests that the rewrite had changed. It had kept one of four disk sequences. With the others restored, a disk that has only a placement file got its ID into a grant without the fence.
  This was shown in the store's test, not end to end, and concerns only cluster version 4.
- **Cause.** The merge of the former files took a disk without a witness file for one without fences.
- **Fix.** Such a disk gets no file, and its ID is in no grant, until every directory has been read or the node has taken its peers' fences.
- **Cost.** That is stricter than the former rule, which accepted the disk once a file that its placement names had been merged. The node still counts through the disk with that file.
- **Test.** `TestGrantWithTheIDOfADiskWithoutAWitnessFileHasTheFence`.

## An abandoned witness file counted as current

- **Found by** an independent review of that fix, which compared it with the loader of ce83044. That release writes its table to all disks at a clean stop, and afterwards only to two. After a later fence and a crash, the other disks have files without the fence.
  With the two current disks unread or replaced, this release granted leases with the others' IDs and no fence. This was shown in the store's tests, not end to end, and concerns only cluster version 4.
- **Cause.** The migration looked at whether a placement exists, and not at its content.
- **Fix.** A file is current only if its placement says so, and no read disk has a later placement. Any other disk is treated like one without a file.
- **Cost.** A node that is upgraded after a crash, and cannot read either current disk, waits for its peers' fences, as it did in ce83044.
- **Not covered, as in ce83044.** A disk whose placement is unreadable counts as current. So does one with an outdated placement, while no disk with a later one has been read.
- **Tests.** The three with `OutdatedWitnessFile` in their names. All six cases failed before the fix.
- **An independent review** read it beside the loader of ce83044 and found no grant that the fix newly allows. It is stricter in one more case: a crash while the placements are written can leave the later one only on a disk without a file.
  ce83044 accepted that once it had read all disks, and this release waits for its peers' fences.
