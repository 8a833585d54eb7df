# On full storage disks, the retry of a large write got 503

- **Found by** an independent tester, who repeated every kind of request with its token after filling the disks.
- **Symptom.** The retry of a committed PUT or part of 128 KiB or more got `503` until there was space again, so its client could not learn the outcome.
- **Cause.** The [lookup of the token](retry-gets-507-instead-of-its-outcome.md) compares the body with the record. The refused write had consumed some or all of the body, and its digester was dropped with it.
  The first fix put the limit at 1 MiB, and its test sent only empty bodies.
- **Fix.** A failed write leaves its position and its digester in the body, and the comparison continues from there.
- **Rejected.** Comparing only the declared size would acknowledge another body under the same token.
- **Cost.** One allocation for each failed write. Only a retry with a recorded outcome sends the rest of its body.
- **Test.** `TestRetryWithABodyGetsItsOutcomeWhileStorageDisksAreFull`.
