# An earlier release ran on a finalized storage disk

- **Found by** an independent check of the operator's procedures: the previous release ran on such a disk for as long as no controller answered, or blamed the cluster secret.
- **Cause.** Nothing on a storage disk recorded the cluster version.
- **Fix.** Once a node learns of cluster version 4, its identity files get format version 4, which earlier releases refuse by name. Before `upgrade finalize` they keep version 2, so a downgrade works.
- **Remains.** The second release checks the cluster key before the identity, so on a disk with a salted key it still blames the secret. It changes nothing there.
- **Test.** `TestIdentityKeepsEarlierReleasesAwayOnceTheUpgradeIsFinalized`.
