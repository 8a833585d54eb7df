# Under overload, new connections time out or are reset instead of getting SlowDown

**Found by** independent checks with stress and of clients and connectors. Fixed, except for HTTPS on a gateway whose own CPU is saturated.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A refusal took 1.5 s | Refusals beyond their budget waited for `OverloadQueueTimeout` | They wait 1 s | `TestExcessConnectionsAreRefusedWithinASecond` |
| On a saturated CPU it took up to 5 s | The intake accepted 1,024 sockets for each 64 that it refused, even beyond its length, and started a goroutine to drain each client that had left | It stops accepting at its length, and closes such a socket at once | `TestIntakeStopsAcceptingBeyondItsLength` |
| A client that pipelined was reset while it sent | The socket was closed once its first request was whole | It is drained if more input follows | `TestIntakeRefusalReachesAClientThatIsStillSending` |
| Excess HTTPS connections were reset, behind a proxy also those of other tenants | A response and the tenant both need the handshake | While the intake waits under 2 ms for a processor, it serves them, and the limiter refuses their requests by tenant | `TestExcessHTTPSConnectionsGetAResponse` |

Results on real processes, one run each, with a gateway on one CPU, PUTs of 256 KiB and a client timeout of 2 s. Another tenant opened 81 connections from the same address.
A slow cluster has its storage nodes paused for 40 of every 50 ms. The waits of 5 s were not reproduced.

| Load | Before | After |
|---|---|---|
| HTTP, 4,000 requests/s, slow cluster | `SlowDown` p99 1.51 s, 28 timeouts | 1.05 s, none |
| HTTPS, 500 connections/s, slow cluster | 1,710 resets, and 53 for the other tenant | None |
| HTTPS, 4,000 requests/s, saturated gateway | 10,196 and 40 resets | 9,524 and 48 |
| 3,000 clients at once, each with 64 KiB; either protocol and speed | No refusal | No refusal |

**Cost.** Handshakes take the gateway's spare CPU time. The first three rows had 4 to 12% fewer successes.

**Open.** A saturated gateway still resets: `TestKnownIssueRefusedHTTPSConnectionIsReset`, `TestKnownIssueFloodRefusesOtherTenantsOfItsAddress`. SDKs retry a reset.
The server name in the ClientHello would give the tenant without a handshake, but not for path-style requests, and no response.

**Failed attempt.** Serving every HTTPS connection after 0.25 s, whatever the CPU load, turned the third row's resets into timeouts: successes fell from 3,363 to 346,
all requests of the other tenant timed out, and the load ran out of descriptors.
