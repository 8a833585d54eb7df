# A former member stays unused if member files vanish from running nodes (open)

**Found by** an independent check of the fix in [former-member-was-unused-beside-missing-files.md](former-member-was-unused-beside-missing-files.md), on real processes.

**Symptom.** A holder was down and replaced. Parity + 1 recorded member files were deleted while their nodes ran, and the former holder returned intact.
GETs got 503 for the 100 s observed, in 4 of 4 runs with 3 copies and with 4+3. `status` said `Degraded: serving` and advised starting dead nodes, of which there were none.
The former holder's decommission correctly waited. c72b3e0 fails too, even after restarts.

**Cause**, from reading. Only `finishInspection` sets `volume.missing`, and a disk is inspected only in a new boot or controller term, or after 24 hours.

**Workaround.** Restart the nodes that lost the files, although their `safe-to-stop` fails. That restored reads in 4 of 4 runs.

**Fix left to try.** None was attempted. Inspect the volume's disks again when a repair fails for lack of members. Limit the rate, because an inspection lists a whole disk.

**Test.** `TestKnownIssueFilesDeletedFromRunningNodesKeepAFormerMemberUnused`.
