# A primary's default retention lifted the maximum of its secondary

- **Found by** a review of the code, and reproduced by an independent tester.
- **Symptom.** A default of 100 years at the primary put such locks on a secondary with a maximum of 1 day.
- **Cause.** The secondary copied the default, and a bucket's maximum is never below its default. Without a setting it is even a year above, so the primary could also raise it in steps.
- **Fix.** A new secondary takes the primary's effective maximum. A default beyond the secondary's maximum blocks the link, and is not stored. Before the secondary stores a default that would move an implicit maximum, it stores that maximum.
  From cluster version 6 both changes name the maximum that they have checked, so neither undoes an operator's concurrent change (`TestBucketChangeNeedsItsExpectedMaximum`).
- **Rejected.** Ignoring the default in the ranges of a secondary changes the effect of logged commands. Copying on without the default would promote a bucket that locks nothing.
- **Test.** `TestDefaultRetentionOfThePrimaryRaisesNoMaximumOfTheSecondary`.
- **Cost.** An operator who raises the default beyond the maximum must raise the maximum at both sites.
