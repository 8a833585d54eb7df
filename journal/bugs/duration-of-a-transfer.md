# The duration of a transfer was not accounted for

**Found.** Independent checks of disks and of the object state machine. A PUT that took 5 times `commit-floor` was accepted, and a lock lasted longer by the 20 s that its body took.

**Cause.** A range advances its floor only for the sweeper and for expiry, and a body of one chunk gets its write ID after it has arrived. The remaining time of a lock was measured from the signed date, but added to the uptime at the commit.

**Fix.** After the body, the gateway takes a lower bound of its duration from the cluster's uptime. It refuses the write beyond the commit floor, and otherwise advances the signed date by it. That date thus stays a lower bound of real time, and no lock ends early. It stops before the requested date, so that a date that passes during the transfer is still accepted.

**Test.** `TestWriteThatOutlastsTheCommitFloorIsRefused` and `TestSlowBodyDoesNotLengthenItsLock` in `internal/gateway`.

**Cost.** Late writes that used to succeed get 503, as the manual said they would.
