# A read error deleted the last shard of a quarantined chunk

- **Found by** a review of repair. A test showed it, not a running cluster.
- **Symptom.** A chunk is quarantined because its commit may have been lost. One read of its last shard fails, and repair deletes that shard. No stored version referenced it.
- **Cause.** Repair deleted every damaged shard of a quarantined chunk that it could not rebuild, and a read error counts as damage.
- **Fix.** Only a shard that was read and has a wrong checksum is deleted. Any other is skipped, and read again.
- **Cost.** If the error is permanent, the volume is degraded until that disk is replaced.
- **Test.** `TestLastShardOfAQuarantinedChunkSurvivesAReadError`.
