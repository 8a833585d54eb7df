# Interrupted uploads filled the disks in spite of a quota

**Found by** an independent tester.

**Symptom.** Interrupted uploads take space beyond a quota. A bucket at its quota can fill the storage disks with uploads that end before their last byte, so that other tenants get `507`. The space returns after 12 to 24 hours.

**Cause.** The quota is checked only at the commit. The chunks of a failed body are neither counted nor recorded as garbage, and wait for `commit-floor`.

**Open.** No fix has been tried. Shown by `TestKnownIssueInterruptedUploadAtTheQuotaKeepsItsChunks`.
