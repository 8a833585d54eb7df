# A leader failure during a move left the range without a leader

**Found by** an independent check of the replication core: 4 metadata nodes, a decommission, and a leader with 40 ms or more of latency to two of its followers.

**Symptom.** After the leader's host failed, three live replicas elected nobody until it returned. With the system range, the cluster answered nothing.

**Cause.** A membership change takes effect when it is applied, and only the leader announced commits. The demoted voter had applied the end of the
joint configuration, so it could not campaign. The others were still in that configuration and needed its vote, which it refused because its log was longer.
The start of the joint configuration has the same flaw: the promoted learner has the longest log, and does not know that it is a voter.

**Fix.** The answer to a descriptor query names the last applied entry. A replica without a leader commits up to it if its log has that entry
(`learnCommittedEntry`). The longest log of a live majority has every committed entry, so its replica always reaches the newest configuration.
A replica that refuses a pre-vote asks the candidate too, because its own configuration may have no live quorum.

**Rejected.** Committing a local entry because its descriptor equals the reported one: an entry of another term can have the same content.

**Tests.** `TestElectionWhenOnlyDemotedVoterKnowsCommit` and `TestElectionWhenOnlyPromotedLearnerMissesCommit` fail without the fix.
`TestModelCheckElectsAfterLeaderFailureDuringMove` fails the leader for good at random points of four kinds of change; 4,000 schedules passed.

**Cost.** One more field in a Raft batch, which earlier releases ignore. The replicas involved must run this release.
