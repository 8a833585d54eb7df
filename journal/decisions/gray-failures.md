# Gray failures: small messages pass, real requests do not

## Problem

With an interface MTU of 9,000, a packet filter dropped every packet over 1,500 bytes that one metadata node sent. No listing of its ranges succeeded for 45 s, and `status` was healthy.
Every detector used small messages on the connection of the system class: heartbeats, pings, link probes and disk probes. Real requests have connections of their own, and only those hung.

## Options

| Option | Why not |
|---|---|
| Make every ping large | At 1,000 nodes and 15 metadata nodes, pings of 9 KB each way every 300 ms are 900 MB/s. |
| Count failed requests, and stop the pings while they fail | The evidence ends as soon as the leadership has moved. The balancer returns it, and each round costs an outage. A hold time only spaces those. |
| After a failure, pad the existing probes | They share a connection with the heartbeats, which would hang too. That turns a gateway with a narrow link into a dead node, or not, depending on the size of a TLS handshake. |
| **A stalled real connection starts large probes on a connection of their own** (kept) | |

The verdict is `rpc.Client.IsStalled`: a probe of 32 KiB, echoed, has had no byte for 1.5 s. A real stall is only the trigger, so a node that is merely busy with one class of work is not blamed.
The probes repeat while the peer is in use, so the verdict lasts exactly as long as the fault. A healthy cluster sends none for that reason.

No detector was added. The verdict feeds the three that existed: the client stops its pings, so the store finds itself isolated and yields; the link report names the peer in `status`;
and a disk probe counts as failed, so writes avoid the node.

**If the client is the faulty one,** it would stall on each leader that it uses, and the leaderships would flee to the nodes that it has not tried yet. So a new stall has all peers in use probed.
They stall 2 s after the first, and a partial isolation needs 2.5 s. For the same reason `status` names a storage node only if two nodes report it.

A node of cluster version 4 answers the probe with an error, which counts as an answer. So nothing depends on the cluster version.

**Result,** one run with that packet filter on a loaded host: the longest time without a listing was 4.4 s, and no request failed. Of that, 2 s pass until the probe starts, because a ping gets its chance first.

### A controller whose only large message is `status`

`TestLargePacketsAreDropped` failed once: the balancer moved the busy range off the controller's node just as the fault began. S3 requests succeeded for the whole 3 minutes, but each `status` hung,
because no node got a large message from the controller, and so none saw a stall. Making the test wait for the balancer would have hidden that.

A command cannot trigger the probes, since it does not know why it gets no answer. So every storage node and gateway probes one metadata node each 10 s, in turn: 6.5 KB/s per node at any cluster size.
One stalled client is enough for a partial isolation. `TestLargePacketsOfAnIdleControllerAreDropped` has the case.

## A stale volume record

A gateway's cached record named two hosts without power and one that had dropped its member. A read waited 5 s for the silent ones before it looked the record up, and a client with a timeout of 3 s
canceled it first, so the record was never refreshed: 8 of 8 reads failed. An expiry time would cost a lookup per volume and period, and still leave a window.
Now the background lookup, which used to follow a degraded read that had *succeeded*, starts while the read waits for a stalled node or after any member has failed.
If it finds other members, the read starts again. The same 8 reads took under 0.1 s each.

## Who should not lead

The store, its peers and the controller each had their own expression of slow, isolated, stalled and full, and there were two functions that yielded. Now each fills a `slownode.StoreCondition`,
whose methods are the rules, and `yieldLeadership` is the only unrequested transfer. No decision changed. The flags on the wire stay, because the previous release reads them.
Stopping is no penalty: it forbids leadership, and a penalty is only a preference. Damage belongs to a replica, not to its store.

## Three slow nodes at once

7 metadata and 9 storage nodes on 4 cores of a saturated host, and 64 agents with 4 KiB parts on four healthy gateways. The disk's file system was frozen for 300 ms at a time, a proxy delayed all that
one node sent by 150 ms, and a packet filter dropped 3% of it. One run each; the figures cover 8 s before the faults, and 8 s from 10 s after them.

| Disk | Network | Pause | Parts/s before, during | p99 of listing / restore / catalog lag, ms | All named after |
|---|---|---|---|---|---|
| Storage | Metadata | Storage | 5,625, 5,367 | 17 / 18 / 211 | 3.5 s |
| Metadata | Storage | Metadata | 5,385, 6,876 | 16 / 17 / 42 | 3.5 s |
| Metadata | Metadata | Metadata | 6,051, 6,764 | **115** / 14 / 166 | 2.5 s |

The cores are the limit here, so a paused node frees CPU time, and the rates flatter. With three slow nodes of seven, 29% of the ranges have no majority without one, against 2% with 15; that probably is the listing's miss.
Replacing a slow replica of such a range is still not built. `TestThreeGrayFailures` has similar faults in the long run of the fault suite, and checks the history and `status`, but no rate.

### The recipe for 75 machines

1. Start 15 metadata and 60 storage nodes on machines of 4 cores, and `rangestore bench --agents 200 --part-size 4KiB --duration 3m --json` on each of 15 others. Leave the gateways of the victims out of `--endpoints`.
2. After 60 s, within one second: cap one node's disk at 30 operations per second (`io.max` of its cgroup), run `tc qdisc add dev eth0 root netem delay 150ms loss 3%` on a second, and send SIGSTOP to a third.
3. Poll `rangestore status --json` each second, and note when `nodes_slow` or `nodes_dead` names each.
4. After 10 s, start a further `bench --agents 150 --duration 15s` for the gates. Compare the sum of `parts_by_second` over those seconds with the 15 s before the faults.
5. End the faults after 30 s, wait for `status` to be free of them, and repeat for the three assignments above. In the last, `range list` shows whether a range has replicas on all three victims.
6. Once, replace the delay by `nft add rule ip filter output meta length '>' 1500 drop` on a machine with an MTU of 9,000.
