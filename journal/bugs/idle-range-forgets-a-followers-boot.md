# An idle range did not record a follower's new boot

- **Found by** an independent tester.
- **Symptom.** After a metadata node had restarted, the later loss of a failure domain with a leader and half of the witnesses left idle ranges at `ranges_awaiting_witnesses`.
  After two clean restarts, the next failover reset their change feeds and began a quarantine.
- **Cause.** A range recorded a follower's boot only when that follower acknowledged an append. A follower that restarts with evidence causes no election, and got only heartbeats.
  Besides, only the direct successor of a recorded boot counted as intact.
- **Fix.** The leader sends such a follower an empty append, whose acknowledgment leads to the usual history entry. The follower lags until then, so `healthy` and `safe-to-stop` wait for it.
  Stores also send all their proven boots, up to 4, which covers restarts during which a range has no leader.
- **Cost.** One log entry per range and restart. A store's ranges take turns at about 400 per tick, the pace of the failover of idle ranges, so 20,000 ranges took 5.6 s in the stepped simulation.
- **Rejected.** A no-op entry to provoke the acknowledgment doubles the entries. A heartbeat response does not show that the follower has the log.
  Accepting any intact majority without the witnesses would skip the check for fences after a restart of the whole tier.
- **Test.** `TestIdleRangeSurvivesADomainLossAfterARestart`, the others of `boot_record_test.go`, and the last step of each schedule of `TestModelCheck`.
