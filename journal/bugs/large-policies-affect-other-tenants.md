# One account's large policies affected other tenants

**Found by** an independent tester.

## Large policies delay the keys of other tenants

**Symptom.** While 1,000 active keys share a policy of 19 KB, any key that a gateway has not cached can get `503` there.

**Cause.** One task loads the keys of all tenants, and compiles a shared policy again for each key.

**Open.** No fix has been tried. Shown by `TestKnownIssueKeyLoaderCompilesASharedPolicyForEachKey`.

## Policies with many wildcards take gigabytes

**Symptom.** 120 keys with 20 policies of 20,000 asterisks each took a gateway to 3 GiB, over twice its budget.

**Cause.** A compiled policy takes 32 bytes for each `*`, and the cache counts 3.

**Open.** No fix has been tried. Shown by `TestKnownIssueCompiledWildcardsExceedTheirCacheCharge`.

## DeleteObjects uses CPU time after its client has left

**Symptom.** With many `?` patterns in a user's policies, a few batches of long keys occupy a gateway for over 20 s, and slow other tenants.

**Cause.** The policies are evaluated for each key outside admission control, without a check for a disconnect.

**Open.** No fix has been tried. Shown by `TestKnownIssueDeleteObjectsEvaluatesPoliciesAfterADisconnect`.
