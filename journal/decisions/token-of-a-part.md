# A retried UploadPart replaced a newer part

**Found.** An independent check of the object state machine. It sent part 1 with token A, other content with token B, and then retried A. The older content came back, and the completion failed.

**Cause.** UploadPart proposed its command without a token.

**Fix.** The token is recorded as that of a copied part is, and the gateway compares the recorded MD5 with the body's. An `x-amz-client-token` needs no `upgrade finalize`. An invocation ID is recorded from cluster version 4, before which its window would limit a part to one hour.

**Test.** `TestRetriedPartReplacesNoNewerPart` and `TestPartsWithOneInvocationIDEachTakeEffectOnce` in `internal/gateway`.

**Cost.** A part with a token leaves the fast path of apply, and stores a token record: for 2 hours with an invocation ID, or 26 above 1 MiB. SDKs send one with every part. With 4 KiB parts, 600 agents and 3 shared cores, the servers used 351 and 411 µs per part, against 372 and 236 µs before.

**Rejected.**

| Option | Reason |
|---|---|
| Ignore invocation IDs, as at first | A delayed attempt also replaces a part that its client has sent after the call returned. |
| Record only retries | A retry cannot tell whether its first attempt has committed. |
| Recognize a retry by the MD5 of a replaced part | A new call may restore earlier content. |
| Keep the token in the part record, and write a token record only at a replacement | It changes the part format, and loses the outcome once an aborted upload is reclaimed. |

## Token packs

That cost was most of a metadata node's work, because every SDK sends a token. In a profile of the main job with tokens, apply was 35% of all CPU time: 12.6 for the
lookup of the fence, 6.9 for that of the token, 3.4 for decoding, and about 5 for inserting and flushing the record. The lookups miss, but each walks the memtable's skip list.

| Option | Verdict |
|---|---|
| Skip the lookups for a new part number | Forgets a recorded rejection, and the token's use in another upload |
| Scope a token to its upload | Allows that, but changes a documented answer, and keeps the record |
| The token in the part record | 16 bytes or more for seven years, on a budget of 64 a part; and see above |
| A Bloom filter of all tokens of a range | Must be loaded from hours of records after each restart, split or move |
| **The token in the part log, then in a pack of the token column; a summary of the key's records in the cache** | Chosen |

A packed token repeats its part record ([until cluster version 6](metadata-cost-of-a-part.md)), so replacing, completing, aborting and reclaiming need no rule. A pack begins with an expiry like any token record, so expiry, snapshots and
splits need none either. Only inheritance expands packs. Rejections and extended expiries stay ordinary records, which take precedence.

The summary has the IDs of up to 6 ordinary records of one key, and the one upload that has packed tokens there. CreateMultipartUpload fills it with one scan, which replaces its own
token lookup and that of Complete. It only skips reads, so losing it changes no result.

A lookup scans the packs with its part's number from all uploads of the key. A key that is uploaded every second would have thousands. So an upload gets packs only if its key has none yet.
A key that is uploaded again before the earlier tokens have expired therefore pays the former cost, and one more seek.

`TestPackedTokensEqualOrdinaryRecords` sends random histories to a store with ordinary records, one with packs, and one with packs but no cache and no fast path.
