# The benchmark's HTTP client

## Problem

`rangestore bench` must offer 100,000 parts/s from few cores. The first client, `http.Transport` with the AWS SDK's signer, was
assumed to be cheap enough. It used more than half as much CPU as the seven server processes together.

## Options

500 agents, 4 KiB parts, 5 s, run alternately on a machine with a load average of 80 on 32 cores, which inflates both rows.
The figure is the client's whole CPU time per acknowledged part.

| Client | User | User and system |
|---|---|---|
| One `http.Transport` and SDK signer per worker (edf088e) | 169, 179 µs | 231, 238 µs |
| **Own connection, signer with reused memory, `http.ReadResponse`** | 61, 64 µs | 104, 108 µs |

The two changes were measured only together. Response parsing stays with `net/http`, so any server's framing works.

## Payloads

A buffer per agent would need 24 GiB at 3,000 agents and 8 MiB, and a generated stream needs two passes for Content-MD5. Each
part is a window into one random array instead. A store that deduplicates at arbitrary offsets would benefit from that.

## Retries

A failed request goes to the next endpoint under the same `amz-sdk-invocation-id`. Other stores ignore that ID, so a refusal
after a retry counts as an unknown outcome, not as a wrong answer.

## Slow links

- **Achieved rate.** An 8 MiB part takes 42 s at 200 KB/s, so counting the parts acknowledged within a 2-minute window reports 70% for a
  perfect server. Counting bytes written to the socket credits parts that later fail. The rate is therefore each agent's acknowledged bytes over
  the time from its first transfer to the end of its last, summed over the agents.
- **Pacing** is 10 slices a second. Idle time is credited up to 100 ms only: with a token bucket, an agent would make up for a stalled
  server and hide it. A paced socket has a small receive buffer, because the kernel would otherwise absorb megabytes of a download.
- **The wait between slices is a read** with a deadline, so a `SlowDown` sent before the body is read ends the attempt at once.
- **Hashing** of large bodies is limited to all cores but one. 1,000 agents start with 8 GiB of MD5, and the second tenant's goroutines would
  queue behind them. An agent's clock starts after its first hash. Omitting Content-MD5 was rejected: AWS requires it under object lock.

One run each, on a shared machine under other load, with 7 nodes on 3 cores and the driver on 2 (one of them shared):

| Load | Achieved of offered | Driver CPU | Driver memory |
|---|---|---|---|
| 250 agents, 8 MiB parts at 200 KB/s, second tenant | 99.7% | 19 s in 45 s | 168 MiB |
| 1,000 downloads of 8 MiB at 300 KB/s, second tenant | 97.3% | 22 s in 31 s | 296 MiB |

## Loads for single operations

Several figures in the manual had no command in the repository. No Go benchmark measures them through S3, so `--load` adds them on
the same client. It reuses `--agents`, `--part-size` and `--parts-per-image`; subcommands would have needed a flag set each.

- **The contended manifest needs no history.** Each update increments a generation. Two ETags for one generation are two winners, and a read
  below the highest generation known at its start is stale. A `412` raises that bound too, because it proves that a successor exists.
- **Rates** divide by the time until the last operation ends. With 32 MiB objects and 3 s, a third of the PUTs can be in flight at the deadline.
- **The published figures came from a separate generator.** Sizes, counts and concurrency are the same. This client retries, spreads keys
  and noncurrent versions evenly, and repeats Complete. The two were not compared on a quiet host.
