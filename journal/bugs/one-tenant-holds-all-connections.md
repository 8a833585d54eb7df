# One tenant can hold all connections of a gateway

**Open. Found by** an independent tester.

**Symptom.** With `RLIMIT_NOFILE` at 4,096, one account opened 1,700 PUTs and stopped within their bodies. Every new connection of another account
was closed without a response. With a higher limit it takes 16,384 connections.

**Cause.** At the limit, a new connection replaces only an idle one or one with an unfinished header. The HTTP server does not know tenants.

**Not fixed.** Neither option was built:

- Replacing a running request of the tenant with the most connections. A single overloaded tenant would then lose its own transfers to its retries.
- Counting running requests in an `admission.Usage` while over half of the connections are in use, and answering `SlowDown` beyond the share. This looks
  right, but lowers the documented limit for a single tenant, and adds work to every request. It needs the overload benchmarks.

**Test.** `TestKnownIssueOneTenantCanHoldAllConnections`.
