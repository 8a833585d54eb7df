# With its first nameserver down, a node could open no connection

**Found by** an independent design review, with two nameservers in a private network namespace.

**Symptom.** A restarted storage node had not joined after 90 s, and `status` found no controller, although every lookup succeeded after 5 s.

**Cause.** A connection counts as silent 5 s after its creation. That canceled the lookup just before the resolver asked the second server, and the next connection began again.

**Fix.** A lookup outlives the dial that started it, and is hedged: after 250 ms a second resolver starts, for which the first nameserver fails at once. A dial waits 250 ms
for a known name, and then uses its previous addresses. That connection is closed if the lookup then returns others. A cache alone was rejected, because each
command is a new process, and would wait 5 s for each node.

**Tests.** `TestNameKeepsItsAddressWhileTheNameserversAreSlow`, `TestResolverSkipsTheFirstNameserver`, `TestSilentAttemptDelaysTheNextByTheHedgeDelay`.

**Cost.** Up to three times the queries while the nameservers are slow.
