# Seconds of read errors replaced every member with an empty one

- **Found by** an independent check with injected `EIO`: errors on one node, and then for 4 s on the two others, lost every locked version of a volume under a healthy status.
- **Cause.** An unreadable file was answered as `NoSuchMember`, which repair takes for "certainly no shards". It was renamed, never read again, and its empty successor
  counted as a source for the next. A load that skipped some unreadable blocks wrote a footer without their records, which made that loss permanent too.
- **Fix.** Both are now *unread records*: the member is damaged, may hold any chunk, and gets no footer. Each repair or drop first reads them again, and merges a renamed file.
  They are discarded only after a rebuild from a trusted source (invariant 8 of package `repair`). Files that earlier releases renamed are merged in the same way.
- **Rejected.** Never rebuilding an unreadable member in place: three nodes with one disk each would stay degraded after one bad file. Refusing to rebuild from a member with
  unread records: a sole survivor with one bad sector would never be copied. It becomes an unchecked member instead.
- **Cost.** If read errors are permanent and no trusted source exists, the volume is degraded until that disk is replaced.
- **Tests.** `unread_test.go` in `volumefile`; `TestReadErrorsThatReachOneMemberAfterAnotherLoseNothing`, `TestMemberThatWasSetAsideSuppliesTheLastCopy` and
  `TestUnreadableMemberIsKeptWhileNoOtherIsKnownToBeComplete`. `TestUnreadableFileIsReportedAsLostAndKept` asserted the wrong answer, and was replaced.
- **A mistake in the first version.** The successor was visible before its file existed, so a concurrent read left it reported as damaged for good, and a failed creation left
  it looking empty. A review of the change found both; the last two tests of `unread_test.go` show them.
- **Found by the damage suite.** A bad sector under a loaded member's footer record or last trailer was never scrubbed, so it became unread records at a restart, when the other members
  were gone. The scrubber now reads both, and only bad blocks after the footer count; see `TestScrubReplacesAnUnreadableFooterRecordOrTrailer`.
- **Leads of an independent check.** A reload that missed a record which only moves a shard had the same digest, and wrote a footer with the deallocated offset
  (`TestReloadThatMissesAReplacementWritesNoFooter`). A former file of another slot could get a member's name (`TestFormerFileOfAnotherSlotStaysAside`).
  The first fix omitted the scan that follows an unreadable footer page. That scan now reports unread records too, unless all unreadable blocks are in the footer.
