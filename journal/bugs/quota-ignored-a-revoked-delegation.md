# A quota or a demotion did not wait for a revoked delegation

- **Found by** an independent tester, by reading. A test of the state machine then showed the omission.
- **Symptom.** After a range has resumed without evidence, a gateway can acknowledge parts for up to 2 s after a quota or a demotion has taken effect.
- **Cause.** `configureBucket` listed no revoked delegation for a recall. Only a recovery stops the holder, and a resumption does not.
- **Fix.** It omits only recovered delegations. Listing those too would deadlock: their recall needs the reconciliation, which configures the buckets.
- **Cost.** Such a change waits for the recall after a power loss, as it does at other times. No release has delegations, so the outcome needs no version.
- **Test.** `TestQuotaWaitsForARevokedDelegationUnlessTheRangeWasRecovered`.
