# Two cluster clocks that survive failover and wrong clocks

## Problem

Retention needs an uptime that never outruns real time, and an upper bound of it at which deadlines start. SigV4
needs a wall time that one wrong clock cannot move, and that comes back after all clocks were wrong.

## Uptime

| Option | Verdict |
|---|---|
| Each sample adds a delta | Rejected: a retry with an unknown outcome adds twice, and so does a deposed leader whose entry commits under its successor. |
| Absolute values, keeping the maximum | Safe for uptime itself, but a successor cannot bound an old leader's late sample, so its sample ages would be wrong. |
| Absolute values, fenced by a committed `begin_term` | Chosen. |

`begin_term` returns the committed uptime, and the controller reads its monotonic clock after that. From then on the
system range refuses every other controller. A successor starts from a committed value, later, so its uptime is
never above its predecessor's line. That makes the sample age simple: the current line minus the committed sample.

`TestStaleSampleNeverStartsADeadlineEarly` checks the bound through 3,000 random steps with failovers and a cut-off
gateway. With the age set to 0 it fails within the first simulated seconds (by 0.52 s).

## Wall

The median below is now only the target of slewing; see `cluster-time-without-steps.md`.

The plain median of the readings at hand fails when one voter is dead and another is wrong: of two readings, the
lower is wrong for a clock set back and the upper for one set ahead. With five voters and three readings, two wrong
clocks win. The controller instead lists the readings that could be the median of all voters and takes the one
closest to the extrapolated previous sample.

The extrapolated value is wrong after downtime, by the whole downtime, and would turn valid requests into
`RequestTimeTooSkewed`. So a new controller answers no heartbeat until a majority has reported, for up to 3 s.

## Cost of linearizable heartbeats

Heartbeats that arrive before a read begins share it, and reads are at least 5 ms apart: at most 200 a second at any
cluster size. The same read confirms the access keys, which is what bounds the life of a revoked key.

## What went wrong

The tests run controllers, members and state machines in `testing/synctest`. Under `-race` the Go 1.26.8 runtime
crashed in 3 of 3 batches of 300 runs of the downtime test. The trigger was several goroutines selecting on timers that
had already expired, which appear to share one race context in a bubble. Those timers were heartbeats that followed a
timeout with no pause. With a minimum pause, which is also kinder to a struggling controller, 0 of 3 batches crashed.
