# Witnesses that missed a confirmed boot later proved an old image

**Found by** earlier checks of the restart evidence, and reproduced on processes by an independent check of the replication core.

**Symptom.** A metadata node restarted with 4 of 5 storage nodes absent and `confirm-disk --skip-absent-witnesses`, or with 3 absent and a plain
confirmation. A legal hold was acknowledged. After that one disk was restored (in the second case with one storage disk), the hold read as off, and the version could be deleted.

**Cause.** The boot voted although the witnesses that lacked it, with one restored witness, sufficed to confirm the previous boot. No running node could object.

**Fix.** A confirmed boot votes only while those witnesses are too few: half must have synced it. A clean shutdown without a mark needs N/2 + 2
confirmations, which is one more for even N. Below half, `--destroyed-storage-nodes` names witnesses that never answer again; the command exits with 1 and lists the absent ones until that suffices.

**Tests.** `TestModelCheckProvesNoOutdatedImage` runs the tracker against real witness tables, with 2 to 7 witnesses. It fails if any of the counts is lowered by one.
Its first schedules were uniformly random and missed three of five such mutations; they now aim the boots after a restore at the witnesses that the earlier ones missed.
`TestBootBelowHalfOfTheWitnessesVotesOnlyIfOthersAreDestroyed` covers the exit. `TestAbsentWitnessesAreExcusedByAMarkOrExplicitly` expected a vote with 2 of 5 witnesses, and now has 2 of 4.

**Cost.** Below half of the storage nodes the flag alone no longer resumes a restarted node. With an even number of storage nodes, a rebooted host needs one more of them
(4 of 4) to skip restart recovery, which matters only while another metadata node is down too.

[A boot on another host](confirmed-boot-on-another-host.md) needs more than half.
