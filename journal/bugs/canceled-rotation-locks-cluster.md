# A failed and canceled `secret rotate` took effect later, and locked the cluster

**Found by** an independent check of the operator's tools.

**Symptom.** The system range lost its quorum during the command, which timed out. The operator removed the `.new` files, as `status` advises for a cancellation.
When the quorum returned, every controller term failed to unwrap the cluster key, and only the discarded secret could open the cluster.

**Cause.** The proposal was still in the leader's log and committed later. The command did not say that its outcome was unknown, and the controller failed
although its node held the same cluster key under the old wrap.

**Fix.** Such a controller wraps the key again under the old secret, as a successor of the unusable wrap. Nodes and older releases accept that like any rotation.
It does not do so while a node refuses the old secret, because that node has taken part in the rotation. The command now says that the rotation may still take effect.
Serving with the unusable wrap in place was rejected: every node, and `verify`, would need an exception.

A rerun found a second lockout. The rotation committed just before the quorum was lost, the operator renamed the files, and the crashed nodes could not start,
because the controller's own node learned the new wrap only from a configuration. It now learns it at the commit.

**Tests.** `TestControllerKnowsTheRotatedKeyAtTheCommit`, `TestRotationThatCommitsAfterItsCancellationIsReverted`.
