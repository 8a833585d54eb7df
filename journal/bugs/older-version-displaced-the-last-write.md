# An older version displaced the last write of its key

- **Found by** an independent tester of the [displacement](lost-version-stayed-current-at-a-secondary.md).
- **Symptom.** The writes that a forced promotion or a restore had lost put a new manifest, and deleted the former one. The scan brought the former one back and made it current, although nobody had written the key.
  After `--accept-diverged`, a lifecycle rule expired the last write at both sites. A promotion that kept such a version also blocked the link to a site of cluster version 5.
- **Cause.** Any version that had arrived after an absent one counted as a later write.
- **Fix.** It does not count in three cases. The absent version is the site's own write, so the later ones of its peer have a higher epoch. The secondary has a trace of the other version, so that has only returned.
  Or the other version had arrived when the last scan ended, as in a first copy.
- **Rejected.** Comparing the commit times was built, and passed the tests. But a scan has them on the primary's clocks, so a restored primary whose clocks are behind would have had the original bug again.
- **Cost.** A trace at a secondary stores the tag of its version, in 10 bytes.
- **Still open.** A version of which the secondary has no trace, because it was deleted before a scan, counts as a later write: `TestKnownIssueUnseenOlderVersionDisplacesALostVersion`.
  A fix needs the primary's clock lead, and its steps, in the pages of a scan.
- **Also open.** A second tester found that a version which has arrived below cluster version 6 counts as the site's own write, because it has no commit time of its source. It stays current after a later write,
  as in the previous release: `TestKnownIssueLostVersionFromBeforeTheFinalizationStaysCurrent`. The parity of its epoch would identify it, but that was not built: the traces of that time have no tags,
  so an older version could displace it again, which is the worse bug.
- **Tests.** `TestOlderVersionThatArrivesLaterDisplacesNoLostVersion` and `TestLaterWriteIsCurrentAfterTheTimeOfBothSitesHasSteppedBack`.
