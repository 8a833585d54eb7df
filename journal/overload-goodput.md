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

With all changes, on one core at 3 times: HTTP kept 91% and 65%; HTTP new 66%, 63%, 81% and 75%; HTTPS kept 50%, 47% and 42%; HTTPS new 80% and 95%. **The target of 70% is not held reliably over HTTP, and is missed on kept HTTPS connections.**

## Wrong guesses and failures

- **"The intake yields too often."** It did not yield at all while it had work. It simply was one thread among nine.
- **Closing a TLS connection when its discard is 250 ms late** was worse than never closing it, at 45% against 76% and 22% against 11% in two rounds. The client reconnects, the handshake costs more than the discard, and that makes the next discard late.
  The limit is now 1 s, where the next request on that connection would be at risk anyway.
- **Eight times stricter pacing of new connections** changed nothing (49% against 45%). Most excess handshakes start while the limiter's queue is empty for a moment, because a transfer's admission takes no capacity.
- **Not built: a probe byte to each waiting upload,** which would reveal a client that has left. Short queues make it unnecessary, and proxies may treat it as an early response.
- **Not built: skipping TLS records without decrypting them.** `crypto/tls` does not expose its sequence numbers.

## Open

Over HTTPS on a saturated CPU, about one needless handshake per served request remains. The next step is to let a granted transfer hold capacity until its first chunk write, so that the limiter's queue shows the backlog without gaps.

With the cluster on one core and a gateway on three, one run over HTTP gave 101% at 3 times and 81% at 10 times. HTTPS has not been measured with a gateway of that size: run `BenchmarkOverload` with `-gateway-cpus` on an idle host.
