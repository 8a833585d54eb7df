# A test quarantined a store while another was still recovering

- **Found by** CI. `TestReadErrorsAtOpenQuarantineOnlyIfAllowed` timed out with "no leader". On contended cores it did so in 16 of 420 runs.
- **Cause.** The test restarts store 0, reads every key, and then allows the quarantine of store 1. The reads need only stores 1 and 2, so they could finish before the restart
  recovery of store 0, which needs both other stores. That left one voter of three. A node allows this quarantine only while every range serves without it; the test's callback did not check that.
- **Fix.** The test waits until every replica has recovered before it stops a store. Its assertions are unchanged, and it passed 600 of 600 runs under the same load.
  A failed test of `internal/replica` now logs the status of every replica.
