# A slow webhook kept a bucket frozen

- **Found by** an independent tester of [the fix for vanished events](webhook-events-vanished.md).
- **Symptom.** A receiver took 6 s per message, and had a backlog. DeleteBucket got 503. Writes then got 503 and `webhook remove` failed until the whole backlog was delivered, and the bucket vanished at that time.
- **Cause.** The wait for the events ended only after 12 s without progress. It follows the freeze, and runs in the queue of the bucket's changes.
- **Fix.** The wait also ends after 24 s in all, before the request's timeout. The request gets 409, and the bucket is unfrozen.
- **Cost.** A client repeats DeleteBucket while a longer backlog is delivered.
- **Test.** `TestSlowWebhookDoesNotKeepABucketFrozen`.
