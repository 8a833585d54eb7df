# Tokens, key IDs and cached buckets crossed accounts

**Found by** an independent tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A provider's session got 200 for creating another account's bucket | Request tokens were scoped by the parent key alone | A session that is issued from cluster version 6 adds its account | `TestProviderSessionsOfTwoAccountsShareNoRequestToken` |
| A key whose ID equals an account's read that account's new bucket | The creator field holds either kind of ID | A creator that equals the bucket's account is no key. Apply follows from version 6, and until then the controller omits that key's ID from a change | `TestKeyWithTheIDOfAnAccountIsNotTheCreatorOfItsBuckets`, `TestKeyWithTheIDOfAnAccountCannotChangeItsBucket` |
| A gateway kept the owner of a bucket that was deleted before `upgrade finalize` | Changes of buckets are reported only from version 5 | A new cluster version evicts everything | `TestFinalizationEvictsTheBucketsThatChangedUnreported` |
| A partitioned gateway allowed preflights after DeleteBucketCors | Only the lookup of a key checked the age of the configuration | A preflight checks it too | `TestPreflightNeedsAConfirmedConfiguration` |

**Cost.** Gateways load their keys and buckets again once at the finalization.

**Rejected.** Choosing a token's scope by the current cluster version: a retry across the finalization would apply twice. Storing another creator value, which would not repair existing buckets.
