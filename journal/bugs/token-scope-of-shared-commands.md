# Different operations shared one token scope

**Found.** An independent check of S3 clients. With one `x-amz-client-token`, CopyObject after PutObject got `IdempotentParameterMismatch`, as did the deletion of tags after storing them.

**Cause.** A token's scope had the internal command, which those pairs share.

**Fix.** From cluster version 4 such a token has a second ID for its S3 operation. The first operation keeps the shared ID, and the other one is recorded under its own. Giving copies a new ID outright would have let a retry through a gateway that has not seen `upgrade finalize` apply twice. The deletion of a bucket's tags, lifecycle or encryption configuration has its own scope.

**Test.** `TestClientTokenHasOneOutcomeForEachOperation` in `internal/gateway`.

**Cost.** Two more point reads and 18 bytes for a PUT, copy or tag change with that header.
