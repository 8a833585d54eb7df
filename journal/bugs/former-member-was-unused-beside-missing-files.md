# A former member was not used if the recorded disks had lost only their member files

**Found by** reading the fix in [former-member-with-the-last-copy-was-ignored.md](former-member-with-the-last-copy-was-ignored.md), and reproduced on real processes with 3 copies and with 4+3.

**Symptom.** Parity + 1 recorded disks restarted without their member files, as from old images. Reads got 503 although a former member with the missing shards was online.

**Cause.** The planner counted online disks as members, so it saw no need for a former one.

**Fix.** It remembers the slots whose files an inspection did not find, until they are repaired, and treats them as lost when it considers former members.

**Cost.** One slot set of memory per volume. Without a former member, `status` still reports such a volume as degraded and blocked, not as unavailable.

**Test.** `TestFormerMemberRestoresAVolumeWhoseDisksLackTheirMemberFiles`.
