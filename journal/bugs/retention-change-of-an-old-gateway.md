# An old gateway raised a retention change to the COMPLIANCE default

**Found.** A review of this journal, confirmed by an independent check. During a rolling upgrade from the second release, an agent extended a GOVERNANCE lock to 4 days through an old gateway, and got 7 years of COMPLIANCE.

**Cause.** Below cluster version 3, apply raises a bounded PutObjectRetention. A current gateway avoids that, but an old one does not, and a logged command must keep its effect.

**Fix.** A current leader previews such a command, and answers 503 if it would be raised. The client's retry succeeds once it reaches an upgraded gateway.

**Test.** `TestLeaderRefusesARetentionChangeThatApplyWouldRaise` in `internal/metadata`.

**Cost.** The leader skips over the top-level fields of each command. A leader of the second release still raises the lock, so metadata nodes should be upgraded first.
