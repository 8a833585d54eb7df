# A recovery that undid a re-encoding made old objects unreadable

**Found by** an independent check of the archive and `recover`; an earlier journal entry had predicted it.

**Symptom.** The newest archive volumes were lost with the metadata disks. `recover` asked for no flag and exited with 0, and 12 of 12 locked objects
from before its printed time answered 503.

**Causes.** The rebuilt part records named copies that had been reclaimed after their move. And a loss of whole archive volumes leaves no gap in the
listing, so it looked like the normal lag.

**Fix.** Leaders tell the witnesses which progress is archived, and a source behind that needs `--accept-loss`. After an accepted loss, `recover` lists the targets of
re-encodings, whose shards are quarantined and name their parts, and repeats each move whose source has been deleted. It does so in every run until deletions are resumed.

Comparing the time of a mark with that of the archive was rejected: a write just after an election would look like a loss.

An independent check of this fix found that a new leader's first claim erased the archived progress, so a failover just before the disaster brought the bug back.
A witness now keeps the highest value of an epoch, and the plan asks every witness.

**Tests.** `TestPlanRanges`, `TestArchivedProgressOutlastsAFailoverAndASplitButNoRebuild`, `TestLostReencodingIsRepeatedOnlyIfItsSourceWasReclaimed`.

**Cost.** One more claim per range after its last write is archived, and one query per re-encoded chunk of the ranges with an accepted loss.
A version whose deletion is lost after its bytes were reclaimed still returns unreadable; that needs the flag, and `verify` names it.
