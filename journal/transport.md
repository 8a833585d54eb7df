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
  measurements that added a short wait on busy connections and inline writes on quiet ones.
- `crypto/tls` makes one system call per 16 KiB record in each direction, so there is a buffer beneath it. That is
  one more copy, in exchange for up to 16 times fewer system calls.
- Lanes are separate TCP connections, so a heartbeat never waits behind an 8 MiB shard or a snapshot.
- A paused peer resets nothing. Connections that are in use ping, and close after 5 s of silence. Silence is counted in
  ticks of the monitor rather than by the clock, so a process that was itself paused does not close healthy connections.
- The cluster ID is in every frame, not in the handshake, because a joining node learns it after it has connected.
- Both sides hold the same Ed25519 key, derived from the secret with HKDF, and compare public keys. No date is checked.

## Addresses

Descriptors and volume records hold addresses, so that no node needs a table of all nodes, and a cold start needs no
directory. The price is that a store or disk keeps its advertised address. We first accepted that outright, then saw that
it breaks reopening a `dev` directory on other ports and opening the committed format fixture. `--address-map` translates
at dial time and nowhere else.
