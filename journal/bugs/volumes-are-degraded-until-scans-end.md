# After a power loss, volumes were degraded for several reference scans

**Found by** an independent tester, and by a test on 975 nodes.

**Symptom.** No storage node was safe to stop until two whole scans had ended, for an estimated 3 to 6 hours with seven years of backups. Each change of controller started the scan again.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The scan began after 0.5 s without a new volume, before the volumes that had been open were compared | It waits for the volumes that have no complete member and await a comparison. The wait ends if none arrives for 30 s, or longer in a large cluster |
| A member that was compared during the scan, or had missed it, waited for another scan, although its peers were now complete | It is compared with those |
| The sums of the first pass were in the memory of one term | [Checkpoints](../decisions/scan-checkpoints.md) on all metadata nodes |

**Wrong guess.** Waiting alone seemed enough. The simulator showed the second cause: a volume joins the scan once one of its members is compared. A rack that returns during the scan has the same effect.

**Cost.** A stalled comparison delays a scan by 30 s, or by ten times that while other volumes keep arriving. A checkpoint takes about 20 bytes per scanned volume on each metadata node, and at most 5% of the scan's time to send.

**Open.** A new controller repeats the second pass, and the comparisons before the scan. One scan is still needed, because only the part records can prove restarted members complete.

**Tests.** `TestPowerLossNeedsOneScanAlthoughAComparisonIsSlow`, `TestMemberThatReturnsDuringAScanNeedsNoSecondOne`, `TestScanEndsAlthoughEveryTermIsShorterThanItsFirstPass`,
`TestRandomHistoriesWithChangesOfController`. `TestKnownIssueChangeOfControllerRestartsTheSecondPass` shows what is open.
