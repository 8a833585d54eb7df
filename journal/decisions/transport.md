# Internal transport

## Problem

A 4 KiB part causes three shard writes, one command and a share of the Raft traffic. One unbatched unary gRPC call
had been measured at over 100 µs of CPU on this class of machine, and the whole budget for a part is 150 µs.

## Options

1. gRPC streams with many requests per message for commands and Raft, and a second, hand-framed protocol for shards.
   This was the starting design. It needs two connection managers, two liveness checks and our own request/response
   matching on top of the streams, so gRPC would contribute only HTTP/2 framing and flow control.
2. One framed protocol for everything: a 26-byte header, a vtprotobuf message, and a payload outside protobuf.

We chose 2 without building 1: the shard protocol had to be written anyway, and it covers the rest.

## Decisions

- One writer goroutine per connection sends whatever is queued. We began with no timer at all; `main-job.md` has the
  measurements that added a short wait on busy connections and inline writes on quiet ones. The wait is gone again; see below.
- `crypto/tls` makes one system call per 16 KiB record in each direction, so there is a buffer beneath it. That is
  one more copy, in exchange for up to 16 times fewer system calls.
- Lanes are separate TCP connections, so a heartbeat never waits behind an 8 MiB shard or a snapshot.
- A paused peer resets nothing. Connections that are in use ping, and close after 5 s of silence. Silence is counted in
  ticks of the monitor rather than by the clock, so a process that was itself paused does not close healthy connections.
- The cluster ID is in every frame, not in the handshake, because a joining node learns it after it has connected.
- Both sides hold the same Ed25519 key, derived from the secret with HKDF, and compare public keys. No date is checked.

## Tuning after batches moved above the transport

Separate runs differed by 25%, which hides a gain of 5%. So a temporary build switched each mechanism every 150 ms, in all processes at
once, and recorded requests and CPU time per slice. Server CPU in µs per request, on 8 cores, with its standard error:

| Load | All mechanisms | No wait | No inline write | No yield |
|---|---|---|---|---|
| Main job | 131 ± 3 | 131 ± 4 | 131 ± 3 | 134 ± 7 |
| 4 KiB PUT, 128 clients | 307 ± 10 | 306 ± 6 | 344 ± 65 | 306 ± 7 |
| GET | 143 ± 3 | 144 ± 3 | 145 ± 4 | 145 ± 3 |
| HEAD | 111 ± 4 | 105 ± 3 | 114 ± 3 | 116 ± 8 |
| *After the wait was removed:* main job with command batches | 118 ± 2 | | | 118 ± 3 |
| PUT; GET; HEAD, 128 clients | 341; 193; 139 | | | 350; 194; 144 |
| PUT; GET; HEAD, 2 clients | 2,698; 985; 937 | | 2,875; 1,057; 998 | 2,761; 970; 909 |

- **The wait of up to 1 ms is removed.** It gained nothing, and needed 32 calls on one connection, which a gateway among 60 rarely has.
- **Inline writes stay.** They save 6 to 7% when a connection has few calls. Using them at any number of calls gave 121 ± 3 against 118 ± 2.
- **The yield stays.** No single comparison is outside the noise, but the eight under load average 1.9 ± 0.6% in its favor, and it is one line.
- A call no longer allocates a closure or enters a map: callbacks are in a slice, indexed by the low bits of the call ID. Not timed alone.
- Not changed: one clock reading at each end of a call with a deadline, now shared by a batch. Nor the read that finds the socket empty
  before the reader parks: the runtime clears the readiness flag before each read, so skipping that read could lose a wake-up.

The transport was 14.5% of the main job's samples at 168 µs per part, and is 14.0% at 132 µs: 24 and 18 µs, where the aim was half. About 5 µs
are [bytes](ciphertext-outside-tls.md): kernel copies and GMAC. The rest is paid per message, mostly in TCP and in wake-ups, so only larger batches reduce it.

## Addresses

Descriptors and volume records hold addresses, so that no node needs a table of all nodes, and a cold start needs no
directory. The price is that a store or disk keeps its advertised address. We first accepted that outright, then saw that
it breaks reopening a `dev` directory on other ports and opening the committed format fixture. `--address-map` translates
at dial time and nowhere else.

## A call at the idle timeout

`TestStaleMemberWithTheLastCopyRestoresIt` failed once under the race detector, with a blob missing from a listing. The first guess, that repair had dropped the
last copy, was wrong. One of 3,112 further runs failed and gave the cause: the test sleeps for exactly the idle timeout, and the monitor closed a connection
that a call had just taken, so a live node counted as unreachable. An idle connection now leaves its slot first, and closes at least 500 ms later, once it has no call.
`TestCallAtTheIdleTimeoutSucceeds` forces that order.
