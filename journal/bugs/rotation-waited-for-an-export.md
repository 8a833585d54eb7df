# `secret rotate` waited for an export after an ordinary recovery

**Found by** an independent tester, who reran the case of [an earlier bug](rotation-hung-after-recovery.md).

**Symptom.** After `recover` from one surviving metadata node, `secret rotate` did not end until an operator deleted `fenced/system-*`.

**Cause.** A survivor with unproven commands in the system range exports its log, which only an operator deletes. The export had the whole log, so it could hold a wrapped cluster key.

**Fix.** Only the unproven commands are missing from the rebuilt range. If none of them has a wrapped key, the export has only those, and gets a name for which no rotation waits.

**Rejected.** Deleting the export at a rotation, because it may be the last copy of a write. Exempting more kinds of command from the export, which only makes the wait rarer.

**Cost.** One flag in a local record, which the previous release ignores. A rotation still waits for the export of a whole replica that has missed its recovery, because that has the key.

**The flag needs no cluster version,** as a reading of the release of cluster version 5 showed; no downgrade was run with it set. That release checks for unknown fields only in commands, and decodes this record without a check.
It then exports the whole log under the `system-` name, and a rotation waits as it did. It may rewrite the record with the flag, which stays true, because a fenced log never changes. An export that exists already has no key, so it rightly does not wait for it.

**Tests.** `TestExportOfASurveyedSystemReplicaDelaysARotationOnlyWithAnUnappliedKey`, `TestCommandsWithAWrappedKeyAreRecognized`.
