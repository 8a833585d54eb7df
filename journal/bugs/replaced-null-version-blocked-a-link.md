# A replaced null version blocked a link

**Found by** two independent testers.

**Symptom.** A null version was replaced while its bucket was unlinked. The link then blocked for good. After the advised `site skip`, the secondary served the old bytes, and listed no diverged version.

**Causes.** A version ID names one content, but S3 reuses `null`. And a skip dropped every change of the version, also its removal, and matched every later null version of the key.

**Fix.** From cluster version 6, the source's null version takes the ID. The former one is treated like any version that a scan does not find: it stays as `absent`, under its sequence as an ordinary ID. A locked one still blocks the link.
A skip now names one sequence, and drops only the content and the retention. Holds, tags, removals and consumed ETags still apply, and a skipped addition marks a version that is here as `absent`.

A later tester found that a skip which the previous release had stored still hid every null version of its key, with no way to end it. Such an entry is now ignored, so its version can block the link once more.

**Rejected.** Removing the former version would bypass the delete delay, and let a compromised primary erase it.

**Cost.** The former version needs `site prune`.

**Tests.** `TestNullVersionReplacesThatOfTheSecondary`, `TestSkipOfALockedNullVersionReportsItAndSparesItsSuccessors`, `TestSkipOfTheIDNullByThePreviousReleaseHidesNoLaterVersion` and `TestSkippedVersionThatIsHereGetsItsHoldAndItsRemoval`.
