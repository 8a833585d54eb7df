# Three commands panicked, waited or failed

**Found by** an independent check of the operator's tools, and by a review of this journal.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `disk list` panicked without a controller | The partial status has no cluster report | It lists no disk, and exits with 1 and the cause | `TestPartialStatusListsNoDisk` |
| `init` with two of three join nodes erased waited 30 s, and then blamed the leader | One initialized node passed every check | If erased voters block a range and no controller answers, it says that a cluster exists. The first attempt looked for nodes without a cluster ID, and failed a rerun, probably because an erased node got that ID from the outgoing controller | `TestInitIsRefusedAndNotAdvisedOnErasedNodes`, `TestErasureIsRecognizedByTheStoreID` |
| After `key set --expires 9999-12-31T23:59:59-12:00`, `key list --json` failed for all keys | That time is in the year 10000 in UTC, which RFC 3339 cannot express | It is refused, and a stored one prints as the end of 9999 | `TestParseExpiry`, `TestStoredExpiryAfterTheYear9999IsPrinted` |
