# Scheduling repairs in an old cluster

With members of 64 GiB a rebuild takes 20 minutes or more beside clients, where the scheduler had been built and tested for seconds. Each item has a test in `volumeplanner/dispatch_test.go`, in simulated time.

| Problem | Change | Rejected |
|---|---|---|
| A node's task slots were full of long rebuilds, so a volume that lost another member waited for one to end | A task counts only against its own priority and lower ones. The worker orders them by `spare_count`. The urgent task starts within the next tick. | Canceling a less urgent task for each urgent one: the planner would have to choose victims by disk, which the worker does anyway |
| A volume became urgent while its own task waited at a low priority | The task is canceled and repeated on the same disk and slot, from 1 spare member down | Doing so at every change: each rolling restart would cancel every move |
| Found in a review of the first two changes: the record write after a scan comes before a repair, and had the priority of a move. It could hold an urgent volume for as long as its node was saturated. | An action has the priority of the most urgent repair that follows it | |
| Targets were chosen within a node by free space alone, so some disks had many tasks and others none | The running rebuilds of a disk are its load. 144 tasks are then 4 on each of 36 disks. | |
| After a restart of 1,000 nodes, the limits of the nodes allowed 1.15 million goroutines | At most 8,192 tasks of a priority and above. At 48 MiB/s each that is 400 GB/s. | |
| A restarted disk reports only the members that it has loaded, so it looked empty and attracted moves | A disk takes part from 1.5 s after its first inspection, which loads them all | File system usage as the fill: disks that share a file system, as in `dev`, would all look alike |
| A round of moves began only after the last one had ended, so one slow disk stopped the filling of a node | Rounds add to the running moves, up to 8 per disk. In the simulation the new disks are never idle. At 48 MiB/s a disk of 24 TB reaches 85% in 4.7 days, by arithmetic. | |
| Every replaced member had its volume swept again, a query for each chunk | The scan that releases the former member has a digest of the referenced chunks. If every member equals it, there is no orphan, and the planner marks the volume as swept. | Comparing the members with each other after the swap: a deletion in flight can still miss the new one. A failover between the swap and the scan still costs a sweep. |

## Restarting a failure domain

`safe-to-stop` needs all other members, and in a large cluster all nodes share volumes, so restarts were serial. `/health/domain-safe-to-stop` runs the same checks for the set of nodes in a domain.
It is a path and not a query parameter, because the previous release would ignore the parameter and answer for one node. A volume that loses several members must keep a spare one. At none, the planner
would begin to rebuild at once, and one failed disk would make data unreadable; so 4+3 on three racks still restarts node by node.

## The lease round

The witness set had already cut the round from all nodes to at most 31. Each still got the set and sent it back: 1,652 and 1,942 bytes, with 36 disks, addresses of 29 characters and one interval of dates. It is now 37 and 320. The request now has the set's version,
by which sets are ordered anyway, so a hash would add nothing. A witness that lacks that version answers with no grant, and is asked again with the set. The controller remembers nothing about who has
it, which an old disk image would falsify.
