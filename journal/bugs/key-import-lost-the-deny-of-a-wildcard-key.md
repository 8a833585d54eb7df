# `key import` lost the Deny of a key with a grant on every bucket

- **Found by** an independent tester of [the second fix](key-import-lost-a-deny-in-four-more-ways.md) for lost denials.
- **Symptom.** After a switchover, the policy was deleted at the new primary. An import at the former primary removed its `Deny` without an omission, and a key of that site with a grant on `*` read the denied prefix.
- **Cause.** The search for a site's own keys took `*` for the name of a bucket. No file has such a grant, so the other site never knows that key.
- **Fix.** Such a grant counts for every bucket, unless it is that of the root key, which every site has.
- **Test.** `TestFormerPrimaryKeepsADenyWhileItsOwnKeyHasAGrantOnEveryBucket`.
- **Cost.** While a former primary has such a key, only a client can remove a `Deny` there. The import lists that.
