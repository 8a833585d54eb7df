# Admission

## Problem

An UploadPart could wait or be refused in seven places, none of which knew its tenant or deadline. The part slots (44 per core) covered
only small parts, kept batches small, and admitted everything after 250 ms. On one core at over 3 times its capacity, goodput fell to 2% with no SlowDown.

## Design

`docs/internals/admission.md` describes it. The decisions:

- **The unit is a call to the cluster, not a request.** The gateway's `Metadata` and `Volumes` interfaces are wrapped. Batches and copies then
  pay their real cost, and a slow client holds nothing. A commit never waits a second time.
- **One limit, not one per tier.** With two, commits would queue in one while the other still admits their chunks.
- **Flat start-time fair queuing over (tenant, class).** With tenant first and class second, one listing would put its tenant 32 rounds into debt.
- **Overdue requests get half of the capacity.** The main job's largest customer has a fifth of the agents. At an equal share we
  calculated a wait of over 2 s for them, and so SlowDown, while the mean wait is 0.1 s.
- **A connection per class** instead of priorities in the send queue, which cannot reorder what a socket already holds.
- **One epoll instance for disconnects** (`EPOLLRDHUP`), registered once per connection. A request costs one allocation, its context, and a call 0.3 µs.

## Measurements

`rangestore dev`, servers on 8 cores, the driver on 8 more. All are single runs of 8 to 30 s on **shared virtual machines**, most with a second
cluster running on the same disk. "Slots" is commit cb64255, which does not encrypt; the other rows do. Compare only within a series.

### Delay target, main job

| Series | Design | Parts/s | µs per part | Listing / restore / catalog lag p99, ms |
|---|---|---|---|---|
| 1, host starved of CPU | Slots | 5,970 | 620 | 115 / 147 / 1,267 |
| | 20 ms, minimum limit 32 (no encryption) | **665**, with SlowDown | 2,309 | 1,442 / 59 / 514 |
| | 80 ms, minimum limit 32 (no encryption) | 5,940 | 613 | 223 / 341 / 1,236 |
| 2 | Slots | 25,900 | 270 | 42 / 30 / 176 |
| | 15 ms | 21,800 | 322 | 43 / 45 / 159 |
| | No limit | 30,800 | 238 | 122 / 97 / 290 |
| 3 | Slots | 19,400; 23,500 | 352; 297 | 60 / 40 / 200; 29 / 42 / 179 |
| | 40 ms | 26,900; 31,700 | 262; 231 | 100 / 95 / 324; 91 / 94 / 304 |
| | 60 ms | 28,400; 32,400 | 253; 227 | 138 / 103 / 332; 127 / 90 / 288 |
| 4 | Slots | 21,500 | 319 | 42 / 39 / 200 |
| | 32 ms | 26,900; 28,400 | 270; 259 | 109 / 88 / 270; 101 / 75 / 253 |
| 5, one cluster, interactive reserve of 128 | Slots | 27,900 | 252 | 37 / 30 / 126 |
| | **25 ms (kept)** | 28,700; 36,300; 36,800 | 258; 206; 203 | 91 / 60 / 197; 59 / 70 / 198; 81 / 67 / 207 |
| | 32 ms | 36,500; 39,200 | 203; 192 | 92 / 79 / 245; 84 / 67 / 242 |

Series 1 was the main wrong guess. When the delay is not the gateway's own, a lower limit shrinks the batches and gains nothing, so the
controller collapsed. The minimum is now 32 times one more than the core count.

### Another customer

Probe p99 in ms, with a target of 30 to 40 ms. No probe request failed.

| Aggressor | Listing | Worst operation |
|---|---|---|
| `bulk-parts`; `copies` | 56; 62 | 181; 176 |
| `delete-objects` | 66; 101 | 121; 175 |
| `listings` | 37 | 205 |
| `slow-agents`; `slow-downloads` (2 MB objects) | 7; 12 | 53; 48 |
| `overload`, 30 s | **156** | 210 |
| `bulk-gets` | 90; **104** | **282; 264** |
| `bulk-parts`, 6 GB, until the virtual disk is throttled | 49 | **1,177** |

- `bulk-gets`: coalesced local reads look fast while their senders fill the run queue. Yielding under the permit lowered the probe's worst p99 from 457 to
  264 ms, in different series. The rest is probably that sending, which no permit covers.
- `overload`: the median listing takes 21 ms. The tail is probably the start, when 8,000 clients connect at once; in an 8 s run it was 365 ms.
- On the throttled disk, the worst p99 was 2,933 ms while large permits expired after 0.25 to 0.5 s. They now last 1 to 2 s.

### Overload

The whole cluster on one core, 8,000 clients that reconnect after each error, 15,000 arrivals per second. Peak is a closed loop of 500 clients.

| Design | Peak | Goodput, 2 s timeout | 30 s timeout |
|---|---|---|---|
| Slots | 3,530 | 188 | |
| Refusal after 1 s | 1,820 | 49 | |
| After 1.5 s; accept paced in the kernel's queue | 2,160 | 1,380; 377 | 1,420 |
| Accepted sockets wait in the process; one per 3 units of work | 2,680 | 1,340 | 2,080 |
| One per 6 units | 3,010 | 1,340 | 1,790 |
| Paced until the sockets have caught up (kept) | 2,560 | 1,280 (2,350 at 6,000 arrivals) | 1,860 |

The collapse was receive livelock: accepting, parsing and refusing took the core. A sooner refusal makes that worse, because the client
returns sooner. In the kernel's FIFO queue, a connection reaches the head just as its client times out. At 6 times the capacity, 80% of the peak
is **not reached**, and most excess requests time out instead of getting SlowDown. Accepting and closing alone took 13% of the core in a profile; we did not
trace the rest. On 8 cores, 18,000 clients got 28,600 (open loop) and 33,500 parts/s (closed loop) against 39,800 for 8,000, and no error.
