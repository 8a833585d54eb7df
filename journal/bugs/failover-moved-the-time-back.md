# A failover of the controller moved the time back

- **Found by** an independent tester.
- **Symptom.** The responses of the controller's node arrived 1.5 s late, and another node took over. The time went back by 1.5 s without a record, and replaced keys got 304.
- **Cause.** Nodes carried their last sample, which lags by the delay of its heartbeat, but issued dates from the narrower bounds of earlier heartbeats. The new controller took the lower median as exact.
- **Fix.** Nodes carry the lower bound that they issue dates from, and the width of their bounds. The verified time still follows the median. The wall time rises to the highest bound of a node whose sample is recent, unless
  that leads by 5 s, which no heartbeat explains. The controller waits for the report of its own node, the only one without an unknown delay. If that node's upper bound is over 50 ms later, the period ends as at a step back.
- **Rejected.** Resuming at the upper bound: an unrecorded step forward lets a gateway issue a date that a lagging leader has not reached. Ending the period at every failover: a rollback to an operator's time could cross none.
- **Cost.** One field in a heartbeat. A failover that ends the period [first refused a rollback](failover-in-doubt-refused-a-rollback.md) to an earlier time. The first sample can wait up to 2 s for the local report. A doubt of up to 50 ms is not recorded; it matters only if no node with narrower bounds reports, and one still serves.
- **Tests.** `TestFailoverOfASlowControllerKeepsTheTime`, `TestFailoverWithAnUncertainTimeEndsThePeriod`, `TestResumedTimeIsNotBelowThatOfANodeThatIssuesDates`.
