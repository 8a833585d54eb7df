# Storage nodes must answer calls

**Problem.** With two members of a volume behind a firewall, `status` showed no check and `safe-to-stop` passed for the third. After its stop, 10 of 60 GETs got 503.
Liveness came from heartbeats, which are outbound.

| Option | Result |
|---|---|
| Use the failed calls of the tier lease | Rejected. A round ends at its quorum, a witness can abstain although it serves data, and a fixed timeout of 2 s would flap under CPU starvation. |
| Use `DescribeStorage`, which names the disks | Rejected. It lists every archive member, so its cost grows with the data. |
| Have peers probe each other | Rejected. It costs more calls and needs a vote, and a node that the controller cannot call gets no volume or repair anyway. |
| The controller sends the existing probe | Chosen. The response gained the boot ID, so another process at the address does not count. The previous release answers it too, without that ID. |

**Work.** A heartbeat starts the call if one is due, so there is no pass over the nodes and none to dead ones. That is one call per node in 2 s: 500 a second at 1,000 nodes, beside
2,000 heartbeats. `TestEachStorageNodeGetsOneCallIn2Seconds` checks the rate with 50 nodes, half of which hang. It was not measured with 1,000 processes.

**No false alarm.** The timeout is twice that of heartbeats, grows with the node's scheduling delay by the same rule, and excludes the controller's own lost time. It runs from the first unanswered call,
and any late answer ends it. A pause restarts it. The first draft allowed one call at a time, so one lost call would have raised the alarm for up to 24 s.

**Unknown is not healthy.** A new boot or a new controller has no answer yet, and reports `controller_starting`. Otherwise each failover would show 6 s of false health.
The volume planner stays optimistic during that time, because it would otherwise cancel tasks at each failover. `safe-to-stop` does not: it waits for a call that began after the request.

**Limit.** A firewall that admits only the controller's host is not detected.
