# A drained rack blocked a volume's fourth copy

`TestOperatorHistories -long -seed 719533952` stayed degraded for 3 minutes with no repair running. The cluster had shrunk to 7 storage nodes, so large chunks were stored as 3 copies. One rack was drained, and an eighth node joined.

A volume with large copies gets its fourth copy only after they are re-encoded, or after the re-encoding has backed off to a minute. The active nodes, 4 in one rack and 1 in another, could not hold a code.
So no re-encoding started, none failed, and the delay never grew. A node stays drained until an operator activates it.

Our first simulation drained 3 of 8 nodes without racks, and showed nothing: the code narrows, and the re-encoding runs. With racks of 4, 3 and 1 nodes it failed.

Now a copy does not wait if a node is drained and no re-encoding can start. It still waits during an outage and on full disks, which was the purpose of that wait.
