# `TestCommands` read the health twice

**Found by** a run of `.ci/run`, while other tests loaded the machine.

**Symptom.** The test waited for a healthy cluster, and its next `status` showed two ranges that were electing a leader.

**Cause.** A new cluster is healthy with uneven leader counts, such as 0, 5 and 9. The controller balances them once the stores have sent
heartbeats for 2 s. Until the next heartbeat, a transfer can show as `ranges_electing`, and then as `ranges_under_replicated`.

**Failed attempts.** Waiting for a healthy output accepted any transient degradation. Skipping only outputs with `ranges_electing` hid
every check beside it, and would still have failed on `ranges_under_replicated`.

**Fix.** `waitForLeaderBalance` precedes the single read, whose assertion is the original one.
`TestDiskIsDrainedAndReplacedWithoutARestart` had the same race after its restart of the controller.
