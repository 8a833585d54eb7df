# A process that was suddenly starved avoided a healthy storage node

**Found by** one failure of `TestStarvationCausesNoFailoverOrRepair`, in four whole runs of the tests.

**Symptom.** About 3 s after the starvation had begun, a metadata node logged `avoiding a storage node` with `no progress within the timeout`. No election or repair followed.

**Probable cause,** from reading. The monitor of `volume` counts its own ticks, and a goroutine that a timer wakes runs next, while a response waits in the run queue.
It learns of a scheduling delay only from an answered probe. So a call that is in flight when the starvation begins can time out before the first answer. That code has not changed since the release of cluster version 5.

**Open.** No fix was tried. The candidate is to count the monitor's ticks in the responsive time of `starvation.Meter`. That slows the detection of real stalls on a busy gateway, so it needs the fault suite and a measurement.

**Test.** The same one, which shows it only now and then. It is unchanged.
