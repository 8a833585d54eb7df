# A progressing decommission was reported as blocked

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** With one critical disk among five, `status` showed `node_removal_blocked` while a range moved to a node with space.
- **Cause.** The [space check](decommission-without-metadata-space.md) skipped every store with a replica, including the move's target.
- **Fix.** The check skips ranges during a membership change.
- **Test.** `TestMoveInProgressDoesNotLackSpace`.
- **Cost.** A range that fits nowhere is reported only after its current change.
