# A failed link between its peers fills a critical metadata disk (open)

- **Found by** an independent check of the fixes for full metadata disks. The previous release has it too.
- **Symptom.** One of three disks is critical, and the link between the other two nodes fails. PUTs fill that disk until its node exits, and then every GET gets 503.
- **Cause.** `UpdateSpace` counts both peers as a quorum because it hears both, although they do not reach each other.
- **Fix to try** (not attempted). From the critical level, count a quorum only if one member lists the others in `WritableStoreIds`; the previous release sends no list, which must differ from an empty one.
  Alternatively, `FindFullStore` names a critical peer without which the leader has no live quorum.
- **Test.** `TestKnownIssueFailedLinkBetweenPeersFillsACriticalDisk`.
