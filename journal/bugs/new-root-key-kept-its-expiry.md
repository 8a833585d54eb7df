# A key that became the root key kept its expiry

**Found by** an independent tester. After `key create --root --credentials-file`, the root key expired at the date of the existing key. If `key import` had created that key, the next import disabled it or replaced its grants.

**Cause.** The promotion replaced only the grants. **Fix.** It also sets the expiry of the command, and makes the key a local one. This costs nothing.

**Test.** `TestImportedKeyThatBecomesTheRootKeyStaysInForce`.
