# A recovery quorum for several restored disks

## Problem

[Restart recovery](restart-recovery.md) took any 3 answers of the other 4 voters. With two of 5 disks restored and the only current replica
late, the two vouched for each other: a locked version returned 404, and a second writer won against one ETag. The model check had
only ever restored one node.

## The rule

A round needs recovered voters that meet every quorum, or all voters. That equals growing the quorum by one for each answer from a replica that has not recovered.

| Case | Decision |
|---|---|
| A replica that has finished both rounds but is behind | It has not recovered. Passing on the position that it learned was rejected: two such replicas would keep handing each other a position that no log has any more, and no election could succeed. |
| A store answers for a replica that it lacks | The image may predate the replica. The answer counts as recovered only if the replica ID was created during that boot, which the asker checks in its own record. |
| An erased or quarantined voter | The new store at its address says so, even before it has joined. It is excused from "all voters", because it is one of the damaged minority. |
| Reports from different times | Replica A reports while restored, then recovers, then B is restored and reports: three wrong logs, although only two disks were ever wrong at once. A round is therefore accepted only if every boot that has not recovered was known before it began. This costs one round trip after a restart of all nodes. The first design lacked it; the counterexample came from reasoning, and is now a script. |

## Waiting less often

| Option | Verdict |
|---|---|
| Excuse an erased voter at 3 replicas, or two at 5 | Rejected. It is safe only if no other disk is restored, and then a single image gives a wrong answer where the first release refused. |
| A clean-shutdown marker, plus a boot number that peers record before a boot acts | Rejected. A power loss leaves no marker. After a clean stop it decides for 4 of 5 but not for 3 of 5, where the third may have missed the later boot. At 3 replicas it would let two restored disks resume without the third, which is detected today. |
| Equal logs on all that answer | Unsound: that is how two images and two lagging replicas look. |

So the operator decides, with `confirm-disk --all`. It asks every node for its descriptors first, and confirms nothing if no range could resume.

## Checking

The model check now restores any minority at once, changes the victims as they recover, and erases a disk. 2,000 schedules had no failure, with 4,491
restores of two disks, 1,483 changes of victim and 298 erased disks. With the former rule 15 of them violate safety. Before the event "write to
the victims and one more node, then restore them" existed, 400 schedules found nothing under that rule.

## Stale replicas and a second `init`

A replica whose peers were all replaced had nobody to ask about its removal. Nodes already report leaderless ranges to the controller, so the
heartbeat response returns any newer descriptor. Asking the new stores at the old addresses would not cover peers that were decommissioned.

`init` on erased nodes cannot see the old cluster by itself, but the old nodes keep calling them. The RPC layer remembers the cluster IDs of
frames, which covers every method at the cost of one comparison. Contact comes within a second or two, so `init` lets the nodes run for 3 s.
