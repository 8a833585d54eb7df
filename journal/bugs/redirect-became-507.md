# A redirect became 507

- **Found by** a review of the fixes for full metadata disks. Reproduced in a unit test only, because the race lasts microseconds.
- **Symptom.** A leader with a full disk that stepped down during `checkSpace` answered 507, also for a retry whose token had an outcome.
- **Cause.** Every error of the token's read counted as a full disk.
- **Fix.** Such an error is returned unchanged, so the gateway retries at the next leader. It has no cost.
- **Test.** `TestFullDiskRedirectsAfterALossOfLeadership`.
