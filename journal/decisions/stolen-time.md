# Nodes whose hypervisor withholds their processors

**Built as "Exclude a node whose hypervisor withholds its processors", and removed again.**

## Problem

In the main job on 60 + 15 virtual machines, two to four metadata machines lost 25 to 50% of their processor time to their hosts. Their processes were not saturated. Means over 12 s of one load, in ms:

| Leader | Log sync | Heartbeat round trip | Command | Confirmation of a read |
|---|---|---|---|---|
| The four fastest machines | 0.7 to 1.5 | 10 to 11 | 24 to 49 | 5 to 6 |
| The four slowest | 6 to 20 | 23 to 28 | 79 to 128 | 21 to 27 |

The gates are the worst driver's p99, so one such leader decides them. No latency reached the 50 ms from which [the detector](slow-nodes.md) excludes a node, and that entry had listed this case as a miss.

## Options

| Signal | Verdict |
|---|---|
| Lower limits for syncs and round trips | A sync of 6 to 20 ms is normal on a hard disk, and follows the node's own load. |
| The scheduling delay, which every heartbeat already has | Too noisy: in one load a machine with 1.5 ms syncs reported 14 ms, and one with 5 ms syncs 3 ms. Compactions raise it, and on one host it would exclude test nodes at random. |
| **The kernel's steal time** | Chosen. The same two machines had the highest share in every load for five minutes. Nodes on one host report the same share, so none of them is an outlier. |

## What failed

The first version averaged over 3 s, and excluded any minority. Within 26 s it excluded 6 of 15 metadata nodes, among them the controller's, and released two of those within 45 s.
The metadata nodes then sent up to 170 exemption requests a second each. By the code, a range with three excluded replicas needs one of them for every commit, and changes its exemption whenever another is the faster.
So the average now spans 6 s, and only the worst quarter of a role is excluded. Of 15 nodes that is 3, which 2% of the ranges have together.

## Result

First loads of new clusters on the same machines, with the first version. One run each; loads of one build differed by as much as the first two rows do.

| Excluded | Command, mean ms | Listing, mean ms | Worst driver's gates, ms |
|---|---|---|---|
| Nobody | 58 | 43 | 389 / 210 / 976 |
| Nobody, and fewer commits per part | 36 | 30 | 966 / 843 / 1,999 |
| Metadata nodes | 40 | 24 | 184 / 159 / 617 |

In six loads without exclusions, the three leaders with the most stolen time had 12 to 20% of the commands. They took 67 to 102 ms for one, and the others 23 to 51. So moving their ranges can cut the mean of all commands by
4 to 12 ms, and that of a read's confirmation by 1 to 2 ms. Loads of one build differed by more.

## Why it was removed

- **No load held the gates with it.** The median driver had 116 to 165 ms for listings with it, and 111 to 233 without. One load with it still had a stall of 1.1 s.
- **It does not settle.** The two worst machines stay the same, but the third changes every 20 to 30 s. With the final version, loads of 60 and 100 s had 28 and 43 leader changes, most of them just after an exclusion began or ended. The aim is 2 a minute.
- `status` warned of about 17 of 75 nodes all the time.

A lasting exclusion of only the machines above 35% might keep the gain without the moves. It was not tried.
