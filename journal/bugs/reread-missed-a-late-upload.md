# The reread missed a late upload, and reported clients' deletions

**Found by** an independent tester. An upload to an unversioned source that completed after the final pass was neither imported nor reported. A delete marker or a null version that a client deleted during
the reread was reported as a late write, and the advice to copy it would have brought deleted data back.

**Cause.** A version that the source lists and the bucket lacks is either a late write or a client's removal. The reread guessed by the version's date, which is that of the upload's initiation, and of another clock.

**Fix.** During the reread, the removal of an imported version always leaves a trace with its ID, date, size and ETag. The reread reports every difference that no such trace explains, so now also a delete marker
that the source has removed. An imported version also keeps the ETag in its record until the reread ends, like a locked one. A unique ETag there made it look like another version, and a null version then missed its lock.

It also compares the headers of a null version, because a rewrite with the same bytes within one date changes no listing. That difference is reported, and not repaired.

**Cost.** One trace for each imported version that is replaced during the reread of an unversioned bucket, and one query for each key that differs. If a reread outlasts a trace, it reports that removal.

**Rejected.** The existing fields of a trace: a null version has only its date there, and some services date in whole seconds.

**Tests.** `TestRereadReportsLateWritesWhateverTheirDate`, `TestRereadReportsOnlyTheChangesOfTheSource`.
