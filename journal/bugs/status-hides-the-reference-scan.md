# `status` hid the reference scan behind any absent node

**Found.** A run on many machines had 80% of its volumes degraded after a power loss, with no repair running, and the advice to start nodes that ran. An independent tester found why.

**Cause.** The status had room for one cause, and the scan came last, after any offline node and only while no repair ran. The remedy was a fixed text. A drain that waited for the scan likewise blamed the first absent node, whichever volumes that held.

**Fix.** The planner counts the degraded volumes that wait for a scan, and reports that number and the scan's progress apart from the blocking cause. The remedy names dead nodes only if there are any. A drain names an absent node only if it has a member of a volume that the drain waits for, and names a slow scan beside it.

**Rejected.** Appending the scan to the blocking cause would report every decommission as blocked while any scan runs.

**Cost.** None.

**Test.** `TestStatusNamesTheScanBesideAnAbsentNode`, `TestRemedyOfDegradedVolumesFollowsTheCause`, `TestRemovalBlamesNoUnrelatedNodeForTheScan`.
