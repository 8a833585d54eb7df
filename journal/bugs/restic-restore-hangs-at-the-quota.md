# `restic restore` hung at the quota

**Found by** an independent tester.

**Symptom.** `restic restore` hangs at the quota. Reads work, but restic first writes a lock file, and keeps retrying that.

**Cause.** At the quota, the only new objects that are admitted are small ones with `If-Match`.

**Open.** No fix has been tried. Shown by `TestKnownIssueQuotaRefusesTheLockFileOfARestore`.
