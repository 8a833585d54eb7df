# A drain restarted the controller without end

**Found by** `test/damage` on an overloaded machine, in 3 of 89 clusters.

**Symptom.** After a metadata node's restart, a drain moved the leaderships to it and back about once a second, for minutes.

**Cause.** A restart of over 2.5 s excludes the node as unresponsive, and its new boot receives that exclusion with its first heartbeat.
If the controller changes then, the nodes keep the old list for 3 s, but the new controller does not adopt the exclusion of an earlier boot.
So it drained the system range to a store that considered itself slow and returned it, and no term lasted the 3 s.

**Fix.** `canLead` refuses a target that reports an exclusion of its own.

**Cost.** Such a drain waits for the new list, about 4 s.

**Test.** `TestDrainWaitsWhileTheTargetReportsItsOwnExclusion`.
