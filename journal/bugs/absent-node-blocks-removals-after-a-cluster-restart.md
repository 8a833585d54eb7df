# After a restart of the whole cluster, an absent node blocks other removals (open)

**Found by** an independent check of the fix in [unread-disk-with-a-former-member-was-released.md](unread-disk-with-a-former-member-was-released.md), on real processes.

**Symptom.** The cluster restarted without one storage node. The drain of another node's failed disk (3 of 3 runs) and the decommission of another dead node (2 of 2) did not finish in up to 120 s,
although `verify` found every version intact. The drain's blocking cause named the failed disk's node, not the absent one. Without the restart, both finish.
It is a regression: the drain waits since 1410012, the decommission by reading since 2e0ab48, and c72b3e0 finishes the decommission.

**Cause**, from reading. Beside an offline member, all restarted members stay `provisional`. `countCompleteMembers` is then 0, so `mayLackSources` holds for a readable volume.

**Workaround.** Start or decommission the absent node. With a spare node, the wait should also end after `repair-delay`: a decommission finished with a delay of 5 s.
Without one, it outlasts the delay, and the absent node's decommission is refused.

**Failed attempt.** Counting provisional members in `mayLackSources` finished the drain, but not the decommission, and released last copies. On 3 real storage nodes, one restarted from an old image,
one was absent, and one had a failed disk. In 2 of 2 runs the drain exited with 0 while later objects were unreadable. In the second, the disk was discarded and the absent node returned empty, which lost 8 of 20 objects.
Without the change the drain waited, and all 20 were readable 3 s after the empty node's start. Restoring the disk alone did not make them readable within 30 s.
An old image looks like any restarted disk until it is compared with the absent member, so the wait stays.

**Partial fix.** The blocking cause advised only restoring or discarding the unread disk. It now first asks for the offline node that has a member of the volume.

**Left to try.** A scan of all ranges for the volume's chunks could prove the online members complete.

**Tests.** `TestKnownIssueAbsentNodeBlocksADrainAfterAClusterRestart` shows the wait. `TestFailedDiskIsKeptBesideProvisionalMembersAndNamesTheOfflineNode` checks that the disk is kept, and the cause.
