# A seeded bug ended the simulation before its reads

- **Found by** a loop of seed 1 without the sync of the Raft log. 1 of 16 runs reported no loss, which fails `TestSeededBugs`.
- **Cause.** A wait for health timed out before any request had observed a lost write. The fault schedule does not guarantee such a request.
- **Fix.** `TestSeededBugs` runs `TestAcknowledgedVersionsSurviveTheLossOfAllUnsyncedData`, which reads directly after each power loss. It accepts only a lost version again.
  Each bug was detected in 100 of 100 runs, and the build without a bug passed 16 of 16.
- **Cost.** The test shows that the simulated power loss and the checkers detect a missing sync, but no longer that the random fault schedule does.
  The evidence is a version that stays unreadable for the whole timeout.
