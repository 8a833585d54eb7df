# The drain of an unopened disk ends when it opens

**Found by** an independent check of the core, on real processes. The previous release has it too.

**Symptom.** A node starts while one disk returns EIO, and `disk drain` of that directory succeeds. Once the errors end, the disk joins as `active` and gets new members. Its removal is then an unplanned disk loss.

**Cause.** The drain is stored under the random `placeholderID` of the unopened directory. The opened disk reports its own ID, which `DrainingDiskIds` lacks.

**Fix left to try.** There was no time for an attempt. The drain must also be stored for the ID that the directory last held, which the registration no longer has.
Draining every unreported disk of the node would include other unopened directories, and draining by path would include an empty replacement disk.

**Test.** `TestKnownIssueDrainOfAnUnopenedDiskEndsWhenItOpens`.

**Closed later** by the rule in [permanent-node-ids.md](../decisions/permanent-node-ids.md), whose tests replace those named here.
