# COMPLETED outlasted a former secondary and a forgotten skip

- **Found by** an independent tester of the fix for the replication status. The forgotten skip was a known limit of that fix.
- **Symptom.** After `site unlink` and `site replicate` to a new secondary, a version that it lacked was `COMPLETED` for 3 s. A version whose skip had been followed by 1,000 others was `COMPLETED` for good.
- **Cause.** `replicate` waited for the gateways' reports to expire only if the bucket was still linked. A secondary remembers 1,000 skips.
- **Fix.** It waits whenever the bucket has had a secondary. Once the list of skips is full, every version that it does not name is `PENDING`.
- **Rejected.** Refusing a further skip would leave the link blocked.
- **Test.** `TestVersionIsPendingForANewSecondary`, `TestNoVersionIsCompletedOnceASkipMayBeForgotten`.
- **Cost.** 3 s in such a `replicate`. After 1,000 skips, only a new secondary brings `COMPLETED` back.
