# A decommission never finished beside a volume that had lost every disk

**Found by** an independent check of disaster recovery, as a lead.

**Symptom.** All nodes of a volume were destroyed. Their decommissions stayed at `1 volume members remain`, also after they were started with empty directories.

**Cause.** A repair needs a member that answers, so the members never moved.

**Fix.** Such members no longer hold up a removal once every node of the volume has reported working directories without those disks. A silent node still does: it may have the last copy.
The volume stays `data_unavailable`.

**Test.** `TestNodeWithAVolumeWithoutAnyDiskIsRemovedOnceAllItsNodesReportThat`.
