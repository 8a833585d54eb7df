# `restic restore` hung at the quota

**Found by** an independent tester.

**Symptom.** `restic restore` hangs at the quota. Reads work, but restic first writes a lock file, and keeps retrying that.

**Cause.** At the quota, the only new objects that are admitted are small ones with `If-Match`.

**Fix.** From cluster version 6, an object of up to 4 KiB with the name of a restic lock file uses the quota's allowance, like a manifest with `If-Match`.
`restic forget` needs the lock too, and accepts `--no-lock` only for a dry run, so a customer could not even delete snapshots to get below the quota.

**Rejected.**

- Admitting every small object: a quota would no longer stop a bucket of small objects until 1 GiB later, and their writes would use up the allowance of the manifests.
- Answering `AccessDenied`, which restic does not retry: the restore would fail at once instead of hanging, and programs that expect `QuotaExceeded` would break.

**Cost.** Apply knows one client's naming. Once the allowance is used up, the lock is refused again. `restic prune` also writes an index, which the quota still refuses.

**Test.** `TestLockFileUsesTheAllowanceOfAQuota`.
