# Many access keys or policies made requests fail

**Found by** an independent tester.

## Deleting many buckets stalls a cluster with many keys

**Symptom.** With 30,000 access keys, the concurrent deletion of 1,000 buckets gives all tenants `503` for about 10 s.

**Cause.** Each deletion decodes every access key in the system range, and heartbeats wait for that.

**Open.** No fix has been tried. Shown by `TestKnownIssueBucketDeletionDecodesEveryAccessKey`.

## ListPolicies fails for a very large account

**Symptom.** With about 40,000 managed policies that have the longest names, paths and descriptions, every page gets `503`.

**Cause.** Each page reads all policies of the account, and that result exceeds the 64 MiB of a message.

**Open.** No fix has been tried. Shown by `TestKnownIssuePageOfPoliciesExceedsTheMessageSize`.

## `key list` has no pages

**Symptom.** By computation, it fails at some hundred thousand access keys.

**Cause.** One response holds all keys, and a message may have 64 MiB.

**Open.** No fix has been tried. Shown by `TestKnownIssueOneResponseHoldsAllAccessKeys`.
