# Interrupted uploads filled the disks in spite of a quota

**Found by** an independent tester.

**Symptom.** Interrupted uploads take space beyond a quota. A bucket at its quota can fill the storage disks with uploads that end before their last byte, so that other tenants get `507`. The space returns after 12 to 24 hours.

**Cause.** The quota is checked only at the commit. The chunks of a failed body are neither counted nor recorded as garbage, and wait for `commit-floor`.

**Fix.** A gateway whose write fails before its proposal makes the stored chunks garbage. That covers a disconnect, a wrong digest, a revoked caller and a canceled copy, for PUTs and parts.
It proposes the write with a new request token whose window has ended. Apply has always refused such a command, fenced its write ID and recorded its chunks, so this also works before an upgrade is finalized.
Chunk writes now outlive their request by up to 2 s, because a canceled one does not tell its volume.

**Rejected.** A new command: it would need cluster version 6, for the same effect. Refusing a body at the quota before reading it: an earlier attempt of the same token could still commit after that `403`.

**Cost.** One command and one fence for each failed write that has stored a chunk. Its error can be up to 4 s later while disks or its range do not answer.

**Still swept after `commit-floor`.** The chunks of a crashed gateway, of a delegated part, and of a write whose range is unavailable or has full metadata disks. Like a refused complete body, garbage stays for `reclaim-delay`.

**Tests.** `TestFailedBodyBecomesGarbageAndItsRetryCommits`, `TestChunksInFlightAtADisconnectBecomeGarbage`.
