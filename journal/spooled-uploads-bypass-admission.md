# A burst of slow uploads bypasses admission (open)

- **Found by** an independent check of real clients. 360 agents each sent 5 MiB at 1 MiB/s to one gateway, with storage links of 100 Mbit/s. 227 got `SlowDown` 50 s after their last byte. c72b3e0 does the same. No data is lost.
- **Cause.** A spooled chunk holds no memory and no permit, so the gateway looks idle until the bodies end. Each then waits for memory as begun work.
- **No fix was tried.** When such a burst starts, no write has shown the capacity yet. A bound on spooled bytes would refuse thousands of slow agents that a faster cluster can serve, and a shorter wait would discard more received bodies.
- **Test.** `TestKnownIssueSpooledUploadIsRefusedLongAfterItsBody`.
