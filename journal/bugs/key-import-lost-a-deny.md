# `key import` lost a Deny, and one account stopped it

**Found by** an independent tester and a review of the journal. After a reverse import, an import after a promotion, or an import into a local account's bucket, a user read a prefix that no site had allowed.
An account with 9 MiB of policies ended the controller's term at every attempt, so later accounts kept revoked keys. A file without an attached policy did so at every request of that user.

**Cause.** Accounts and bucket settings were imported independently, under different conditions, keys first. Nothing validated an account or bounded its command, the first error ended the import,
and an error of a read callback ends the term.

**Fix.** The import first plans, in the proposer, so it also works before `upgrade finalize`:

- A bucket gets the file's policy exactly if it has no account, or the imported one. A primary also keeps its own denials. Every difference is listed.
- A key or account that changes together with a policy is refused until both are stored; see [the decision](../decisions/key-export.md).
- An invalid account is omitted, and its earlier copy suspended. A large one is stored in several commands. A stored user with a missing policy is refused like a missing key.
- An export above the size of a message omits its largest accounts, and says so. Paging it was left out, because the pages would have to share one snapshot.
- A removed minimum retention is removed, each policy is audited, and from cluster version 6 `max_buckets` does not apply.

**Cost.** The suspension. From version 6 a bucket records whether a client has set its policy, so that repeating an unchanged import does not restore a policy that a promoted site has deleted,
and a secondary keeps its own denials.

**Rejected.** Leaving the earlier copy of an invalid account in force, because the file may revoke its keys.

**Tests.** `TestNoStepOfAnImportAllowsWhatBothStatesDeny` evaluates the rights before every command, for all 81 pairs of states and both roles.
`TestImportKeepsThePolicyOfALocalAccount`, `TestOneAccountDoesNotStopAnImport`, `TestInconsistentAccountOfAnEarlierImportEndsNoTerm`, `TestImportFollowsLoweredLimitsAndAuditsThePolicy`,
`TestSecondaryKeepsItsOwnDenyUntilTheFileHasIt`, `TestOversizedExportOmitsOnlyItsLargestAccounts`.
