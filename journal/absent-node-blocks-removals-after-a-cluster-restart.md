# After a restart of the whole cluster, an absent node blocks other removals (open)

**Found by** an independent check of the fix in [unread-disk-with-a-former-member-was-released.md](unread-disk-with-a-former-member-was-released.md), on real processes.

**Symptom.** The cluster restarted without one storage node. The drain of another node's failed disk (3 of 3 runs) and the decommission of another dead node (2 of 2) did not finish in up to 120 s,
although `verify` found every version intact. The drain's blocking cause named the failed disk's node, not the absent one. Without the restart, both finish.
It is a regression: the drain waits since 1410012, the decommission by reading since 2e0ab48, and c72b3e0 finishes the decommission.

**Cause**, from reading. Beside an offline member, all restarted members stay `provisional`. `countCompleteMembers` is then 0, so `mayLackSources` holds for a readable volume.

**Workaround.** Start or decommission the absent node. With a spare node, the wait should also end after `repair-delay`: a decommission finished with a delay of 5 s.
Without one, it outlasts the delay, and the absent node's decommission is refused.

**Fix left to try.** None was attempted. Count provisional members in `mayLackSources`, since the offline member stays recorded. First show that this cannot release the last copy
when the provisional members are old images: today's wait loses nothing. Otherwise keep the wait, and name the absent node in the blocking cause.

**Test.** `TestKnownIssueAbsentNodeBlocksADrainAfterAClusterRestart` shows the drain.
