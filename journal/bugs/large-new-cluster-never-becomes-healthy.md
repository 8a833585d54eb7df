# A new cluster of 975 nodes never became healthy

**Found by** the measurement of the main job, with 16 storage nodes on each of 60 machines, all started before `init`.

**Symptom.** After 7 minutes `status` still reported `witness_set_outdated`. Heartbeats failed with "runs N handlers of class system, which is its limit", nodes counted as dead, and the idle cluster had opened 25,000 volumes.
74021cf7 was healthy after under a minute in one start, and not after 130 s in another.

**Cause.** Until the first witness set exists, each registration of a storage node needs a lease round with all storage nodes. They waited for the same slot as the lease's renewal and the commit of that first set, in the order of their arrival.
A dump showed 2,710 heartbeats in that queue, and both of the others among them. Nodes repeat a heartbeat that times out, so the queue grew while about 5 registrations a second left it.

**Fix.** Registrations queue at a slot of their own, so at most one waits for a round. Once the set exists, those in the queue register without a round, as any later one does.
The order of rounds and commits that can occur is unchanged, so the model needed no change.

**Result.** Three starts were healthy after 87, 39 and 54 s. The witness set now exists early, and so changes about 20 times while the nodes join. In two of those starts the controller's term ended once, which was not traced.

**Wrong guess.** I first took it for a regression of the new probes after a rack's loss.

**Test.** `TestQueuedRegistrationsDoNotDelayTheFirstWitnessSet`.
