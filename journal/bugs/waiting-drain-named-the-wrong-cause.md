# A waiting drain named the wrong cause

- **Found by** an independent check of b0929f5. A drain just after another node's restart waited for seconds, and blamed connectivity or disk space.
- **Cause.** The message lists what a new leader needs, and lacked the new condition.
- **Fix.** It lists that condition too. It still does not say which one fails, so the check's script, which expects no such message, still fails.
- **Test.** `TestDrainWaitsWhileTheTargetReportsItsOwnExclusion`.
