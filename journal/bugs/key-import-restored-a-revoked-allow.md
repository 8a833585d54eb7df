# `key import` restored a revoked Allow, and an outdated Deny

**Found by** an independent tester of the fix for [a lost Deny](key-import-lost-a-deny.md), which had caused it. An import that changed no key or account replaced the policy that a client had set at a primary.
A contractor got its revoked `Allow` back. In the reverse direction, a former address filter returned and locked out every agent.

**Cause.** A key that was deleted here, or that has another owner here, is omitted by apply, but the plan counted it as a change in every import.
And the absent flag of a policy from below cluster version 6 meant "imported".

**Fix.** The plan omits those keys itself. The flag is now an origin with three values, and a primary keeps a policy of unknown origin, as in the previous release. A new secondary starts with the origin "import".

**Cost.** One lookup for each new key. A primary with a policy of unknown origin misses a change of the file's policy that comes without a change of a key or account. The import lists that.

**Rejected.** Adding the file's `Deny` statements to such a policy, because two address filters together refuse everybody.

**Test.** `TestImportWithoutChangedRightsKeepsThePolicyOfAPrimary`.
