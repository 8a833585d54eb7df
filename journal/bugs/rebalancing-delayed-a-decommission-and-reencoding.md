# Rebalancing delayed a decommission and re-encoding

**Found by** the fault suite on 5 busy cores, where a reference scan took up to 40 s. Both scenarios exceeded their 3 minutes. No data was at risk.

**How it showed**

- `TestUpgradeWithFailuresBeforeFinalization`: a dead node was not decommissioned. Its members had been rebuilt after 10 s, and the first complete scan, of 40 volumes, ended after 105 s.
  Two further scans followed, of 3 and 2 volumes. The nodes had logged rebalancing moves of 3 volumes during the first scan, and of 2 as the second began.
- `TestOperatorHistories`: after growth from 7 to 10 storage nodes, 16 of 20 volumes still waited for their fourth copy, and so for re-encoding. The nodes logged about 100 moves meanwhile.

**Causes**

1. A former member is released only when a scan has verified every current member. The rebalancer moved members of such volumes, and each move cost a further scan, without a bound.
   Before cluster version 5, a move to a node of version 4 also makes the volume untracked, which keeps every unread disk.
2. A volume whose member was replaced during a scan got the backoff of a failed scan. That one second made it miss the next scan, and wait for the one after it. The simulator showed this one.
3. Re-encoding paused while any repair ran, and rebalancing moves counted as repairs. So optional work delayed work for which degraded volumes waited.

CPU starvation also changed the controller several times in both runs, and made the gateway write new copies. The logs do not record re-encoding tasks, so they do not show how much of the second delay was due to cause 3.
On a memory file system the same history became healthy after 29 s without the fix and 33 s with it, so that delay was probably due mostly to the load. A cluster of under 16 nodes re-encodes one volume at a time.

**Fix**

1. The rebalancer skips a volume with a former member on a leaving disk. Before cluster version 5 it pauses while an unread disk is leaving.
2. A scan that a replacement has outdated does not extend the backoff.
3. Re-encoding waits only for the repairs that the rebalancer waits for.

**Cost:** those moves come later. Re-encoding shares the disks with rebalancing.

**Wrong guess:** the new quarantine rules. No range was recovered in either run, and all three causes are older than those rules.

**Rejected:** skipping every volume with a former member. A volume could then move only one member per scan, which slows the growth of a large cluster.

**Tests:** `TestRebalancingDoesNotDelayTheDecommissionOfADeadNode` and `TestRebalancingDoesNotDelayReencodingAndTheFourthCopy`, in the planner's simulator.
