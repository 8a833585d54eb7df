# An imported quota kept blocking a link after the finalization

**Found by** an independent tester of [the fix for blocked links](links-that-stay-blocked.md).

**Symptom.** The quota of an imported account had blocked a link under the previous release. The link was still blocked after the upgrade and `upgrade finalize`.

**Cause.** The monitor accepted the limits of a secondary with and without the quota at every cluster version, so it never replaced them.

**Fix.** From cluster version 6, only the limits without the quota are current. The index of accounts is loaded again when the cluster version changes.

**Test.** `TestFinalizationRemovesAnImportedQuotaFromASecondary`.
