# The HTTP server under the S3 API

## Problem

The main job sends 4 KiB parts, and the whole cluster has about 150 µs of CPU for each. The HTTP server is the one
cost that cannot be batched, since each connection has one request in flight.

## Options

The S3 handlers were written against a small interface (`httpserver.Request` and `ResponseWriter`), first on
`net/http` (commit 8316b3f), then on a server of our own (commit 11d5398).

Both were measured with a handler that only reads the body and sets three headers: 750 connections from another
process, headers like those of an UploadPart, the server on 2 threads, three alternating runs of 3 s. The machine
(32 cores) had other work, with a load average near 10.

| Server CPU per request, µs | `net/http` | Own server |
|---|---|---|
| PUT of 4 KiB | 58.8, 45.4, 51.7 | 26.5, 29.2, 28.1 |
| GET of 4 KiB | 62.0, 56.5, 57.9 | 29.0, 25.4, 29.6 |

The gain in a whole cluster was not measured separately.

`net/http` has 4 KiB buffers, so a header with a 4 KiB body takes two reads or two writes. For each request it also
starts a goroutine that watches for a disconnect, and builds two maps, a URL and a context. The own server reads
into 8 KiB, copies the header once into a string that all fields point into, and sends a response of up to 16 KiB
in one write. We did not measure these changes one by one.

A third-party server was not tried. The behavior that S3 needs is in exactly the parts that would have to be
configured around: paths that are never normalized, streamed bodies, and 100 Continue only after authorization.

## Choice

The own server: it saves about 24 µs per part, a sixth of the budget. It also controls two things that matter here:

- A client that sends a large body before it reads, as Python's does, gets its error. The server half-closes and
  discards input until the client closes.
- The timeout for slow bodies counts only time spent blocked in reads, so a request that waits for gateway memory
  is not blamed for it.

The costs:

- We own an HTTP parser. It refuses folded lines, conflicting lengths and any transfer encoding but `chunked`; chunk
  decoding is the standard library's; and a fuzz test compares its framing with that of `net/http`.
- There is no HTTP/2. S3 does not offer it either.
- A client that disconnects is noticed only at the next read or write, so its request runs to its end.

## Other request costs

`go test -bench . ./internal/auth ./internal/s3api`, one run on the same busy machine:

| Step | Time | Allocations |
|---|---|---|
| Verify the signature of an UploadPart, with the signing key cached | 2.2 µs | 0 |
| Write a page of 1,000 keys | 0.25 ms | 0 |
| Parse a Complete of 10,000 parts with `encoding/xml` | 61 ms | 310,000 |
| The same with the scanner for SDK-generated markup | 2.8 ms | 2 |

The target for the whole Complete is 67 ms, so `encoding/xml` alone would have used it up. The scanner gives up on
anything unusual and the general parser takes over, so it decides no error, and a fuzz test checks that they agree.

## Thousands of connections with cold caches

With 3,000 agents a connection wakes once in 50 ms, with none of its memory in the CPU cache. The changes below were measured together, in profiles of
8 cores: before at about 168 µs per part, and after at 139, where each request has a fifth more weight. Figures are percentages of all samples.

| Step | Before | After | Change |
|---|---|---|---|
| Write, outside the kernel | 1.3 | 1.1 | A deadline only if the first attempt leaves bytes |
| Write, in the kernel | 7.3 | 7.4 | `sendto` instead of `writev` |
| Read, outside the kernel | 1.6 | 1.6 | The timer moves only if it is too late or has fired |
| Read, in the kernel | 5.3 | 5.1 | `recvfrom`, into a pooled buffer that is taken once bytes have arrived |
| Header | 1.7 | 1.4 | Validated in the read buffer, 8 bytes at a time |
| Signature | 2.4 | 2.4 | No `time.Parse`; tables for percent-encoding |

That is about a fifth less per request, where we had hoped for half. A connection without TLS now holds no buffer while it is idle or its handler waits.
What remains is flat: no function outside the kernel has over 0.35%. SHA-256 is an eighth of the signature's cost, and a quarter in the benchmark.

| Not kept | Why |
|---|---|
| `TCP_QUICKACK` off before each read | A read sends an ACK (3.2%) if the previous response took longer than the delayed-ACK timer of 40 ms; with 1,000 agents that falls to 1.1%. The option gave 0.8% plus 0.6% for the call, and no better rate. A slow response still needs its ACK, which the timer then sends, on loopback presumably from the client's cores. |
| No read that ends in `EAGAIN` before a request | Not built. The runtime resets a socket's readiness before each read, so a pipelined request that arrived earlier would lose its edge. |
| Handing the read buffer to the gateway | Not built. It saves a copy of cached bytes, but each waiting part would hold 8 KiB, and the next read would get a cold buffer. |

## A mistake

At first each pooled request kept its own response buffer. Any of 3,000 concurrent requests can be reused for a
listing, so in time each would have held a page-sized buffer, about 750 MB in all. Found by reading, not by
measurement. Response buffers now have a pool of their own.
