# A new controller reported a current archive

**Found by** one failure of `TestFormerTierIsFencedAndNeverDisplacesTheRebuiltOne` in CI.

**Symptom.** The test overwrote a key, waited until `status` showed the archive as current, and killed all nodes. The next recovery had the former content.
Neither the archive nor the witnesses' marks had anything from after that write, so the wait had ended within about half a second, before the next round of either.

**Cause.** A recovery ends with a new controller term. Until the first heartbeats, that knows no range. It reported a lag of 0, and its count of unreported ranges was the known ones minus the archived ones, also 0.
`recover` uses the same count to wait until the rebuilt ranges are archived, so it could return too early as well. This is derived from the logs and the code; the run had no record of the status.

**Fix.** Each span that the controller does not know counts as an unreported range.

**Wrong guess.** The delay of a heartbeat, which the lag omits. That is real, but would have had to be nearly half a second for all three nodes.

**Cost.** `recover` can end one heartbeat later.

**Test.** `TestNewControllerWithoutReportsKnowsNoSpanOfTheArchive`.
