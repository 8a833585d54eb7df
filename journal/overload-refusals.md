# Under overload, new connections time out or are reset instead of getting SlowDown

**Found by** independent checks with stress and of clients and connectors. Open: no fix has been tried yet.

| Symptom | Cause | Expected failure |
|---|---|---|
| A refusal takes 1.5 s, and up to 5 s on a saturated CPU | Refusals beyond their budget wait, and one goroutine accepts 1,024 sockets for each 64 that it refuses | `TestKnownIssueExcessConnectionsWaitOverASecondForTheirRefusal` |
| A refused HTTPS connection is reset | A response needs a handshake, which costs more than serving a small request | `TestKnownIssueRefusedHTTPSConnectionIsReset` |
| Behind a proxying load balancer, one tenant's flood reset half of another's new HTTPS connections | The tenant of a TLS socket is unknown before its handshake, so sockets share by address | `TestKnownIssueFloodRefusesOtherTenantsOfItsAddress` |

No request is answered wrongly, and SDKs retry all three. To try, on an idle machine: closing sockets whose input has ended without draining them; refusing on arrival once the queue holds
0.25 s of refusals; keeping the connection of a refused upload, so that its client needs no new handshake; and labeling by the server name of the handshake.
