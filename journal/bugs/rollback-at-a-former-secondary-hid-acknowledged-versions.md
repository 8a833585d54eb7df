# A rollback at a former secondary hid acknowledged versions

**Found by** an independent tester.

**Symptom.** After a switchover, `bucket rollback` gave delete markers to an image that was acknowledged before `--to`, and to a manifest with many versions. It exited with 0.

**Causes.** A copied version and its removal had only the times of their arrival. And the binary search assumed that commit times rise with sequences, but a promotion returns old versions below newer ones.

**Fix.** From cluster version 6, versions and traces also store the time of the source, and count from the earlier of the two. The feed has only its upper bound, so the second before it is uncertain.
A version that arrived without such a time is uncertain from its date to its arrival. A version that was reclaimed before it could be copied leaves a trace, so its key is reported as lost.
A bucket that has had a promotion is searched linearly, and a plan ends after 65,536 versions.

**Rejected.** Refusing times before the promotion would end the main use, undoing an attack at the other site. Overwriting the commit time would also move date conditions and minimum retentions, and a peer's time belongs to none of the local periods.

**Cost.** 10 bytes for each copied version. The times are those that the peer reports, so a compromised cluster can backdate its writes. A removal that waits for a lock or the delete delay counts from when it is executed.
`verify --since` still counts from the arrival, which is when the bytes that it checks were written.

**Tests.** `TestRollbackAtAFormerSecondaryCountsFromTheCommitsAtThePrimary` and `TestRollbackFindsItsVersionAboveOnesThatHaveArrivedLater`.
