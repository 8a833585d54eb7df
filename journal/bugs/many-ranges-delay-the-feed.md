# The feed of a bucket with many ranges was late

**Found by** an independent tester.

**Symptom.** The feed of a bucket with over 2,500 ranges is late. Changes appear after more than 5 s even on an idle cluster, at 2 ms for each range. Webhooks and a second site are as late.

**Cause.** A round reads the outbox of every range, so the collector waits 2 ms for each between rounds.

**Fix.** The interval is at most 2 s.

**Rejected.** Reading only the ranges that have requested a round: a cut would need another proof.

**Cost.** While a bucket with over 1,000 ranges changes, each range answers a query every 2 s. **Test.** `TestRoundsOfManyRangesAreFrequent`.
