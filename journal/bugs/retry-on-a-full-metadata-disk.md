# A full metadata disk refused the retry of a committed PUT

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** A retry with a request token got `InsufficientStorage` instead of its recorded outcome.
- **Cause.** The leader checked the space before apply looked up the token.
- **Fix.** The leader proposes a command whose token has a record in its local state.
- **Test.** `TestRetryGetsItsOutcomeOnAFullDisk`.
- **Cost.** One local read per refused command.
