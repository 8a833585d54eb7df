# A read error in one header made repair delete the last copy

**Found by** an independent check with disk faults.

**Symptom.** Two of three storage nodes returned as old images, and one block of the third failed its reads for 15 s. Locked versions near that block were gone for good, while `status` was healthy.

**Cause.** A shard whose header cannot be read has no owner range to ask. Repair took it for garbage if a majority of the members lacked it, although those may be old images.
The check of a replaced member before its removal passed over such a shard too.

**Fix.** A listing tells a failed read from a wrong checksum. After a failed read, only a member that has run since the volume's creation proves that the chunk is unreferenced.

**Cost.** A permanent read error in the header of an interrupted write can keep its volume degraded until that disk is replaced. A node of an earlier release does not report the difference.

**Tests.** `TestReadErrorInTheHeaderOfALastCopyLosesNothing`, `TestUncheckedMemberWithAReadErrorInAHeaderIsKept`.
