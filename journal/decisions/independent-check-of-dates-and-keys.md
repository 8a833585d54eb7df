# An independent check of dates, data keys and version IDs

The checker was a model that had written none of this code. It read the source, and then ran clusters of 3 metadata and 3 or 4 storage processes.
Their directories were mostly in tmpfs, and faults were SIGKILL and SIGSTOP, so no run lost an unsynced write.

## What broke

| Fault | Evidence | Fix |
|---|---|---|
| After the loss of the metadata tier beside running storage nodes, every object of the period lost its own date | 200 for all objects, and 304 on the previous release | The reserved dates are retired only from the present on. The model had always ended the period |
| A gateway that missed a step back answered 304 for changed content to an earlier `Date` header | 12 of 12 requests after a pause of under 4.5 s, also on the previous release; none without the pause | A step is announced. The model's gateway always has the newest sample |
| The sampler replaced the reconciled sample by one without the reserved dates, so a lost date got 304 | Once in `TestRecoveryRetiresADateThatTheArchiveLacks` under a disk stall, probably for this cause; at once with that commit delayed by 1.5 s in an instrumented build | A term that has ended proposes nothing |
| A confirmation that stalls after its reservation leaves a lease over unreserved dates | By reading, and a controller test | A shared lease ends with the reserved dates |
| While the system range cannot commit, `Date` passes what a later stop retires | By reading | The `Date` of a success stops there |

The third fault is a race of the whole commit against a tick of one second: `ReconcileTime` cancels the term while it holds the mutex, and the waiting sampler then proposed a newer sample
from the old state, under an ID that the range accepts until the next term begins.

Wrong guess: that a new term reserves dates before its first sample, and so before the time jumps over a stop. Two runs held, because a lease round waits for that sample.

`TestFormatFixture` once got exit status 0 for a rollback to a deleted version, after its fixture was written during a disk stall. The test had taken the rollback time from `status`, which shows
the last committed sample, so that time can precede the version's commit. It now adds the age of the sample. The cause is inferred: the fixture was not kept.

## Options for the missed step

| Option | Judgement |
|---|---|
| Doubt every version that is newer than the gateway's sample | That is every object in its first second, so fresh objects would get 412 |
| Convert the change's uptime to the gateway's own time | A promotion stores no uptime, and an own date is not covered |
| The range's leader returns its epoch | The next leader can have missed the step too |
| Retire the dates in the ledger ahead of the step | A recovery would then take a lost step for a known one, and a rollback could choose the wrong period |
| **Announce them in a field of their own, and wait until every older sample has expired** | Chosen. A step takes 4.5 s longer. The gateway checks the age of its sample after the query, since that can wait for 30 s |

Below cluster version 5 nothing is announced, as in the previous release. For `Date`, refusing reads while the system range stalls would have cost availability, and an earlier date is always safe.
Errors keep the true time, because SDKs correct their clocks by it. No line was deleted.

## What held

- **Data keys:** 10 rotations under writes, with SSE-C. The rewrap, the addition or the activation was followed within 0.5 s by a kill of all nodes, the loss of the metadata tier, or both, four times with a skipped storage node.
  Every acknowledged object was readable, apart from those of the last seconds before a recovery, and `verify` found all 1,986 versions intact.
- **Upgrade:** a rotation on the previous release, one between the releases, a finalization and two more rotations without one metadata and one storage node, and then a recovery with only that stale metadata disk.
  All objects, an upload with parts under three keys, the legal holds, a deleted key and a new key were right.
- **Version IDs and holds:** after each node of a roll, and after a loss of the tier right after the first acknowledged hold on a tagged version.
- **Request tokens:** PUTs, conditional and SSE-C ones, copies, deletions and completions kept their outcomes when replayed during a roll, and after a finalization, a rotation and a recovery.
- **Date conditions:** three random histories of 10 keys with steps, restarts and recoveries, which replayed every date that had come with other content.
- **Rollback and locks:** 132 rollbacks across 11 such events were right (20) or refused; the steps were short, so most times had occurred twice. Of 24 short locks none ended early.
- The removed tests of `gateway` and `s3api` either have a successor, or tested attempt numbers or cluster versions that no longer serve.

## Not tried

A reverted rotation, the 80th rotation, decryption with an old secret and disk, `--period`, partitions, real power losses, and data from below cluster version 4.
