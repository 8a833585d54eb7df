# Failure domains as part of health

## Problem

Placement preferred the domain with the fewest members, but only among the nodes that were live when a volume opened, and nothing
looked at a volume again. With 5 racks started 2 s apart, or 1 of 3 racks away during writes, 4 of 7 shards shared a rack while
`status` said healthy. Draining 2 of 4 nodes gave 2 copies, because draining and unreachable nodes were filtered by one predicate.

## When a volume is misplaced

| Option | Result |
|---|---|
| Any move that evens out the domains | The first node of a second rack would take a member of every volume until it is full, and no volume would survive more. |
| Exposed, and a placement that is not exposed exists (chosen) | One sum over the domains decides it. Each move lowers the excess by one, so spreading ends after the fewest moves. |

Exposure without a remedy is a warning that leaves `healthy` true, or a cluster of two racks could never finish a rolling restart.
An offline node counts as a target until the repair delay ends, so a restart does not make an exposed volume look healthy.

## Writes while a rack takes no members

| Option | Space at 4+3 on 3 racks | Exposure |
|---|---|---|
| 4+3 on two racks, spread later | 1.75 | Until the rack returns and the moves end; for good if it is full |
| Copies | 4 | None |
| Fewer data shards, same parity: 3+3 (chosen) | 2 | None |

The same rule serves a stored code that does not fit (8+4 on 8 nodes becomes 3+4, where it was 3 copies) or is too weak (6+1 becomes 6+2).
Such chunks are not coded again when the rack returns. The parity check is in the controller and not in apply, so old log entries apply as before.

Draining and decommissioning are ranks in one greedy choice, not filters. An open volume is closed only if the same ranking finds a better
node for a member, so a volume that has just opened is never closed. The same ranking lets repair use a decommissioning node, which ended
the blockage of repair by a stalled decommission.

## What failed

- The rule "for every node, a volume without it" left out nodes that a small rack needed, and so opened exposed volumes with all nodes live.
- After a controller failover, an offline node was its own domain, because only reports set the domain. The registration now does.
- I first limited narrowing by domain to clusters with 3 racks. The operator history suite (seed 8) drained one of two racks: a 2+3 volume
  opened on the other, was misplaced, and stayed open. The simulator had missed it because it drained only single nodes.

## Cost

A planner tick at 1,000 nodes of 12 disks and a million volumes went from 7.5 ms to 10-14 ms per 100 ms, on a loaded machine.
