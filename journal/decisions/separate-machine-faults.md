# Faults on separate machines

## Problem

The fault suite runs on one machine. `SIGKILL` keeps the page cache, so it cannot detect a missing `fsync`; its partitions are
proxies, so TCP never retransmits; and its clock offsets are a flag of the product itself.

## Method

Each node had its own virtual machine with 2 cores, and `promisecheck` ran all six workloads from another. Round trips took 3 ms.
A power loss kills the processes without closing their connections, and discards all unsynced writes. Partitions drop packets.
Clocks were set with `date -s`. Settings: `--reclaim-delay 0s --commit-floor 60s --repair-delay 20s --range-max-size 4MiB
--lifecycle-day 2s`, so that ranges split and volumes are repaired, reclaimed and swept during the faults.

## Runs

Every run is listed. None found a violation.

| Commit | Metadata + storage nodes | Seconds | Faults | Operations | Longest manifest write gap |
|---|---|---|---|---|---|
| 286ebcf | 5 (5 replicas) + 8 (4+3) | 205 | Power loss of 2 + 3 nodes, 3 times; of all nodes, 6 times, once 2 s after a restart | 491,567 | 4.9 s, with all nodes down for 3 s |
| 286ebcf | 3 + 4 | 205 | 9 partitions of 8 s: each metadata node, both ways and one way; one link; three sides; a storage node one way. Power loss of one node, and twice of all. | 507,782 | **8.9 s**, see below |
| 286ebcf | 3 + 4 | 205 | One, most and all clocks 100 years ahead; power loss of all nodes meanwhile | 600,654 | 4.3 s, with all nodes down for 3 s |
| dd03807 | 3 + 4 | 125 | One, most and all clocks 10 years ahead, then 10 years back; power loss of all nodes meanwhile | 363,465 | 3.1 s, with all nodes down for 2 s |
| dd03807 | 3 + 4 | 125 | 7 one-way partitions of 8 s: each metadata node, in each direction | 359,498 | 0.92 s |
| df5c589 | 3 + 4 | 100 | 6 partitions of 8 s, 6 s apart, 5 of them one way | 269,745 | 0.78 s |
| df5c589 | 3 + 4 | 70 | Power loss of one node, and 3 times of all; all clocks 10 years ahead, then back | 172,113 | 3.5 s, with all nodes down for 2 s |
| ef7ba41 | 3 + 4 | 180 | Power loss of 1 + 1 nodes, twice, and 3 times of all; 3 one-way partitions of 8 s, one for each metadata node; two, then all clocks 10 years ahead, then 10 years back | 488,658 | 4.0 s, with all nodes down for 2 s |

## Findings

- **One write gap of 8.9 s.** A metadata node could not receive, 6 s after another had returned from a partition. The controller
  failed over in 0.7 s, but the manifest's range accepted no write until the partition ended. The two remaining nodes then lost each
  other's heartbeats twice, and used two to three times the memory of the other metadata nodes. That fits the storm of snapshot offers
  that 623607b removed, but the logs do not prove it. The same sequence did not stall in the 13 partitions after that commit.
- **False reports of damage.** A clock jump makes a scrub pass due. The scrubber read shards that had just been deleted and
  deallocated, and logged `Shards fail verification` 324 times. A damage mark is compared with the index before it is stored, so no
  shard was marked, but an operator would have suspected the disks. 4bb1d56 fixed the message.
- **A deposed controller restarts its term 4 times a second** until its range notices the lost quorum, for about 2 s. This only costs log lines.

## Mistakes

- The first clock run multiplied 10 years by 10. A century back is before 1970, which the kernel refuses, so that run tested only
  100 years ahead. The run at dd03807 has the intended offsets.
- One more attempt sent no request: the script restarted the nodes before the killed processes had released their ports.

## Commit 17ee880: rotation and recovery

One run on one cluster: 7 metadata nodes (5 replicas) and 8 storage nodes (4+3), with `--reclaim-delay 2s --range-max-size 2MiB`. `rangestore bench` added
400 to 1,600 parts/s of 1 KiB, and the median node used 75% of its CPU. A scratch program ran the workloads and the checker of the recovery tests.
Its first bucket was written during the first row, and its 86,759 versions were checked by ID, with their locks, after both recoveries.
**No checker found a violation**: 505,357 operations of `promisecheck` in the first row, and 1,242,505 of the scratch program in all. No node logged an error.

| Faults | Result |
|---|---|
| 9 partitions of 6 to 8 s, 6 of them one way; the controller moved 5 times. Pauses of 3 metadata, then 3 storage nodes. Power loss of the controller and a storage node, and twice of all. Clocks 10 years off in both directions, on some and on all nodes; one restart with all ahead, then `clock confirm`. `secret rotate`. | No loss. The longest manifest gap, 6.4 s, was while 3 metadata nodes were cut off for 6 s. The rotation took 4.8 s. |
| Power loss of all; every metadata disk and one storage disk erased; `recover` with only the new secret | 135 ranges (95 MiB) in 12.3 s. The checked buckets lost 613 mutations, all from the last 1.5 s and after the reported times, which were 1.3 to 7.3 s before the failure. |
| Power loss and erasure of 3 metadata nodes; `recover` | 78 of about 230 ranges in 21.6 s, all from surviving replicas. 2 mutations were lost, both from the second of the failure. |

### Findings

- **`recover` reported ranges complete until 2037, although writes were lost.** The local rehearsal found it, because `clock confirm` had stepped the cluster time back
  before the disaster. dbd21f3 orders the times by uptime. Two cases remained, which 079e446 fixes:
  - A missing blob needed no `--accept-loss` if the step lay between the last restorable state and the next tail. The difference of their times now counts in both
    directions. A step that equals the length of the gap within 10 s still hides it.
  - The uptime also steps back, when the system range is rolled back. A state then inherited a time of the abandoned history. Its own time now has precedence.
- One rebuilt range was reported complete until 2.4 s after the failure. Probably its surviving leader took the restarted empty nodes for its quorum. We did not trace it.
- `bench` permits no loss, so it reported 31 wrong answers in the run across the first recovery. It does not record the age of those writes.
- Wrong guess: 62 reports of a missing version were correct refusals. After the step back, the workload's extensions of a lock shortened it. The scratch program now expects `403` for those.
- A local rehearsal also passed with all clocks 10 years behind during the first recovery, and 10 years ahead during the second.

### The intake queue, on one machine

3,000 clients opened a new connection for each 1 to 3 pipelined PUTs, for 20 s, against a cluster on 2 cores. Every body consisted of valid signed requests, and a fifth of the connections
were half-closed. We compared each ETag and the final listing with the responses. In three runs, one with `-race`, 148,858 of 293,998 requests were refused unread. None of those took effect,
no body was parsed as a request, and no response went to another request. A reader of a second bucket got all 478 answers on new connections, within 1.3 s.
The gateway peaked at 301 MiB without `-race`. HTTPS was not tested. A reading of the new assertions in `applyEntries` and `EncodeState` found no legal history that trips them.

## Not covered

Later runs on separate machines are in [final-promise-check.md](final-promise-check.md).

A power loss here never tears a 4 KiB block, keeps writes made with `O_DIRECT`, and saves all pending creates and renames with any
`fsync`. A missing directory sync, or a missing `fsync` after a direct write, can therefore pass. The tests with crashable in-memory
file systems cover those.
