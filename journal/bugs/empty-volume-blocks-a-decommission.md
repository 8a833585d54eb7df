# An empty volume blocked a decommission after a restart

**Found by** an independent tester.

**Symptom.** A decommission that began right after storage nodes had restarted was accepted, and then waited for an empty volume that was wider than the remaining cluster.

**Cause.** A scan that did not prove the volume empty counted as proof of the opposite, even if a member had only missed it. The controller then forgot that the volume was empty until its next inspection, within a day.

**Fix.** Only a reference, or a member that has answered with shards, ends the emptiness. Otherwise the scan is repeated. Retirement needs the same proof as before.

**Cost.** A member that never answers repeats the scan, at the usual growing intervals.

**Test.** `TestEmptyVolumeIsRetiredAfterAMemberHasMissedAScan`. The tester's case depends on timing, so its cause is inferred from the simulator.
