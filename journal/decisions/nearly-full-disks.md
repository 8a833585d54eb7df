# Nearly full disks

On 60 storage machines with nearly full disks, the volume count once rose from 526 to 2,134, and chunks were written as 4 copies.
That run was not repeated, so the causes below are those that reproduce the symptoms, and not a trace of it.

## Causes

| Cause | Reproduction | Before | After |
|---|---|---|---|
| A disk refuses a write before its heartbeat shows it full. The gateway closes the volume, the planner reopens one on the same disk, and so on every 20 ms. | Planner simulation, 12 nodes, one refusing disk for 1 s | 18 to 419 volumes | At most 27 |
| A disk hovers at 95%, because sweeps and moves free a little. Each dip opens volumes on it. | The same, 100 s | 18 to 118 | 18 |
| The reply that closes a gateway's coded volumes has none in their place yet. An empty list meant "no code", so the gateway skipped its 500 ms wait. With 4 nodes left, the planner chose copies too. | 10 processes on tmpfs of 32 to 52 MiB, filled with objects of 512 KiB; copies on one disk, 4 runs | 1, 87, 7, 1 | 0, 0, 0, 0 |

The run with 87 copies stored 118 MiB before it was full. The others stored 220 to 228 MiB.

## Changes

- A gateway names the disk that refused. The planner takes it for full at once, for at least 3 s, and until it is under 94%.
- The reply says that a coded volume is opening, and whether copies are forbidden.
- Copies are forbidden while a node is full and they would go to disks of 85% or more. A flat ban was rejected: a cluster of 4 large and
  4 small nodes would refuse backups with most of its space free. A failure of nodes still leads to copies, because availability comes first.

## Wrong guesses

- That real processes would show the multiplication. Ten small disks got only 4 to 29 new volumes before the fix, and 9 to 22 after it.
  The loop presumably needs many gateways, and disks that fill at different times.
- That a code which fits but cannot open means a failed node. A move to a nearly full disk fails and suspends that disk for 2 s, and the
  narrowed code needs every disk: 2 of the first 7 traced runs on a loaded machine wrote copies that way. Large chunks now wait for it, and a
  disk that refuses a move counts as full.
- That the 85% rule could rely on heartbeats. A first version still wrote 17 copies. Small disks fill between two heartbeats, and that
  run also had disks of up to 68 MiB, which may really have been under 85%. Forbidding copies for 3 s after a new refusal gave the
  zeros above, but up to 49 copies at a load average of 150. They are now forbidden for 10 s after any disk has filled, however that is learned.
- That the fill run could be a test. At a load average of up to 300 on 32 cores, the final version wrote no copies in 7 of 9 runs, and 6 and 7 in the others,
  with 15 to 69 new volumes. Those two were not traced; an earlier traced run had the ordinary fallback after 500 ms without a coded volume, with no disk
  known to be full. The process test now uses disks with a fixed fill.
