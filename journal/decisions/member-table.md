# A restarted node with many members never rejoined

## Problem

At 160 TB a night and 60 nodes, each node gains about 560 members a night. `TestStorageNodesWithManyMembersRejoin` gives four nodes 25,000 empty
members each, on 36 directories. On the previous release, the cluster was still degraded 3 minutes after one node had restarted, and the log
repeated `volume repair failed ... context canceled`.

After a restart the planner compares every member of the node, 1,152 at once. Each comparison asked `ListDisks` whether its disk works.
That sorted and locked every member of every disk, under the mutex that heartbeats also need. The node missed its heartbeats, its tasks were
canceled, and all began again. The work was quadratic in the members.

## Options

| Option | Result |
|---|---|
| Look the disk up by ID in the comparison | Ends the livelock, but each heartbeat, metrics scrape and reclaimer tick still visits all members, and the next caller of `ListDisks` brings it back |
| Cache the summary for a second | Still linear, and a heartbeat could report a sealed member as open, or miss damage |
| Update counters at each of the 14 assignments to the five fields involved | Constant time, but one forgotten assignment hides damage from the controller |
| Publish a member's state whenever its mutex is released | Constant time, and no assignment can be forgotten. **Chosen** |

`stateMutex.Unlock` compares three values with those published last, and takes the table's lock only after a change, which is once per batch.
Every test of the package ends by comparing the summary with a full count. The reclaimer and `DescribeStorage` read their own subsets of the table.
The lookup by ID then had nothing left to gain, and was not made.

## Result

`BenchmarkGetSummary`: 0.2 to 0.3 µs per disk with 100 or with 2,500 members. The test above, in one run on a busy machine, was healthy 10 s after
the restart of one node, 17 s after that of all storage nodes, and 11 s after that of all nodes. Its members are empty, so this omits disk time.

The test runs on a tmpfs, because its syncs delayed the other tests on a shared disk. The previous release fails it there too.
