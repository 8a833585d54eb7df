# A default retention undercut a later minimum

**Found.** A review of the journal; an independent tester reproduced it. After the provider had raised an account's minimum to 30 days, a bucket's earlier default of one day in `GOVERNANCE` mode still locked new versions, and the customer could delete them at once.

**Cause.** A default was compared with the minimum only when it was set, and a version's lock only if the request had named it.

**Fix.** From cluster version 6, apply raises the lock that a bounded key's write gets from the default: to `COMPLIANCE`, until the later of the two dates.

**Cost.** A long `GOVERNANCE` default becomes irrevocable for such writes, as a long requested one does under a `COMPLIANCE` default.

**Rejected.** Refusing the write stops every backup of a customer who has changed nothing. Refusing the new minimum lets a customer block the provider. A write without any lock, in a bucket without a default, still succeeds, because backup products delete temporary objects.

**Test.** `TestDefaultRetentionGivesAtLeastALaterMinimum`.
