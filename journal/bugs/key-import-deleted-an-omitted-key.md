# `key import` deleted a key that it reported as omitted

**Found by** an independent tester, who stored one key at both sites through the provider API. The next import deleted it, and a deleted ID never returns.

**Cause.** Apply omitted the key for its other origin, and then deleted every former key of the account that it had not imported.

**Fix.** From cluster version 6, the import adopts a key with the same ID and account. At version 5 no command can replace the account and keep that key, so the proposer omits the account, and suspends it.

**Cost.** That suspension, until an import after `upgrade finalize`. Unlike the deletion, it can be undone.

**Rejected.** Keeping the key with its local origin: it could exceed its user's two keys, and would ignore a deactivation at the primary.

**Test.** `TestImportKeepsAKeyThatWasStoredAtBothSites`.
