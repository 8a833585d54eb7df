# `COMPLETED`, `lost_since` and `site wait --all` covered missing writes

- **Found by** two independent testers, and a review of the code.
- **Symptom.** Versions were `COMPLETED` after a step back of the time, at a rebuilt secondary, and after `site skip`. `lost_since` was 10 minutes after a lost write. `site wait --all` succeeded at a fenced site.
- **Cause.** The status compared two wall times without their periods, and a gateway kept the secondary's progress forever. The skips stayed at the secondary. `--all` selected only primaries.
- **Fix.** A cut also has an uptime, from cluster version 6, and covers a version only by both clocks. One without an uptime covers no later version if its time is retired. A gateway's copy of the progress expires after 3 s,
  which `replicate` waits out when it has replaced a secondary. The secondary reports digests of its skips, which are `FAILED`. `lost_since` and `resolved_time` subtract what either site knows of the lead of the primary's clocks,
  and are unknown while the bucket is incomplete. `wait --all` fails for a fenced bucket, and a change of roles with `--all` waits for the archive even if no bucket is left to change.
- **Rejected.** A round in each version record is the exact answer, but costs every write. Retired dates alone would report nothing as `COMPLETED` for as long as the step.
- **Test.** `TestCutFromBeforeAStepBackCoversNoLaterVersion`, `TestReportOfASecondaryExpires`, `TestConfirmedTimeIsNotAheadWithTheClocksOfTheSource`, `TestSkippedVersionIsReportedAsFailed`, `TestFencedSiteAndPromotedSiteGiveNoStaleAnswer`.
- **Cost.** A gateway asks the controller every 3 s about each linked bucket that it reads. That read waits for the answer, at most 500 ms.
