# The fixture test took a second write attempt for copies

**Found by** a developer's test run, in which `TestFormatFixture/format_6` failed once at a load average near 200. Its output was not kept, so this cause is reproduced but not proven to be that run's.

**Cause.** The test was wrong. To show that its large chunk is erasure-coded, it required fewer stored bytes than three copies have: 393,216, of which it normally uses 299,839.
If a storage node stalls during that write, the gateway rightly writes the chunk to a second coded volume. With one node paused for 2 s, the cluster stored 530,174 bytes and the test failed, in 2 of 2 runs.

**Fix.** The test reads the fixture's shards, and subtracts the payloads that repeat a chunk and slot. The bound and the workload are unchanged.

| Case | Stored bytes | Subtracted | Result |
|---|---|---|---|
| No stall, 10 runs | 299,839 | 0 | Passes |
| One node paused | 530,174 | 229,523 | Passes |
| Three storage nodes, so only copies | 445,971 | 0 | Fails, as it should |
| Two nodes paused | 1,055,298 | 360,679 | Fails |

**Open.** With two of the eight nodes stalled no coded volume is usable, and the gateway rightly stores copies. The test still fails then, because its fixture lacks what it is meant to hold.
Waiting for the re-encoding was rejected: the test would then also pass if every large chunk began as copies.
