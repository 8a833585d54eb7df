# Re-encoding stalled on slow disks

**Found by** CI: `TestReencodingOfSharedContent` moved no chunk for over two minutes in a healthy cluster, while other tests saturated the disk. No data was at risk.

**How it showed.** The node logs were gone, so the cause in CI is inferred. Ten runs on 5 contended cores passed. It repeated with a build that sleeps before each sync.
At a mean of 500 or 700 ms, five of five clusters were stalled when they were stopped, after 3 to 6 minutes. Those whose logs were read had logged "volume was not opened" without end.

**Causes.** All three are older than cluster version 6.

1. A disk created and removed one member at a time, with two syncs for a creation and one for a removal. After a crash the controller opens a pool of volumes at once, and gives each request 5 s.
   The later requests timed out, but still ran, and their members then had to be removed. So the retries waited behind the abandoned work, and timed out too.
   Each failure also suspended its disk, which paused re-encoding. Volumes for clients and for the archive failed to open in the same way.
2. The start of a target was the uptime at the end of the scan, before the opening. A task refused to move a chunk once half of `commit-floor` had passed since then, although no range would have refused it.
   With a floor of 10 s, a slow opening used up that time in every attempt. The task reported no progress and no error.
3. An attempt that got no target doubled the backoff of its source, up to an hour. So the stall outlasted its cause by up to its own length.

**Fix**

1. A disk creates and removes up to 32 members at once, with one mutex for each remainder of the volume ID. A journaling file system commits such syncs together.
2. The controller reads a target's start once its members exist. The rule about half of the floor is deleted: the owner ranges decide, as they always did for a delayed move.
3. An attempt without a target resets the backoff, also in a conversion.

With syncs of 700 ms, openings no longer time out, and three of three clusters moved chunks steadily between the elections that such a disk causes.
They did not become healthy within the test's 3 minutes, because such syncs count as stalls. At 500 ms the test passed twice.
With directory syncs of 1 s and data syncs of 60 ms, it passed twice in about 100 s, and failed twice without the fix, because no volume opened for its writes.

**Cost:** a task that outlasts the floor leaves up to 8 chunks in its target for the sweep. While no target opens, a source is scanned every 2 s.

**Wrong guess:** the rebalancer, whose moves had just stopped pausing re-encoding.

**Rejected:** a longer timeout for the opening, which only moves the point of collapse, and makes writes wait longer for a stalled disk.

**Tests:** `TestSyncsOfCreationsAndRemovalsOverlap`, `TestLateTaskMovesChunksWhileTheirRangesAcceptThem`, `TestTargetStartsAfterItsMembersHaveOpened` and `TestMovesResumePromptlyOnceTargetsOpen`.
