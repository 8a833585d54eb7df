# A delegated upload could not be aborted on full disks

**Found by** an independent check of upload delegation.

**Symptom.** With full storage disks and a member down, an abort got `503`. The upload also kept reference scans waiting.

**Cause.** The abort waited for a recall, which writes again every chunk that a member may lack.

**Fix.** The request for the recall carries the abort. The leader fences the volumes and reads the parts as before, but writes nothing. One command ends the delegation and aborts the upload, so the parts become garbage at once.
Apply refuses the whole command unless the abort will succeed, and the leader then makes an ordinary recall. The model check has this step, and finds the loss of a copy if a rejected abort keeps the parts.

**Rejected.** Ending the delegation without a fence: its holder could acknowledge a part after the abort. Keeping the old address in every recall: a part that was never acknowledged could be completed with one copy.

**Cost.** One field of a command, from cluster version 6.

**Tests.** `TestAbortOfADelegatedUploadNeedsNoSpace`, `TestRecallWithoutARewriteEndsTheDelegationOnlyWithItsUpload`.

**Open.** Until the abort, the upload's other requests and the reference scans still wait for space. Shown by `TestKnownIssueRecallOfADelegatedUploadNeedsSpace`.
