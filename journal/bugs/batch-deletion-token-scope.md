# A reordered DeleteObjects retry deleted newer objects

**Found.** An independent check of the object state machine. It deleted `[a, b]` with a client token, wrote both keys again, and retried with `[b, a]`. Both new objects were deleted.

**Cause.** The token ID of an entry included its position in the request.

**Fix.** From cluster version 4 the ID has the entry's rank among those with the same key, sorted by version ID and ETag. The command also carries the former ID, so that a retry across `upgrade finalize` finds its outcome. A gateway that has not seen the upgrade knows only the former ID. A range that has recorded a new ID therefore refuses such a gateway's deletions that have no outcome. Recording both IDs would have doubled the token records for good.

**Test.** `TestRetriedBatchDeletionDoesNotDependOnItemOrder` and `TestBatchDeletionAppliesOnceAcrossTheUpgradeToVersion4` in `internal/gateway`.

**Cost.** One more point read per entry with a token. A first attempt from before `upgrade finalize` still needs its retry in the same order.

**Follow-up.** An independent check of the upgrade saw that refusal reach clients as 503: 15 of 765 deletions during `upgrade finalize`. The gateway now waits up to 2 s for the version, and builds the command again. Found while fixing it: a version that rose between the token and the stamp gave a command of version 4 with only the former ID, which deleted again. The rank is now also set after the stamp. Test: `TestDeletionKeepsItsOutcomeWhileItsGatewayLearnsVersion4`.
