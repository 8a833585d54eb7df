# A slow heartbeat moved a key's LastModified 20 minutes ahead

**Found by** an independent check of the whole system under load and faults.

**Symptom.** With 1.5 s of delay between one gateway and the controller, a busy key gained 55 s per second, and a later rollback restored the wrong version.

**Cause.** A gateway's time is an upper bound that includes its last heartbeat's duration. Apply stored it as the date, and measured the time between two writes with the bounds of two gateways, so each
write through the slow one added the second that is meant for keys whose date a wrong clock has set.

**Fix.** From cluster version 4 the leader stamps the time (see [delayed-write-dates.md](delayed-write-dates.md)). A node intersects the bounds of successive heartbeats, with 1,000 ppm for drift, so a slow one
widens nothing. A future date advances only once a second has certainly passed. `Date` is now the lower bound, so that no later write can precede it.

**Tests.** `TestTimeOfTheSenderDatesNoVersion`, `TestSlowHeartbeatKeepsNarrowBounds`.
