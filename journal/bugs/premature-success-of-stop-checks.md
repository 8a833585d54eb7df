# A canceled decommission succeeded, and `safe-to-stop` passed after another stop

**Found by** an independent check of the operator's tools.

## `node decommission`

**Symptom.** After `node activate` in another terminal, the waiting command exited with 0, with 24 MB on the node.

**Cause.** Every state but `decommissioning` counted as finished. `node drain` had the same fault.

**Fix.** The commands fail unless the node has the requested state. **Test.** `TestReplacedNodeStateIsNoSuccess`.

## `/health/safe-to-stop`

**Symptom.** The probe passed for up to 2.7 s after another node had exited.

**Cause.** That node counted as live until its heartbeats timed out, and a stopping node told nobody.

**Fix.** The probe waits until each other node of the role has sent a heartbeat since it began, or has timed out. A heartbeat says that its node is stopping, which fails the
probes of the others. The flag alone was rejected, because a crash sends none. **Test.** `TestNodeIsNotSafeToStopOnceAnotherBeginsToStop`.

**Cost.** A passing probe takes up to 0.5 s, and one beside a node that has just failed up to 3 s.
