# One account's large policies affected other tenants

**Found by** an independent tester.

## Large policies delayed the keys of other tenants

**Symptom.** While 1,000 active keys shared a policy of 19 KB, any key that a gateway had not cached could get `503` there.

**Cause.** One task loaded the keys of all tenants, and compiled a shared policy again for each key. A load that outlasted its waiters was
discarded. Each key counted its policies in a cache whose eviction was random across tenants.

**Fix.** The account of a key is unknown until it is read, so the shared call omits large users and names their account. Four workers then load
and compile in the fair order of accounts, and cache the result themselves. Equal documents share one compiled policy, which counts once.
A full cache evicts from its largest account.

**Cost.** A second call to the controller for a user with over 16 KiB of policies. A controller of the previous release omits nothing.

**Tests.** `TestLargePoliciesDelayNoKeyOfAnotherAccount`, `TestLoadIsCachedAfterItsWaiterHasLeft`, `TestEqualDocumentsShareACompiledPolicy`,
`TestLargestTenantLosesItsEntriesFirst`, `TestPrincipalBeyondTheUserSizeIsOmitted`.

## Policies with many wildcards took gigabytes

**Symptom.** 120 keys with 20 policies of 20,000 asterisks each took a gateway to 3 GiB, over twice its budget.

**Cause.** A compiled policy took 32 bytes for each `*`, and the cache counted 3. A cached session also kept its evicted parent's policies.

**Fix.** The caches count the measured size of a compiled policy, and a session refers to its parent weakly. Merging consecutive asterisks,
which is done too, would not have covered `a*a*`.

**Test.** `TestCacheEntryCountsTheMemoryOfItsPolicies`.

## DeleteObjects used CPU time after its client had left

**Symptom.** With many `?` patterns in a user's policies, a few batches of long keys occupied a gateway for over 20 s, and slowed other tenants.

**Cause.** The policies were evaluated for each key outside admission control, without a check for a disconnect.

**Fix.** The batch checks its context for each key. A policy knows a bound of its evaluation's steps, and an evaluation that may exceed
0.1 ms waits for its tenant's turn on half of the cores. So do checks of new policies, whose flood raised another tenant's latency to a second,
and preflights that compare many header names with many patterns.

**Rejected.** A limit per principal would refuse stored policies. Matching `?` in linear time would leave thousands of ordinary patterns as costly.

**Tests.** `TestDeleteObjectsEvaluatesNoPoliciesAfterADisconnect`, `TestOnlyCostlyEvaluationsWaitForTheirTurn`.
