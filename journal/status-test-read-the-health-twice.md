# `TestCommands` read the health twice

**Found by** a run of `.ci/run`, while other tests loaded the machine.

**Symptom.** The test waited for a healthy cluster, and its next `status` showed two ranges that were electing a leader.

**Cause.** A leadership can move between two observations, as when the controller balances a new cluster. Why these two moved was not traced, because the kept logs begin later.

**Fix.** The test checks the first output without an election. Any other degradation still fails it.
