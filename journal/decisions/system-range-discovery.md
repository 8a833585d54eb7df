# Finding the system range

## Problem

With the system range moved off two of three `join` nodes, killing the controller stopped all S3 service, although 4 of its 5 replicas were alive.

A client's cached descriptor was refreshed only by a redirect. A leader that keeps answering sends none, so every node still had the replicas
from the time of the last leader change. When the leader died, the other cached replicas and the `join` nodes answered from their own stale
caches. Every node lost its heartbeats, the system range's own replicas too. Any request that is retried at a follower during
the move hides the fault: 1 of 3 runs passed on the old build, and so did a test whose single storage node made volume requests fail.

## Options

| Option | Verdict |
|---|---|
| Put the descriptor in every response | Bytes on the request path, and no help after a restart. |
| Keep the system range on the `join` nodes | They are decommissioned and die like others. |
| Periodic gossip between all nodes | Idle connections that grow with the cluster. |
| Contacts in heartbeat responses, a file, and exchanges only while something is missing | Chosen. An idle cluster sends a 4-byte digest per heartbeat. |

A stateless gateway has no internal listener, so the controller posts signed contacts to its admin listener. Sending the admin token there
was rejected: another process may have the port by then.

## Related faults in the client

- Five attempts to paused replicas used up the limit of attempts in flight, and a paused handler never times out. One of them is now canceled when
  there is another address to try.
- A cached generation above the current one, as after a restore of all metadata disks, masked every later hint. The controller's answer now
  replaces the route whatever its generation is.
