# A lock that was raised before cluster version 3 refuses an extension

**Found.** A review of this journal, confirmed by an independent check. At cluster version 2 an agent asked for 7 days and got the default of 30. After `upgrade finalize` its request for 8 days got 403.

**Cause.** The requested retention is stored only from cluster version 3.

**Not fixed.** Requests for 7 days, for 20 days and for no lock all left the same record. A request for 8 days extends the first, and shortens a COMPLIANCE lock in the other two, which must get 403. No rule can answer all three correctly. Accepting it would confirm shortenings that do not happen. A current build at cluster version 2 cannot store the request either, because replicas of the second release apply the same commands and must end with the same records.

**Effect.** The lock stays at the end of the default, so it is never shorter than what the client asks for. An extension beyond that date succeeds.

**Test.** `TestKnownIssueLockRaisedBeforeVersion3RefusesAnExtension` in `internal/gateway`.
