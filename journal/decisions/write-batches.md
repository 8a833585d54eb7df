# Batching the gateway's small writes

## Problem

At 1a5c041 a 4 KiB part cost 210 to 280 µs of server CPU, of which about 90 are unavoidable. The gateway woke a request's goroutine three times (after
admission, after the chunk write, after the commit), and made one call with its own closures, timer and response for each copy and for the command.

Figures are from 8 server cores and 3,000 agents. "Quiet" is a machine that ran nothing else; on the shared one, one binary gave 184 to 249 µs.

## Earlier prototypes, which this work started from

Three alternating passes of 20 s on a shared host; each row includes those above it.

| Step | µs per part | Own change |
|---|---|---|
| 1a5c041 | 260, 273, 321 | |
| No cohort splits; command memory reused | 258, 261, 313 | -3% |
| Timer slack for the monitor thread | 267, 242, 292 | -4% |
| Batch pipeline | 207, 192, 260 | -18% |
| Proposal rounds | 198, 177, 225 | -9% |
| A batch does not wait for the previous one | 195, 184, 242 | +3%; but 11,900 to 13,100 parts/s with 300 agents and 3 ms round trips |
| Shared MD5 passes | 188, 177, 235 | -3% |

We measured them together on a quiet machine, in alternating runs of 30 s: 41,600, 39,700 and 44,300 parts/s against 30,700, 31,000 and 35,800.

These did not help: releasing the processor before each write and sync (the monitor thread fell from 5.7% to 2.3%, and the scheduler rose from 6.3% to 9.0%);
5 ranges instead of 21 (189 against 193 µs); rounds of 8 ms (199 against 190); 2 cores per node (257 and 237 against 212 to 249); an own Raft log (135 to 132).
Overlapping the commit with the byte write gave 87,800 instead of 75,100 parts/s on 60 + 15 machines. It is rejected: a part record could precede its bytes.

## Design

The first write of a batch is its leader. It hashes, encrypts and stores all of them, and starts their commands. No goroutine belongs to the queue, so a
write that meets an idle gateway causes no wake-up at all. Each other request is woken once, with its own outcome, and retries alone.

| Gap of the prototype | Now |
|---|---|
| A leader's panic hung its batch | The batch fails with InternalError |
| The batch ran under the tenant of its first write | It has none; each write was admitted under its own |
| Each request watched its context with `select` | The limiter looks for canceled calls among those that have waited 200 ms |
| Two permits, four clock readings and two cluster times per part | One permit; one cluster time per batch and signed date |
| MD5 went through `hash.Hash` objects and their encoded state | Whole messages, padded in the lanes; a lane that ends takes the next message |
| 2 KiB of request state was allocated for each part | It is pooled |

## The limit decides the batch sizes

Merging the two permits looked neutral, and cost a quarter of the rate. The limiter keeps the median call within a target delay, and the same 25 ms now covered
both hops. We had assumed that a saturated machine does the same work with any number of calls in flight. It does not: the batches at every hop shrink until
their fixed costs fill the CPUs. Quiet machine, two runs of 8 s each:

| Target delay | Batch starts at | Parts/s | µs per part | Listing p99, ms |
|---|---|---|---|---|
| 25 ms | A quarter of the writes being stored, or 2 ms | 27,200; 36,200 | 255; 192 | 41; 31 |
| 25 ms | As many as are being stored, or 4 ms | 38,000; 32,300 | 185; 216 | 25; 31 |
| 50 ms | A quarter, or 2 ms | 40,200; 45,500 | 182; 160 | 57; 61 |
| 50 ms | As many, or 4 ms | 40,600; 42,500 | 180; 172 | 53; 67 |
| 100 ms | A quarter, or 2 ms | 46,100; 45,300 | 158; 161 | 67; 94 |
| 100 ms | As many, or 4 ms | 46,200; 41,300 | 158; 178 | 59; 70 |
| 100 ms | 4 ms after the first, unless none is being stored | 44,900; 49,300 | 164; 148 | 60; 48 |
| 100 ms | The same with 8 ms and 1 MiB | 41,300; 48,700 | 177; 149 | 72; 60 |

The target is 75 ms. The rule for starting a batch made no difference outside the noise.

## Later tuning

With the other hops cheaper, a trace showed a part waiting 2 ms for its batch, 20 ms for its bytes and 32 ms for its commit, in batches of 25: the timer ended
nearly every batch. Quiet machine, runs of 8 s, µs per part:

| Variant | Runs | Kept |
|---|---|---|
| A quarter, or 2 ms | 145, 128 | |
| A quarter, or 8 ms | 135, 123 | Yes: it also makes about a sixth fewer syncs |
| Half, or 8 ms | 120, 133, 129, 117 | No: it delays lightly loaded gateways more |
| As many, or 8 ms and 1 MiB | 125, 118 | No, for the same reason |
| Half, and 2 / 3 / 8 cores per node instead of 4 | 129, 136 / 121, 128 / 125, 128 | No |
| Half, and metadata rounds of at most 4 ms | 131, 122 | No |
| Profile-guided build, each paired with the run beside it | 123 : 145, 125 : 120, 128 : 133, 126 : 128, 124 : 129, 117 : 117 | Yes; about 3%, at the edge of the noise |

## Not built

One AES key for a whole batch, with the write ID in the nonce. Key setup and its allocations are 1.2% of the profile, which does not pay for a new stored format.
