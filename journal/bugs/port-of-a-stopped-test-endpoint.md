# Another socket took the port of a stopped test endpoint

**Found by** CI: `TestBadDiskDoesNotStopTheNodeFromStarting` failed with `bind: address already in use`.

**Cause.** `rpctest.Start` listened on an ephemeral port. While a test had its node stopped, the kernel could assign that port to any listener or outgoing connection.
Every test that restarts an endpoint had this race. Earlier loops missed it, because each run had its own network namespace.

**Fix.** `rpctest` holds the port until the test ends, with a bound socket that does not listen. Connections to a stopped endpoint are still refused.

**Test.** `TestClosedEndpointKeepsItsPortForARestart`. With 1,000 ephemeral ports and 30 runs at once, the storage test failed 139 of 600 runs before the fix, and none of 600 after it.
