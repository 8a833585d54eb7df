# Offboarding waited for uploads that were open at a recovery

**Found by** an independent check of the operator's tools.

**Symptom.** Lifecycle rules never aborted uploads from before a `recover`, so the manual's offboarding steps did not end.

**Cause.** Any such upload may have had an acknowledged completion that the archive lacks, and then its parts are the only copy of a locked image. The manual named only those whose completion was lost.

**Fix.** The rule stays. The manual now names all of them, and offboarding has a step that aborts them. The code is unchanged, so there is no new test.
