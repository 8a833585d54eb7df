# The console showed wrong figures and states

**Found by** an independent tester.

## The console's p99 latency is about 5 s at a primary

**Symptom.** It stays there even without load, while a secondary follows a bucket.

**Cause.** The secondary's waits for changes count as requests.

**Fix.** A peer's requests count only in `rangestore_s3_requests_total`. Subtracting the wait, as for a client's change listing, would have added latencies of zero. Test: `TestWaitOfASecondaryIsNotLatency`.

## A bucket's history loses the requests of an outage

**Symptom.** Requests that fail while there is no controller, and those of the last seconds before a stop, are missing. No gap is shown.

**Cause.** A gateway addresses its report to the last controller that it knows. The next one drops it, so that nothing counts twice.

**Open.** No fix has been tried. Shown by `TestKnownIssueHistoryLosesTheRequestsOfAnOutage`.

## A recreated bucket shows its predecessor's history

**Symptom.** It gets the requests of up to the last 35 s before the deletion.

**Cause.** Pending reports name a bucket, and not its ID.

**Open.** No fix has been tried. Shown by `TestKnownIssueRecreatedBucketGetsTheHistoryOfItsPredecessor`.

## The console understates the trouble of a link

**Symptom.** A primary stays "Healthy" for 15 minutes after its secondary has stopped, with 0 B pending. A paused link shows as "reachable".

**Cause.** Only the lag causes a check, and pending bytes are those that the secondary last reported. A site's summary has no field for a pause.

**Open.** No fix has been tried. Shown by `TestKnownIssueUnreachableSiteCausesNoCheck`, `TestKnownIssueSummaryOfASiteOmitsAPause`.

## The console has three faults of display

**Symptom.** "Other sites" is not dimmed when the node stops answering. The keyboard focus leaves its bucket when the list is reordered or fully expanded. A drained node stays under "Repair".

**Cause.** The style for old values omits that table, rows are updated by position, and every draining node is listed.

**Open.** No fix has been tried. Shown by `TestKnownIssueConsoleShowsOldStatesOfSitesAsCurrent`, `TestKnownIssueConsoleMovesTheFocusInTheBucketList`, `TestKnownIssueConsoleListsAFinishedDrainAsARepair`.

Two more reports describe the design. A secondary's history omits replicated bytes, because it covers the S3 requests of its own site, as the manual says.
The prefetched parts of an aborted upload remain for `prefetchLease`, one hour.
