# `status` was healthy while a range still needed its only voter

**Found.** `TestRecoverNeedsAFlagToSkipUnreachableNodes` once served no read for 2 minutes after the loss of one of 3 metadata nodes. An independent tester reproduced that with a cluster that grows from 1 node to 3, and delayed syncs. That the test had the same cause is inferred.

**Cause.** In the joint configuration from 1 voter to 3, the former voters still need their own quorum. The check only asked whether all of them were usable.

**Fix.** A range is fully replicated only if both quorums survive as many failures as its required number of voters would. This also covers the change from 3 voters to 5.

**Cost.** None.

**Test.** `TestRangeThatStillNeedsItsFirstVoterIsUnderReplicated`.

The operator test was never weakened. With this fix it passed 11 of 11 runs on 4 cores, at a load average of 300 to 1,400.
