# Upload delegation

## Problem

On 60 + 15 machines a small part waits 30 to 40 ms for its commit, and about 20 ms for everything else, while the CPUs idle. No stage of the commit dominates
([commit-latency.md](commit-latency.md)). An unsafe prototype that kept part records in the gateway's memory and committed 64 at a time made 1.8 times as many parts.
It also raised the listing p99 to between 439 and 1,241 ms, and its bursts caused `SlowDown`.

The question was whether a sound protocol can keep that gain. It must hold with a dead, paused or partitioned gateway, without a clock, and behind a load balancer that spreads an upload.

## The protocol

The invariants are in [`delegation`](../../internal/delegation/doc.go).

1. CreateMultipartUpload asks for a *delegation*: a record under the object key with an ID, and up to 16 volumes, to which its gateway, the *holder*, then keeps. The ID is the prefix of 64 write IDs.
2. The holder gives the first write of a part number one of those IDs, and puts the encrypted part record and token into the shard header. It acknowledges once all members of a named volume have synced.
3. One command ends the delegation and adds all of its parts. It is the completion or the abort itself, or the part that finds the delegation full or old. That part also asks for the next one.
4. The range refuses every other command or query about the key's uploads, parts or part tokens, and calls the delegation's write IDs undecided. The refused caller asks the leader for a *recall*, and repeats its request.
5. A recall does not involve the holder. It fences the ID at the members of the named volumes, looks the 64 write IDs up, writes again what some member may lack, and commits what it has found.
   The leader also recalls every delegation that is a few seconds old.

| Reader of part records | What protects it |
|---|---|
| Parts through another gateway, repeated numbers, retries, Complete, Abort, ListParts, token lookups, prefetching by another site | Rule 4: refused until the recall |
| Sweeping, repair, the reference scan, and with it drains, conversion and the retirement of volumes | The chunks are undecided, so they are kept and copied, and no scan passes |
| Lifecycle | It forbids a renewal, and aborts the upload in its next pass |
| Splits | The record is under the object key |
| Quotas, and the role of a second site | Such a bucket gets no delegation, and the change that makes it so recalls the earlier ones before it is published |
| Usage | `bucket usage` and `bucket list` recall first. Metrics and the comparison with an account's quota do not, since they would end every delegation; they lag by up to 7 s |
| `recover`, and a rolled-back majority | The range revokes its delegations, and the holder checks the tier lease before each acknowledgment |

## Options

| Option | Verdict |
|---|---|
| Commit in the background, every 64 parts | That is the prototype. It needs overlapping windows, and its commits escape admission. A part that waits for the commit costs 1/64 of the gain, and paces itself. |
| Ask the holder first, and the volumes only after a timeout | Two paths, of which the important one rarely runs. A standalone gateway has no listener. And the timeout would be most of a stall. |
| Seal the volumes instead of fencing an ID | Other gateways share them. One slow holder would stop all writes of a small cluster until the controller opens new ones, and the controller may have failed with it. A fence in memory suffices, because a restart seals. |
| List the headers of the volumes | Two seconds of a busy volume are over 100 MB. Derived write IDs need 64 lookups in an index. |
| Repair a chunk that some members lack, then commit it | The absent member still counts as complete when it returns. Writing the chunk to an open volume is an ordinary write. |
| Sequence numbers, so that the holder can replace parts | Not needed: a repeated number ends the delegation. |
| Let other gateways' parts pass | The range cannot order two writes of one number, of which it has seen one. |
| A delegation for each upload instead of each key | A token is scoped to the key, so a second upload could reuse one that only the holder knows. |
| A flag in the upload record instead of a column | The scan and the leader need the oldest delegation of the range, and a range may have millions of abandoned uploads. |
| Keep the commit floor below every delegation | The first model did. But one delegation that cannot be recalled would stop the sweeping and the expiry of its whole range, and a recovery must raise the floor regardless. |

## The model

`TestModelCheckDelegation` visits every interleaving of up to three parts, two delegations, a recall that may begin at any time, and commands that are delayed, repeated or unanswered. Its nine scenarios have 3.6 million states.
They add another gateway, repeated numbers and tokens, a quota, an unnamed volume, restarts of all members, an old or erased disk, a repair and a widening from that image, sweeping, a recovery and a lost volume record.
A read is checked in every state that permits one. It detects each of 20 omitted rules.

It does not model splits, caches, or two recalls at once; apply's tests cover those. Its recall calls the code's `HasReadQuorum`. It omits the waits, the later steps that give up more disks, and full disks; see below.

Two rules came from writing it. A part that the holder commits by command must end its own delegation in that command; otherwise a recall later adds a part that a quota had refused.
And a recovered range must distrust both the holder's list and the address that a recall finds, because a lost command may have let the sweeper delete that chunk.

## Result

The main job with SDK headers and parts of 4 KiB, in parts per second. No driver reported a wrong answer.

| Setup | Before | With delegation | Gain |
|---|---|---|---|
| 60 + 15 machines, 9,000 agents, 20 s, one run each in new clusters; the gateways' count. ce83044 made 90,000 | 115,000 | 214,000 | 1.85 |
| 8 cores, 3,000 agents, 12 s, alternating | 39,200; 46,800; 47,400 | 54,200; 52,500; 53,500 | 1.14 |
| - µs of CPU per part | 184; 156; 156 | 138; 137; 132 | |
| - Listing p99, ms | 96; 41; 41 | 59; 89; 86 | |
| - Restore p99; catalog lag p99, ms | 39 to 57; 186 to 284 | 62 to 66; 278 to 311 | |
| The same for 10 s, with each request at a random gateway | 41,200; 41,500; 44,100 | 42,600; 44,200; 46,100 | Inside the noise |

On 8 cores every run held the gates. **On the machines none did, with or without delegation:** the median driver's p99s for listings, restores and the catalog were 112, 131 and 362 ms before, and 100, 121 and 401 ms with it.
One of the 15 drivers of that run left no report; the other 14 counted 196,600 parts a second.
So the gain there is not one inside the gates. It is kept because it is 1.85 times at about the same tails. 98% of the writes skipped their commit.
[Later loads](where-the-time-goes.md#the-decision-on-delegation), with the samples of all drivers together, showed the gain inside the gates too.
A program that only writes 4 synced copies on those machines made 324,000 parts a second, so what remains is the bytes' round trip.

A recall took 5 to 9 ms in the simulation if the partitioned holder had none of the chunks, and 107 to 123 ms if it had. It took 611 to 663 ms if the leader knew no volume without that node. Those are 50 runs, each just after the cluster's start.

The default `min-part-size` of 5 MiB allows no small part but the last, so a default cluster never delegates.

## What went wrong

- **The first delegations named the 16 volumes that the gateway had used last.** With 4 storage nodes 91% of the writes skipped their commit. With 60 it was 80 to 84%, because a gateway chooses by latency among about
  100 volumes. Each miss is a commit, so the mean commit time of a part stayed at 9 to 14 ms. With that choice switched off it was 98% and 1.9 ms, and the time to store did not rise. A holder now chooses among the 16 that it names.
- **A recall trusted a majority of restarted members.** An independent check lost acknowledged parts in three ways while an intact copy existed. The majority counted copies that a repair had added from an old image, which broke P1 for a volume
  of 2 copies. A wait of 100 ms, meant only to save a rewrite, canceled the one intact member. And two old images outvoted an absent member. The model had one old image and three members, so it could see none of them.
  Now no volume under 3 copies is named, and without a full history a recall needs an answer from every node until `repair-delay`. So after a power loss of the site with a dead storage node, the uploads that were
  open wait that long. An old image and a restart look alike, and we chose the wait, [wrongly](#absent-members-after-a-restart).
- **A recall that cannot end stops every reference scan,** and with it drains and decommissions. The same check found two causes: two nodes of a volume that stay away after a power loss, and full disks, which refuse the rewrite.
  The first now ends after `commit-floor`. The second ends after `repair-delay`, once every current member has the chunks. An abort needs no bytes, and [no longer waits](../bugs/abort-of-a-delegated-upload-needed-space.md).
- **After `recover` without one storage node, an open upload could not complete for `repair-delay`.** Two older recovery tests failed on that wait, and only the whole suite showed it. A recovery already
  gives up the last seconds of writes, so it now ends the wait. A part is then lost only if every remaining disk is an old image.
- **A demoted bucket acknowledged a part.** We had meant to document that a holder notices a role or a quota up to 2 s late. The switchover test failed on it, rightly.
- **Usage lagged.** The manual promises that it includes every acknowledged request, and `TestUsage` failed.
- **A recall wrote its chunks to a volume with the dead holder,** and waited 500 ms for it. It now avoids the nodes that have just not answered.
- A bucket that still inherits the tokens of its predecessor can get a part's token after the grant. It gets no delegation.

## Absent members after a restart

The wait for `repair-delay` broke the requirement that backups resume within 30 s of a power loss with one dead storage node. The test of that requirement had a `repair-delay` of 1 s, and so could not see it.

It also made `TestRecoverAfterARestartOfAllNodesButOne` fail in some runs. Its 8 nodes keep 4 copies; one disk is erased and one node is absent. After `recover`, the rule accepted one unread disk, or any number if every node answered.
A named volume with both disks met neither condition, and waited for `commit-floor`, 12 hours. "3 of its disks have been read" in the error included the erased disk's replacement.
The test failed only if the delegation was still open at the power loss and named such a volume. The case `iiar/e` of `TestRecallFromRestartedMembersNeedsHalfOfTheInitialOnes` is that state.

**The rule.** The delegation records the member count n of each volume. A recall ends when at most n/2, rounded down, of the current and former members are unread.
It has then read more of the initial members than a minority, so one is intact. Copies that a repair has added can only raise the number of unread disks. A disk that the record no longer lists was erased, and is one of the minority.

| Option | Verdict |
|---|---|
| The initial disk IDs in the delegation | Up to 640 bytes in every 64th part's command. Counting the unread disks needs one byte for each volume. |
| The count in the volume record | A record that `recover` rebuilds from the disks lacks it. |
| A strict majority of n | With the default 4 copies, one erased disk and one dead node would still stall. Two of 4 already exceed any minority. |
| No wait for an absent node | Two old images would outvote an intact node that starts a second later. |
| A wait in each recall, or by the delegation's age | The first costs every upload its own wait. The second has often passed before any storage node starts. So a member reports how long its node has run, and outvotes a silent node only after 10 s. |
| One rule without ages | An unmounted disk answers like an erased one, so P1 forbids giving up a majority soon. Never giving it up blocks every reference scan. And `recover` must cope with an erased disk and an absent node among 3 copies. The later steps stay, for these cases only. |

**The price** is outside P1: if 2 of 3 disks are old images and the intact node starts more than 10 s after them, the uncommitted parts are lost, and the completion gets `InvalidPart`.
The answers are then the same as from two intact disks beside a dead node, when no part was written, so no rule can both wait here and resume there.

Skipping silent nodes made cancellation dangerous: a recall whose caller had left would have taken a slow member for an absent one. It now fails.

In the simulation on 4 cores, with a dead metadata and a dead storage machine, 16 open uploads completed 11.0 to 11.6 s after the start, at 3 and at 5 replicas.
If the dead machines drop packets instead of closing connections, 60 to 300 concurrent uploads took 24 to 27 s. In the one run that was traced, the first recall began after 19 s, and those that named the dead node waited 5 s for it, concurrently.
