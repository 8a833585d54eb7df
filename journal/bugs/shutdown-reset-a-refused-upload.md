# A stopping gateway reset an upload that it had refused

**Found by** an independent check of the closing of connections.

**Symptom.** A client that reads only after sending its body got a broken pipe instead of its 412.

**Cause.** A connection that discards a body counts as idle, so that it cannot keep a new client out. The shutdown closed it for the same reason.

**Fix.** The shutdown waits for such a connection, within its 30 s.

**Test.** `TestShutdownWaitsForTheBodyOfARefusedRequest`.
