# After a recovery, the date of a lost version got 304

- **Found by** an independent check of recovery. `recover` lost an overwrite that a client had read. With that version's date, the older content got 304 and passed `If-Unmodified-Since`.
- **Cause.** A rebuild changes the current version like a deletion by ID, but left no time of that change.
- **Fix.** From cluster version 4, `ReconcileRange.records_time` stores the time of the reconciliation in the range. Queries report it as a possible change of every current version. Until then, only the version's own date counts as unchanged.
- **Cost.** In a rebuilt range, every date up to the recovery counts as modified, except the version's own.
- **Rejected.** A query alone has no time of the recovery, so it would have to distrust later dates forever.
- **Open.** If the lost version had the same second as the current one, the record that they shared it is lost too. Any version of the range's last archived second may be affected, and distrusting them would fail conditions on unchanged objects after every recovery. A version that is written after the recovery can repeat a lost date too. Either date counts as unique, so `If-Range` accepts it.
- **Tests.** `TestRecoveryCountsAsAChangeOfTheCurrentVersion`, `TestKnownIssueRecoveryForgetsThatADateWasShared`.
