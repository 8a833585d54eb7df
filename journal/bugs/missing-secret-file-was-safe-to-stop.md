# A node without its secret file was safe to stop

- **Found by** an independent check of the operator's tools. The probe passed, `status` named nothing, and the stopped node could not start.
- **Cause.** The keyring skipped a missing file as it skips a pipe, and reported nothing if it had no file at all.
- **Fix.** A secret file that does not exist counts as one without the secret in use.
- **Test.** `TestMissingSecretFileIsReportedButAPipeIsNot`.
