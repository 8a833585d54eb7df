# A refused listing of changes stopped every metadata node of the previous release

**Found by** an independent tester of the operator's tools.

**Symptom.** During a rolling upgrade from cluster version 4, a key that could only list a bucket sent `GET /bucket?x-changes`. It got `409 FeedNotEnabled`.
The replicas of the older release exited with "unknown field 740", and again at each restart.

**Cause.** The leader asked its collector for a round before it had answered the query, and the collector proposed a feed command without a look at the bucket or the cluster version.
Nothing behind it could refuse that: the leader compared a command with its own schema, not with that of the cluster's version.

**Fix.** A round is requested only for a bucket with a feed. And the store refuses every proposal with anything newer than the cluster's version; see [the gate](../decisions/cluster-version-gate.md).

**Cost.** One read of the bucket's configuration for each request of a round.

**Tests.** `TestBucketWithoutAFeedGetsNoRound`, `TestLeaderRefusesCommandsOfAHigherClusterVersion`, `TestGateRefusesWhatTheClusterVersionLacks`.
