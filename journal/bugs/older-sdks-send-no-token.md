# The manual promised tokens from every AWS SDK

**Found by** independent checks of the clients.

**Symptom.** After a lost response, one PutObject of the SDK for Go v1 or JavaScript v2 left two versions.

**Cause.** These, and the SDK for PHP, send no invocation ID. Their retry equals a second call, so no server can tell the two apart.

**Fix.** docs/use/clients.md names them among the clients without a token. The code is unchanged, so there is no test.
