# Audit records omitted bucket settings

**Found by** an independent check of the operator's tools.

**Symptom.** A lifecycle rule that expires everything after a day had the same record as a disabled one. CreateBucket did not show object lock.

**Cause.** The handlers logged only `rule_count`, and nothing.

**Fix.** They log `rules` and `object_lock`. Long rule lists continue in further records. Truncation was rejected, because it would hide a late rule.

**Test.** `TestBucketSettingsAreAudited`.
