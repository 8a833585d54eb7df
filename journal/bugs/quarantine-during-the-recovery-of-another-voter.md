# A store quarantined itself while another voter was recovering

- **Found by** a code review after [a test failure](quarantine-test-erased-a-store-during-a-recovery.md) with the same cause. It was reproduced in the stepped simulation, not with separate processes.
- **Symptom.** A running store has a damaged MANIFEST or table of local records, and another voter restarts without evidence. If that voter's recovery takes over 2 s, as with a failed link,
  the damaged store is quarantined first. With 3 replicas the recovery then lacks a report for good, and the range has no leader until an operator intervenes. No data is lost.
- **Cause.** The quarantine required only that the peers had been live for `discardDelayTicks`, and assumed that they had recovered by then.
- **Fix.** The store sends recovery requests without a fence term, and waits until every other voter of each range has reported that it has recovered in its current boot. No message format changes.
- **Test.** `TestQuarantineWaitsForTheRecoveryOfOtherVoters`.
- **Cost.** Such a quarantine starts 250 ms later. It waits as long as a voter cannot recover, or runs the first release, whose reports lack that field. Meanwhile the store keeps its vote.
