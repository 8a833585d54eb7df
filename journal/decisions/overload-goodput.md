# Goodput from 2 to 10 times the capacity

## Problem

With all nodes on one core, PUTs of 256 KiB on new connections at 9 times the peak, and a client timeout of 2 s, the goodput of the last 10 s was 5% and 0% in two runs.
The gateways counted three times the successes that the clients saw. Both listeners' kernel queues were full, at 4,096, and the intake had 11% of the core.
So a socket was 4 s old when it was accepted, and "newest first" chose among clients that had all left. Their FIN waits behind the unread body, so nothing showed it.

**Method.** `BenchmarkOverload` in `test/load` measures the peak with 64 clients and then offers a multiple of it, beside another tenant. Unless a table says otherwise, a figure is one run on a host that
other work saturated; the peak of identical runs differed by a factor of 1.6. Treat differences under 20 points as noise. The first runs overwrote 64 objects instead of uploading parts, and that work gets slower over time.

## The roofline

If a request costs w and a refusal r on the same CPU, the goodput at k times the peak is at most (1 - kr/w) / (1 - r/w). A part of 256 KiB costs the cluster about 1,400 µs.

| Refusal | r, µs | One core, 3 times | 10 times |
|---|---|---|---|
| HTTP, kept connection | 50 | 93% | 67% |
| HTTP or a reset, new connection | 65 | 90% | 56% |
| HTTPS, kept connection: the body is decrypted | 230 | 61% | 0 |
| HTTPS, new connection with a response | 780 | 0 | 0 |

A part of 4 KiB costs about 250 µs, which bounds one core at 50% for 3 times. So on a saturated CPU only a dropped SYN is cheap enough, and a gateway must choose the cheapest refusal that it can still afford.

## Changes

| Change | Evidence |
|---|---|
| The listener's backlog follows what the intake accepts in 250 ms | The case above: 99% and 59% at 9.5 times. Larger refusal batches alone left 14% on a slower host: a batch took 150 ms, and only 24 sockets were started per batch. |
| A refused body up to 1 MiB keeps its connection; without TLS the kernel drops it | HTTP, kept, 3 times: 59% before, and 96%, 98% and 83% after. `SlowDown` p99 fell from 1.9 s to under 0.1 s. |
| Refused TLS bodies are decrypted in one slot per core, behind the run queue | The other tenant's p99 fell from 1,599 ms to about 240. |
| Spare CPU time includes a `sched_yield` | The old measure saw only goroutines. With several processes on a core it reported spare time, and handshakes of excess connections took 40% of it. They now take 3 to 12%. |
| A backlog that grows for 0.75 s is an overload | HTTP, kept, 3 times: no timeout at all, against 85 to 186. At 4 KiB, the first 6 s had none, where the onset had caused tens of thousands. |
| The intake works at most a third of the time of the cores | A gateway with one core, 10 times, new connections: 7% before (at a higher peak), and 46% after. |
| While new HTTPS connections are reset, a refusal closes its connection | HTTPS, kept, one core, 3 times: 39% before and 50% after, which is within the noise. The profile shows why it should help: surplus connections cycled through the decryption at 800 per second. |

With all changes, on one core at 3 times: HTTP kept 91% and 65%; HTTP new 66%, 63%, 81% and 75%; HTTPS kept 50%, 47% and 42%; HTTPS new 80% and 95%. The next section continues from there.

## Wrong guesses and failures

- **"The intake yields too often."** It did not yield at all while it had work. It simply was one thread among nine.
- **Closing a TLS connection when its discard is 250 ms late** was worse than never closing it, at 45% against 76% and 22% against 11% in two rounds. The client reconnects, the handshake costs more than the discard, and that makes the next discard late.
  That reversed once closed connections were no longer replaced; see below.
- **Eight times stricter pacing of new connections** changed nothing (49% against 45%). Most excess handshakes start while the limiter's queue is empty for a moment, because a transfer's admission takes no capacity.
- **Not built: a probe byte to each waiting upload,** which would reveal a client that has left. Short queues make it unnecessary, and proxies may treat it as an early response.
- **Not built: skipping TLS records without decrypting them.** `crypto/tls` does not expose its sequence numbers.

## Kept HTTPS connections: stop replacing them

`perf` on the one core, by stack, in % of its time. The peak was 407 parts per second, and the overload three times that.

| Phase | Served per second | Handshakes | Decrypting refused bodies | Intake and draining | Metadata nodes |
|---|---|---|---|---|---|
| Peak | 407 | 0 | 0 | 0 | 13 |
| First 4 s: refusals keep their connections | 180 to 280 | 0 | 13 to 16 | 2 | 15 |
| Later: refusals close them | 215 | 17 to 19 | 1 | 4 | 15 |
| With the changes below | 290 to 370 | 4 to 8 | 0 | 3 | 13 to 16 |

A refusal costs about 200 µs with its decryption, a handshake 700, and a reset 30. The cheapest steady state has neither refusals nor handshakes: the client keeps exactly as many connections as can be served,
and its excess is reset. The gateway instead granted 1.1 connections per served part, and any number whenever the limiter's queue was empty for a moment. Each of them made another request the excess.

| Option | Result |
|---|---|
| Skip the records of a refused body without decrypting them | Not built. TLS 1.3 hides padding and record types, so the end of the body would be a guess, and its bytes could become the next request. |
| Always pace in an overload, and charge an address 16 tokens for each connection that a refusal closes | Kept: 79% and 68%. New connections: **55% and 51%**, with half of the core idle for 3 s. Work earns the tokens, so a debt that stops the work stops its own repayment. It was never committed. |
| **Two buckets: a small one always, and 1.5 tokens per answered call while waits are under 0.1 s** | Chosen. It withholds tokens instead of spending them, so it restarts at once. It counts calls, so parts of 4 KiB sustain it too. |
| Also close refused connections once a discard waits 50 ms, instead of 1 s | Chosen. It ends the first phase 2 s sooner. With 20 ms: 69% and 66% against 53% without, and a third pair of 46% and 47%. |

The signal is the wait of recent grants, not the queue's length: a transfer leaves the queue while its body arrives. Only an address that has had a `503` is held to the small bucket, so another tenant's address is not.

Alternately on one core, HTTPS kept, 3 times: **84% and 78%, against 52% and 48%.** The other tenant's 50 requests per second are not in the peak, and take 5 points by themselves.

HTTP with new connections stayed where it was, at 68, 72 and 98% (the last after a low peak) against 64 and 68%. Its refusal costs 115 µs, nearly all in the kernel's accept, discard and close,
which bounds it at about 82% before the other tenant.

Started calls now add to the budget of immediate refusals too. At 10 times the peak, a part of 256 KiB earned 9 and needed 9, so the smallest dip delayed refusals by 1 s,
and thousands of unread bodies then filled the socket memory and the connection table.

**A failed measurement.** Eight clusters at once on 32 vCPUs gave peaks from 141 to 529 for one configuration, and four at 10 times shared one host's socket memory:
HTTP kept ranged from 26 to 80% with either build. Run at most two at a time.

### With a gateway on three cores

The cluster had one core, the load ten, and two such sets ran at once on 32 vCPUs. Each figure is one run, without a control.

| Load | Goodput, % | Other tenant's p99, ms | The excess |
|---|---|---|---|
| HTTPS kept, 3 times | 73 | 289 | All `SlowDown`, p99 8 ms |
| HTTPS kept, 10 times | 82, 81 | 465, 156 | 85 and 92% reset |
| HTTPS new, 10 times | 90 | 405 | 98% reset |
| HTTP kept, 10 times | 74 | 485 | `SlowDown`, p99 1.1 s |
| HTTP new, 10 times | 78 | 832, and 8% reset | `SlowDown`, p99 0.5 s |

**80% and 250 ms are not held throughout.** Another driver, whose clients reconnect after each timeout, had 109% at 3 times and **47%** at 10 times over HTTP, on a host with three loads and stolen CPU time.
Before the pacer, that case had 81% in one run on another host, so a regression is not excluded. Next: alternate both builds on it, alone.

## A response before the request

The long `TestOverload` had 13 of 3,000 writes without a status. The kernel hands over a connection that has been silent for 1 s, and the intake sent it `SlowDown`. Go's client treats bytes on an idle connection as an error.
Such a socket is now served, and the limiter refuses its request.

## The pacing of connections, alternated with its predecessor

Parts of 256 KiB over HTTP, a client timeout of 2 s, the storage and metadata nodes on one core, and a separate gateway on three. The machine was otherwise idle. Goodput in % of the peak, with every run in order:

| Build | At 3 times the peak | At 9 to 10 times |
|---|---|---|
| 74021cf7, before the pacing | 79; 44; 81 | 33; 39; 76 |
| 259541d4 | 40; 38; 50 | 36; 31; 42 |

**Neither holds 80%, and the newer build may be worse:** it lost all three pairs at 3 times. The builds differ in much more than the pacing, and the cause was not traced then. The next section has it.

## The cause was the virtual machine

The same load ran on 4552c174 and on 4552c174 with the pacing (6eb571a7) reverted, alternately, on 32 vCPUs of an AMD EPYC, with two clusters at a time.
This time each second had its successes, and the CPU times of the cluster's core. Goodput in % of the peak, with every run in order:

| Data directories | Pacing | At 3 times the peak | At 9 to 10 times |
|---|---|---|---|
| Virtual disk | Reverted | 64; 76; 43 | 34; 31; 35 |
| | Kept | 46; 53; 40 | 30; 33; 30 |
| tmpfs, new machine | Reverted | 97 (of a peak of 218); 78; 81 | 20; 60; 53 |
| | Kept | 51; 89; 100 | 34; 66; 89 |
| tmpfs, after writing to nearly all memory once | Reverted | 92; 100; just under 80 | 100; 123; 81 |
| | Kept | 144 (of a peak of 479); 89; 105 | 90; 74; 101 |

- **The disk has a burst allowance.** At 3 times, both builds serve 1,200 to 1,400 parts per second, as at the peak, for about 3 s. Then both serve 450 to 550, which is 400 MB/s with three copies,
  and the core is 40% in `iowait`. In two runs the rate came back after 4 and 7 s. The peak is measured for 5 s, inside the allowance, so 80% of it is twice what the disk sustains.
- **A new virtual machine's memory is slow at its first use.** On tmpfs the rate falls from about 1,000 to 220 within a second, and system time rises from 58 to over 80%. One peak fell the same way,
  without any overload. It came later in later runs, and did not come in the sixth. After writing to the memory first, it did not come.
- **The last two rows had a noisy host,** with up to 40% of the core stolen and peaks of 480 to 720. That explains the figures over 100%, and the one at 74% had 4 to 16% stolen.

**The pacing stays.** On the disk the kept build again lost all three pairs at 3 times, but the rates before and during the throttling are equal: the runs differ in when it began and ended.
On tmpfs it won four of six pairs at each load. It also had fewer timeouts at 10 times on the disk, 4,500 to 7,000 against 8,500 to 10,900.

**Still open.** With neither cause, 3 of 4 runs of the kept build held 80% at both loads, which is too few runs to say that it always does. On the throttled disk at 10 times, the goodput is only about
two thirds of the disk's sustained rate, with 3 to 8% of the requests timing out. The load generator then takes 9 to 11 of its 12 cores, and sockets hold up to 3.5 GiB. That loss is not traced.
