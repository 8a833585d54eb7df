# Nodes deleted the last copy of lost writes

**Found by** earlier checks of recovery and of encryption, which left it documented.

**Symptom.** Above 85% disk usage a node skipped or deleted the exports of its fenced replicas. A rotation of the secret deleted the system range's export and
every quarantined store, and those were also pruned once all ranges were intact, as they are after a recovery that has lost their writes.

**Cause.** Space and the removal of the old wrapped key were ranked above data that no command reads.

**Fix.** Only an operator deletes these files. A node that lacks the space for an export keeps the replica instead. A rotation waits, and the command names the files after 15 s.
`status` lists quarantined stores, since they no longer go by themselves.

**Tests.** `TestNearlyFullDiskKeepsAFencedReplicaOrItsExport`, `TestPurgeWaitsForAFencedSystemReplicaAndKeepsItsExport`,
`TestNodesThatMissARotationReturnWithTheNewSecret`, `TestNodeReplacesItsDamagedStoreAndKeepsEveryQuarantine`.

**Cost.** A node whose disk cannot hold its quarantined store beside a new one is not refilled completely until an operator removes that.

**A failed attempt.** At first a survivor's unapplied registrations of nodes were exported too, so most rotations after a recovery waited for an operator.
