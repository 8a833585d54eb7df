# A test's node exited without a record

**Found by** one run of all tests on a shared, loaded machine.

**Symptom.** In `TestSurvivingObjectsStayReadableAfterALongLag`, 27 of 48 volumes stayed under-replicated after `recover`.
Three were blocked with `none of the 4 members answers, and 1 are unreachable`.

**Cause.** The process of storage-1, which the test does not stop at that point, ended while `recover` waited for the lease to expire.
It had members of exactly 27 volumes. The blocked ones are archive volumes: the test deletes their files, and only the absent node could still have a member.
The first guess, a fault of repair, was wrong.

A signal to storage-1 during that wait gives the same failure:

| Run | Last record of storage-1 | First rebuild after the last storage node's start |
|---|---|---|
| The failed run | Periodic heartbeat warning | 30.1 s |
| SIGKILL | Periodic heartbeat warning | 30.1 s |
| SIGTERM | `node is stopping` | 30.2 s |
| SIGSTOP, as a model of a hang | Not compared | 41.0 s, because calls time out |

So the evidence fits SIGKILL. **Its sender is unknown**, and the harness had discarded the exit status.

- A panic or a node failure writes to the log. The kernel recorded no OOM kill and no unhandled fault.
- `Pdeathsig` also fires when the forking thread exits, but every `LockOSThread` in the test binary's libraries is unlocked.
- Only `TestDevContract` kills by PID, its own running nodes, and it does not run in parallel with this test.
- A process outside the suite remains. PIDs on that machine were reused about once a minute, so a stale PID could name a node.

30 further runs passed, at a load average of up to 100.

**Change.** A failed test prints each node's PID and exit status above its log. No node behavior and no assertion changed.
Every test that waits for a healthy cluster fails if a node is killed, as it must. The fault suite already reports unexpected exits.

**Test.** `TestDescribeProcessReportsTheLatestExitStatus`.
