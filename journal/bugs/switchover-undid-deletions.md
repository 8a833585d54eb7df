# A planned switchover undid deletions

- **Found by** the [promise check](../decisions/promise-check-of-version-5.md), in its first run with deletions across switchovers. Six versions that clients had deleted by ID were listed and readable again at both sites.
- **Trigger.** The primary lost power while the secondary had not applied the deletions, and a planned switchover followed. Nothing was lost at the primary.
- **Cause.** A power loss is a gap of the feed. The secondary then drops its unreleased pages and scans their keys. A scan cannot tell a deletion from a lost write, so it keeps the version as `absent`.
  A promotion adopts all diverged versions, and refused only if one was current. It printed their number afterward. The manual described each step, but also said that a planned switchover loses no acknowledged write.
- **Fix.** A planned promotion refuses any `absent` version until the operator prunes it or passes `--accept-diverged`.
- **Rejected.** Removing them without asking would delete the only copy of a write that the primary has really lost.
- **Cost.** The refusal comes after the demotion, so writes wait for the operator. The procedure now begins with a look at the diverged versions. A failback that keeps lost writes always needs the flag.
- **A wrong first fix.** `site prune` only marks versions, and a promotion cancels pending removals. So the promotion now executes those that are due. That still failed 4 of 20 runs of the test: a mark has the upper bound of the uptime, and
  is due only with the next sample. The promotion now waits for that.
- **Unchanged.** A promotion still cancels the removals that `--delete-delay` or a lock holds back, which is their purpose, and `--force` adopts everything.
- **Test.** `TestSwitchoverUndoesNoDeletionOfAGap`. It failed before the fix, and passed 50 of 50 runs on contended cores after it.

## An independent review of the fix

- **No lock is at risk.** The promotion sends the same command as the periodic sweep, and the range checks the lock and the delay again, without a bypass.
- **It could skip `--delete-delay`.** The delay is a setting of the peer. If `site remove` took effect during the last poll for the final cut, the delay read as 0, and every held removal was executed. The sweep already had a guard for that, and the promotion now has one.
  `TestPromotionExecutesNoRemovalBeforeTheDeleteDelay` failed before it. The race itself was not run on real processes.
- **An ordinary switchover is not blocked.** It waits only for the next sample of the uptime. But one request must now list the diverged versions twice within 15 s, even with `--accept-diverged`. That was not measured with millions of delayed removals.
- **The manual** said that pruning ends every refusal. It now has a table, with the case that is kept without a refusal, and the reason.
