# A waiting PUT reused a date of the former bucket

**Found by** an independent check of the clients.

**Symptom.** A PUT waited in a paused gateway while its bucket was deleted and created again. It got the `LastModified` of the former bucket's object, so `If-Modified-Since` gave 304 and `If-Range` 206 for other content.

**Cause.** `getPutStart` compared the arrival with the bucket's creation date, which the gateway's cache did not copy.

**Fix.** The cache keeps that date, and an earlier arrival counts from the second after it, because the former bucket can have used the second of the creation.

**Cost.** A PUT in a bucket's first second can be dated up to a second after its arrival.

**Test.** `TestPutThatArrivedEarlyIsDatedAfterTheSecondOfItsBucketsCreation`.
