# A diverged record without its version counted as damage

**Found by** an independent tester, by reading. It was reproduced only on the state machine.

**Symptom.** `recover --accept-loss` can undo the adoption of a diverged version at a primary. If a client then deleted that version and the bucket was demoted, every listing of diverged versions failed.

**Cause.** Only a secondary's removal deletes the record, and the listing took a record without a version for damage.

**Fix.** The listing omits such a record, which also covers those that are already stored. From cluster version 6, an arriving version deletes it, so that it inherits no pending removal.

**Cost.** One read for each copied version.

**Test.** `TestDivergedRecordThatOutlivesItsVersionIsIgnored`.
