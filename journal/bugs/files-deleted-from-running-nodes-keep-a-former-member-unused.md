# A former member stayed unused if member files vanished from running nodes

**Found by** an independent check of the fix in [former-member-was-unused-beside-missing-files.md](former-member-was-unused-beside-missing-files.md), on real processes.

**Symptom.** A holder was down and replaced. Parity + 1 recorded member files were deleted while their nodes ran, and the former holder returned intact.
GETs got 503 for the 100 s observed, in 4 of 4 runs with 3 copies and with 4+3. `status` said `Degraded: serving` and advised starting dead nodes, of which there were none.
The former holder's decommission correctly waited. c72b3e0 fails too, even after restarts.

**Cause.** Only `finishInspection` set `volume.missing`, and a disk is inspected only in a new boot or controller term, or after 24 hours.

**Fix.** If a repair fails for lack of sources and the volume has a reachable former member, the planner queries the online recorded members with `SealMember`, as the repair has just done.
It treats `NoSuchMember` from an unchanged disk and boot as an inspection would, and ignores other errors. The volume is busy meanwhile, so no heal can outdate the answers.
The original case now reads without a restart, with 3 copies and with 4+3.

**Cost.** One request per online member after each such failure. A member that hangs delays the volume's next task by the request's timeout of 5 s.
Without a former member, `status` still reports such a volume as degraded and blocked, not as unavailable.

**Rejected on paper.** Inspecting the disks again lists all their members, needs a rate limit, and races with the heals of their other volumes.

**Test.** `TestFormerMemberIsUsedAfterFilesAreDeletedFromRunningNodes`.
