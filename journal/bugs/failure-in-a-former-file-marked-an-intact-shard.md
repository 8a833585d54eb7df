# A failed read of a former file marked an intact shard as damaged

**Found by** one failure of `TestConcurrentChangesAreNotDamage` in CI. A reviewer traced it from the two digests, which differed by exactly two of the three shards that the test replaces.
The test did not fail again in 600 runs.

**Symptom.** A member reported an intact shard as damaged. Repair would rewrite it, but until then its volume had one member less.

**Cause.** A reader fails on a record that a replacement has just deallocated. Before it reports that, a rewrite copies the new record to the same offset of a new file.
`markDamaged` and `appendMarks` compared only the entries, which were equal.

**Fix.** A member counts the files that have had its path. A reader takes that generation before it reads, and its report is dropped unless the generation is still current.
A replacement also clears the reports that are queued. A rewrite succeeds only if it has verified every shard, so it drops no real damage. The two other replacements,
by a restored former file and by an outside change, had the same mistake, and use the same rule.

**Rejected on paper.** Comparing the `memberFile` pointers would also drop a report when an idle member is unloaded in between, and so delay real damage until the next scrub.
Reading the record again before marking it would hold the commit lock on a failing disk, and forget errors that come and go.

**Cost.** One atomic load per read.

**Test.** `TestFailureInAFormerFileIsNotDamage`.
