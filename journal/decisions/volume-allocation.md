# Volume allocation and planner cost

## Problem

Four demands pull against each other. A disk should have few open members, because each has its own group commit. Every disk
should take a fair share of writes. A gateway should talk to a bounded set of nodes, its own first. And it must hold, for every
node, a volume without that node.

## Options

| Option | Open members per disk | Why not |
|---|---|---|
| Private volumes per gateway | Copies x the volumes that cover every node: 12 at 4 nodes | Small batches |
| One pool, all of it for every gateway | 3 | All-to-all connections at 1,000 nodes |
| **One pool; each volume has a home node** | 3 at 4 nodes, 11 at 8 nodes with 4+3, about 8 at 1,000 | Chosen |

The first two rows are arithmetic; they were not built. A gateway takes the volumes whose slot 0 is on its node, then walks a
hash ring of the pool from its own name until no node is in all of its volumes. The answer depends only on the pool, so the
planner keeps nothing per gateway and a new controller gives nearly the same answer.

Share of writes per disk at one instant, with equally busy gateways (1 is the mean; from
`TestGatewaySetsAreLocalBoundedStableAndFair -v`):

| Nodes x disks | Replicated | Coded |
|---|---|---|
| 4 x 1 | 1.00 | |
| 8 x 1 | 0.85 to 1.15 | 1.00 |
| 60 x 12 | 0.60 to 1.50 | 0.57 to 1.71 |
| 1,000 x 1 | 0.67 to 1.21 | 0.86 to 1.19 |

Volumes are replaced as they fill, and moves correct what remains.

Wrong guess: topping every gateway up to 3 local volumes would spread writes better. At 60 nodes of 12 disks it gave coded
shares of 0.43 to 3.43, because all gateways topped up with the oldest volumes. Topping up only gateways with fewer than two
home volumes halved the maximum.

## Small chunks at 4+3

With 3 copies for small chunks, the loss of 3 disks in a 4+3 cluster would lose some of them, so replicated volumes get parity + 1
copies there. The count follows registered nodes, not live ones. Nodes register one by one when a cluster starts, so its first
volumes open with 3 slots; sealing adds the fourth, and repair fills it. Otherwise those volumes, even empty ones, would be lost
with 3 disks and the cluster would never be healthy again.

## Sealing early

A member holds up to 8 GiB, and only sealed members move. In a young cluster all data would be in 3 open members per disk, and a
fifth node could get no closer than 17% to the mean. Sealing at a tenth of the disk's stored bytes makes the number of volumes
grow with the logarithm of the data until members reach 8 GiB. The volume leaves the pool 3 s before the seal, so that gateways,
which refresh every second, see no refused write and leave no partial one.

## Cost

`BenchmarkLargeCluster`: 1,000 nodes, 12,000 disks, a million 4+3 volumes, on a busy AMD EPYC virtual machine.

| Work | Cost |
|---|---|
| Merging the records at the start of a term | 3.8 s |
| Heap | 283 MiB |
| One tick (10 a second), with 8,572 open volumes | 7 to 14 ms |
| One request for open volumes | 9 µs |

The first version loaded the records and then looked at the nodes, which evaluated each volume once per member: 9.7 s, of which 7
were under one hold of the mutex. Observing the nodes first fixed that. Gateways keep their volumes during the load, but get no
new ones.

Comparing every member after each controller failover would cost millions of tasks. The worker therefore remembers, in memory, the
boot in which its disk was compared; a restart erases exactly the fact that it invalidates.
