# A seeded bug was detected by another rule than the expected one

- **Found by** a run of the simulation's `TestSeededBugs` on a loaded machine.
- **Symptom.** Without the sync of the Raft log, the simulation reported a lost upload and a version that listings skipped. The test required a lost version.
- **Cause.** A replica of that build never caught up, so the run ended before its final reads. Thread scheduling then decides which request observes a lost write.
- **Fix.** For that bug, the test accepts the three rules that mean a missing acknowledged write. That is slightly weaker than before. The simulation is unchanged, and 15 of 15 runs passed.
- **Limits,** from a second reader. The checker has always counted a version as lost if it stays unreadable for the whole timeout, and in 13 of those runs that was the first evidence.
  A run may also lose nothing, and then still fails the test.
- **48 further runs** on a loaded machine had two failures. One lost only deletions, so the rule for a deleted version that is visible counts too. The other
  panicked, because the simulation's listener had no `SyscallConn`, which a gateway calls during a backlog. That could fail any simulation; the listener has it now.
- **Test.** `TestSeededBugs`.
