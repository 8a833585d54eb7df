# A repeated `key create` ignored `--expires`, and two smaller gaps

**Found by** an independent tester, as leads.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `key create --credentials-file --expires` succeeded, and an existing key never expired | A repeated creation changes nothing | The command then sets the expiry, which costs a wait for the archive | `TestRepeatedCreationOfAKeySetsItsExpiry` |
| A key with an inactive grant learned the ID of a bucket's account | The message of a wrong expected owner named the owner | It no longer does | `TestWrongExpectedOwnerDoesNotRevealTheAccount` |
| `key import`, `bucket set --account` and `--min-retention` had no audit record if the term ended | They were missing from a list | They are in it | `TestChangeOfAccessDuringAFailoverIsAudited` |

**Rejected.** Refusing a repeated creation with another expiry: a relative `--expires` differs at every repetition.
