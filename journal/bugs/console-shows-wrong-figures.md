# The console showed wrong figures and states

**Found by** an independent tester.

## The console's p99 latency is about 5 s at a primary

**Symptom.** It stays there even without load, while a secondary follows a bucket.

**Cause.** The secondary's waits for changes count as requests.

**Fix.** A peer's requests count only in `rangestore_s3_requests_total`. Subtracting the wait, as for a client's change listing, would have added latencies of zero. Test: `TestWaitOfASecondaryIsNotLatency`.

## A bucket's history loses the requests of an outage

**Symptom.** Requests that fail while there is no controller, and those of the last seconds before a stop, are missing. No gap is shown.

**Cause.** A gateway addresses its report to the last controller that it knows. The next one drops it, so that nothing counts twice.

**Fix.** A gateway takes its traffic into a report only after the controller has answered a new heartbeat, so the requests of an outage wait in its table.
The controller stores the histories every 2 s instead of every 30 s while one command holds them all, which is up to 256 buckets.
Storing each reporter's sequence would make the count exact, but needs a new record for every gateway's boot, and its expiry.

**Cost.** One more heartbeat every 2 s from a gateway with traffic, and one small command. A stop still loses the last 4 s, or 32 s with more active buckets. The manual states that.
Test: `TestHistoryHasTheRequestsOfAnOutageAndNoneOfAnEarlierBucket`.

## A recreated bucket shows its predecessor's history

**Symptom.** It gets the requests of up to the last 35 s before the deletion.

**Cause.** Pending reports name a bucket, and not its ID.

**Fix.** A report has the ID that the gateway has cached, and the controller drops the terms of another ID. A request that was refused before it reached a range
has no ID, because the cached one may be old: a failure in the last seconds before a deletion can still count for the successor. Comparing times instead could not split a report that has requests to both buckets.
Test: `TestHistoryOmitsAnEarlierBucketWithItsNameAndIsStoredSoon`.

## The console understates the trouble of a link

**Symptom.** A primary stays "Healthy" for 15 minutes after its secondary has stopped, with 0 B pending. A paused link shows as "reachable".

**Cause.** Only the lag causes a check, and pending bytes are those that the secondary last reported. A site's summary has no field for a pause.

**Fix.** The check `site_unreachable` warns after 10 s. The summary counts paused links, and the console shows the pending bytes of an unreachable site as unknown.
Tests: `TestUnreachableSiteIsReportedBeforeItLags`, `TestSummaryOfASiteCountsPausedLinks`.

## The console has three faults of display

**Symptom.** "Other sites" is not dimmed when the node stops answering. The keyboard focus leaves its bucket when the list is reordered or fully expanded. A drained node stays under "Repair".

**Cause.** The style for old values omits that table, rows are updated by position, and every draining node is listed.

**Fix.** The table is dimmed with the others, the focus follows its bucket's name or moves to the first added row, and a drain without remaining work is omitted.
Tests, in a browser: `TestConsoleMarksPausedAndOutdatedStatesOfSites`, `TestConsoleKeepsTheFocusInTheBucketList`, `TestConsoleListsOnlyUnfinishedDrainsAsRepairs`.

Two more reports describe the design. A secondary's history omits replicated bytes, because it covers the S3 requests of its own site, as the manual says.
The prefetched parts of an aborted upload remain for `prefetchLease`, one hour.
