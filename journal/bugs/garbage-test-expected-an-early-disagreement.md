# A test expected a disagreement before one could be proved

**Found by** a loop of the tests with the race detector. On contended cores, `TestLeaderWithWrongGarbageRecordDeletesNoChunk` failed 30 of 400 runs, 29 of them without a reported disagreement.

**Cause**, from reading. Only answers from one log index prove damage, and the first garbage pass runs beside other proposals of the maintenance. A later pass reports it.

**Fix.** The test waits for the report, and checks the live chunk after it. It passed 400 of 400 runs.
