# A damaged metadata store beside a rebooted one stops the cluster

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** One metadata node loses power, and a second one starts with a damaged store before the first has recovered. Nothing is served, although the third has never stopped.

**Cause.** The rebooted replica was exempt from the last writes, so its recovery waits for the quarantined store too.

**Test.** `TestKnownIssueLostStoreBlocksTheRecoveryOfARebootedOne`.
