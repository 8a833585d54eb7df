# A boot with half of the witnesses missed the mark on its former host

**Found by** the model check of the restart evidence.

**Symptom.** With an even number of witnesses, a store moved to another host and was confirmed with exactly half. Its old image then started on the first host,
which still had its mark. The skipped half and one restored witness confirmed it, and acknowledged writes were lost.

**Cause.** A boot voted once the absent witnesses were too few to prove an image without a mark. An image with a mark needs one fewer.

**Fix.** Half suffices only for a store that has stayed on its host since a registered boot; `BootRecord.may_have_foreign_mark` is set until then. Any other boot needs a majority,
in which destroyed witnesses count. The mark of a boot with that flag also needs as many confirmations as a clean shutdown, since the original of a copy may have voted with half.

| Alternative | Verdict |
|---|---|
| Require 4 of 4 restarted witnesses with a mark too | Stops the automatic resumption after a restart of all processes with one dead machine. |
| Tell a reboot from a move by the machine ID | Cloned machines and containers share it, and cloning is how a node moves. |

**Tests.** `TestModelCheckProvesNoOutdatedImage` now confirms boots on two hosts with even counts, and fails without the fix; 100,000 schedules for each count pass.
Only the scripts `TestSkippedHalfOfTheWitnessesProvesNoImageOnItsFormerHost` and `TestMarkOfAnUnregisteredBootProvesNoImage` fail without the flag.
`TestAbsentWitnessesAreExcusedByAMarkOrExplicitly` and `TestRemediesForAbsentWitnesses` expected a vote with 2 of 4 after a power loss, and now expect it only once a third is named as destroyed.
The second showed that `confirm-disk` could exit with 0 between a boot's check and its registration: `TestSkippedWitnessesAreAwaitedBetweenTheCheckAndTheRegistration`.

**Cost.** After a reboot with exactly half of the storage nodes running, one more must start or be named as destroyed. A boot without a mark syncs its record once more. Older releases ignore the field.
