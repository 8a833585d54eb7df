# `secret rotate` did not finish after a recovery

**Found by** an independent check of the archive and `recover`, in about one rotation of ten.

**Symptom.** `secret_purging` stayed for one or two idle metadata nodes, which logged nothing, until the command timed out.

**Cause.** The purge waits until its obsolete tables are deleted. If a snapshot for an archive base spans its compaction, they become obsolete when that snapshot
closes, and Pebble deletes them only at its next flush or compaction. An idle node has none.

**Fix.** The wait flushes while such tables remain.

**Test.** `TestTablesOfAClosedSnapshotAreDeletedInAnIdleStore`, which shows the race deterministically.

The original script can still time out for another reason: a survivor exported a replica of the system range, and a rotation waits until an operator removes that file (last-copies-deleted-unasked.md). All 5 timeouts in 8 runs had this cause, which `status` names. [It was fixed later](rotation-waited-for-an-export.md).
