# An empty volume can block a decommission after a restart

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** A decommission that begins right after storage nodes have restarted is accepted, and then waits for an empty volume that is wider than the remaining cluster.

**Cause.** A reference scan that a restarting member has missed makes the controller forget that the volume is empty, until it next inspects one of its disks, within a day. That was shown in the simulator only.

**Test.** `TestKnownIssueEmptyVolumeBlocksADecommissionAfterARestart`.

The tester's case depends on timing, and did not repeat when the test was written. So its cause may differ from that of the test.
