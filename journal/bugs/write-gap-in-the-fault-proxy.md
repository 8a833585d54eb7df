# The fault suite's proxy caused long write gaps

- **Found by** repeated runs of `TestManifest` on contended cores. One in 20 had no write for 2.5 s, from 0.4 s after the leader's isolation until its end. Its logs were not examined.
- **Reproduction.** Three clusters on three contended cores took 164 leader faults, and had one gap of 7 s. The other replicas had a new controller after 0.9 s, but its connections to storage nodes
  outside the partition got no response for 5 s. The fault itself began 0.4 s late, and lasted 3 s too long.
- **Cause,** inferred from that timeline. While any link is blocked, the proxy holds each new connection until it knows the dialer. It read `/proc/net/tcp` for that, up to three times per scan and one scan at a time.
  A read costs 30 ms of CPU even without sockets, and the redials of the isolated node keep adding scans. The start of a fault waits for the same scans.
- **Fix.** The proxy asks `sock_diag` for the one socket, which takes 30 µs. No limit, seed or workload has changed.
- **Result.** 289 faults under the same conditions, 131 of them isolations, whose longest gap was 1.49 s. One blocked outbound link had 2.04 s: all three stores noticed it after 1.8 s instead of 0.6 s,
  which matches the timeouts of [starved nodes](../decisions/liveness-under-overload.md). No run lacked a failover. The original run fits this cause, but was not traced.
