# Slow, half-closed and stopped transfers

## Problem

Backup clients limit their bandwidth, pause, and sit behind proxies. Release 1a5c041 ended several such requests, and let two
slow things (XML bodies, the spool's file system) block everyone on a gateway. The constraint on every fix was that a small request
gets no further system call, timer or allocation.

## SIGTERM

`Serve` returns nil when a drain begins, and the node passed that nil to its failure channel, so the process exited at once. The server's own
`Shutdown` test passed, and the fault suite's clients retry, so nothing noticed. Two smaller faults were hidden behind it: the disconnect
watcher stopped with `Serve`, so an abandoned request would have held the drain, and idle connections were closed with their next request in transit.
They are now closed every 250 ms.

## Timeouts instead of a minimum rate

The minimum of 32 KiB per 20 s protected buffer memory, which slow transfers no longer hold. A bandwidth limit is shared by all connections
of a client, so any minimum per connection is wrong for some client.

- S3's 20 s without a byte was the first idea. By calculation it is too short: the AWS CLI lets 10 connections send 256 KiB in turn, which is a
  pause of 26 s at 100 KB/s. We chose 50 s, just below the 60 s that clients wait for a response.
- The read timeout moved below TLS. Above it, progress is visible only per record of 16 KiB.
- A download's earned credit (20 s to 5 minutes) became a plain 15 minutes without an acknowledged byte.
- What an unauthenticated client can hold stays short or evictable: a header has 20 s in all, an error response has 20 s, and a connection
  that discards a refused body counts as idle.

## Half-close

A FIN can mean that the client has gone, or that it has only finished sending. Overload control needs the first to cancel the request.

| Option | Verdict |
|---|---|
| Cancel on FIN (1a5c041) | Cuts every half-closed request that takes over 0.25 s |
| Cancel only on a reset | A client that times out sends only a FIN, so abandoned work would stay queued |
| Send `100 Continue`, and wait for a reset | Not allowed for HTTP/1.0, and invites a body that may be refused |
| Send the response's first byte, always `H`, and wait for a reset | Chosen: no client can tell |

The probe goes out 125 ms after the FIN, and the check follows 125 ms later, so abandoned work ends as early as before. Other requests pay two
uncontended locks, and read the clock less often than before. Only the chosen option was built.

## XML bodies

A body over 64 KiB took one of 64 slots before it was read. Slots per bucket would still let a customer block itself, and many buckets block
all. The body now takes the path of an upload's chunk, with its fair shares and its spool. It holds a slot only from its last byte until its
response begins. Beside 64 slow completions, another one takes under 0.01 s.

## A hung spool

A file operation cannot be interrupted, so it runs on another goroutine, which keeps its buffer, and the upload leaves after 5 s. Reads have
their own slots, because a frozen file system still serves them: that is how an upload gets its bytes back. Failing the readiness probe instead
would remove every gateway that shares the fault, although each can still serve from memory or another directory. With `/var/tmp` frozen,
30 of 30 slow uploads succeed.

## 100 Continue

An upload of 1 MiB or more with `Expect` costs one more read, of its upload or bucket. A rejected lock header is still reported after the body:
that outcome is recorded under the request token, which only a command can do.

## Checks

A 4 KiB PUT costs the HTTP server one allocation, before and after. `aws s3 cp` 1.45 with `max_bandwidth = 100KB/s` and no retries
ran for 240 s without a timeout, until we stopped it.

## The slow download test depended on the client's receive buffer

`TestSlowDownloadFinishes` failed once on a loaded host. Its client reads 128 KiB per timeout, exactly the default receive buffer, and `ss` showed
acknowledgments in steps of 112 to 128 KiB. So the server could see no progress for a whole timeout. With the default of 15 minutes, that is a client under 150 bytes per second.

| Client | Failed subtests of 600, 150 processes on 2 cores | Of 400, beside each other on 16 cores |
|---|---|---|
| As it was | 56 | 28 |
| Reads twice as fast; probably the kernel then enlarges the buffer | 327 | |
| A buffer of 64 KiB, set after connecting | 48 | |
| **The same, set before connecting** | 66 | 0 |

We did not trace the failures on 2 cores; a client that starves for 2 s would cause them. The timeout, rate and size are unchanged. Without the server's
check of acknowledged bytes, three of the four subtests still fail.
