# CI could not see partial faults, missing syncs or skipped mounts

**Found by** a review of this journal, and by independent checks whose finds the fault suite had missed.

| Gap | Cause | Fix |
|---|---|---|
| A leader that was cut from the storage nodes only, and a stalled log reader, stopped the cluster although the fault suite passed | The suite had neither fault, and it requires writes only after a fault has ended | `TestPartialFaults` holds each until writes succeed during it. The previous release fails at the first partition |
| Nothing checked that the simulation still detects a missing sync | `.ci/run` ran only the seeded bugs of `test/fault` | It runs those of `test/simulation` too |
| The tests of full and unmounted disks could be skipped unnoticed | Any error of `mount` skipped them | They fail with `CI=true` |

**Cost.** About 35 s beside the other scenarios, and 70 to 110 s for the seeded bugs. CI needs the privilege to mount.

Two seeded bugs needed new substitutions. One no longer compiled. The read without a quorum went unnoticed, because a read first waits for the pending writes of its key, so the substitution now skips that wait too.
