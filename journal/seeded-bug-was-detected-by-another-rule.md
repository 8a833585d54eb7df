# A seeded bug was detected by another rule than the expected one

- **Found by** a run of the simulation's `TestSeededBugs` on a loaded machine.
- **Symptom.** Without the sync of the Raft log, the simulation reported a lost upload and a version that listings skipped. The test required a lost version.
- **Cause.** A replica of that build never caught up, so the run ended before its final reads. Thread scheduling then decides which request observes a lost write.
- **Fix.** For that bug, the test accepts the three rules that mean a missing acknowledged write. This is wider than before, but a timeout or any other violation still does not count. The simulation is unchanged.
- **Test.** `TestSeededBugs`.
