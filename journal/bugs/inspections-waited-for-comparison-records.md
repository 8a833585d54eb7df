# Disk inspections waited behind the records of finished comparisons

**Found by** a failure of `TestThousandNodesRecoverFromTheLossOfTwenty`, in 6 of 48 runs.

**Symptom.** About 1000 volumes were degraded after 3 s, with no repair running.

**Cause.** Inspections and comparison records share 64 tasks per tick, in map order. With hundreds of records due, the last disks waited over a second for the inspection that their repairs need.

**Fix.** The first inspection of a boot starts before the other steps. A failed one loses that priority.

**Test.** The same test, unchanged, passes 64 of 64 runs.
