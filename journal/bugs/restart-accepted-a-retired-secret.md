# A restart within the process accepted a retired secret

- **Found by** reading, in a check of the secret's rotation.
- **Symptom.** A metadata node that replaced its damaged store after a rotation accepted the old secret again, until a peer gave it the rewrapped key. It also logged that no file holds its secret.
- **Cause.** Each restart used the secret that the process had read at its start.
- **Fix.** The new keyring takes over the secret in use, and the retired ones. Reading the file again was rejected: it may be a pipe, or may still hold the old secret.
- **Tests.** `TestRestartWithinTheProcessAcceptsNoRetiredSecret`, `TestNodeThatReplacesItsStoreKeepsTheRotatedSecret`.
