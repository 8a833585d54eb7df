# After going back to the previous release, a complete secondary lacked half of its versions

**Found** by an independent tester of the upgrade, who read the difference to the release for state that the [gate](../decisions/cluster-version-gate.md) cannot see.
A secondary at cluster version 5 began its first copy with this release, and was restarted with the previous one. It reported `following` and `complete`, and `site wait` exited with 0,
but it had 7,419 of 13,500 versions. Any change of the controller to a node of the previous release has the same effect.

**Cause.** A scan is split into up to 8 spans, of which the cursor has the first in its old field and the others in a new one. The cursor is logged as opaque bytes.
The previous release ignores the new field, and ends the scan with the first span.

**Fix.** A scan is split only from cluster version 6.

**Rejected.** Storing the union of the spans in the old field would keep the speed before the finalization. But the previous release keeps unknown fields while it advances,
so the spans would also need a test for staleness.

**Cost.** Until `upgrade finalize`, and for a pull that is running then, a scan has the speed of the previous release.

**The same mistake elsewhere.** The other new fields of cursors and page headers are counters, bounds of the clock error, or belong to an import. Ignoring them restores the released behavior.

**Test.** `TestScanCanBeContinuedByThePreviousRelease`.
