# Leader balancing overlapped the power loss of a restore test

- **Found by** a loop of `TestRestoredMajorityOfSomeRangesRefusesAfterConfirmation`. In 3 of 200 runs, the node with the newer disk never voted after its return.
- **Cause.** The controller first balances leaders about 2 s after it starts, and all three runs cut the power at that time. A transfer logs an entry in an idle range.
  If only the two nodes that are then restored have it, and it is witnessed, no disk has the witnessed position and the third boot is not numbered. That step is inferred from the code.
- **Fix.** The test waits until the range planner has no change left. It also sets the long scrub interval at initialization, so no node ever has the short one. Its assertions are unchanged.
- **Failed attempt.** Dropping `ChangeRange` requests left 6 failures in 400 runs, because the controller's calls to its own node bypass the simulated network.

**Later** this proved to be [a fault of the product](replica-ahead-of-confirmed-images.md), and the wait was removed.
