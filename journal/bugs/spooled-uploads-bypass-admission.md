# A burst of slow uploads bypasses admission

- **Found by** an independent check of real clients. 360 agents each sent 5 MiB at 1 MiB/s to one gateway, with storage links of 100 Mbit/s. 227 got `SlowDown` 50 s after their last byte. c72b3e0 does the same. No data is lost.
- **Cause.** A spooled chunk holds no memory and no permit, so the gateway looks idle until the bodies end. Each then waits for memory as begun work.
- **Two attempts failed,** because both refuse uploads that succeed today. When such a burst starts, no write has shown the capacity yet, so the gateway cannot tell it from one that the cluster can serve.

One run each, on real processes and a shared machine:

| Variant | 360 agents, 100 Mbit/s: stored / refused before the body / after it | 200 agents, 10 Gbit/s |
|---|---|---|
| Unchanged | 131 / 0 / 229, after 50 s | 200 / 0 / 0 |
| Refuse new uploads while the spool exceeds the pool `large_writes` (144 MiB) | 135 / 171 / 54, after 50 s. All 7 parts of another tenant were refused too | 134 / **66** / 0 |
| Continuations wait for `QueueTimeout` | **61** / 0 / 299, after 20 s | Not run |

Left to try: count spooled bytes in the bucket's `BacklogBound`, once a wait has measured its rate. That would refuse later arrivals early, but not the first burst.

## The fix: do not refuse what has been received

Both attempts tried to refuse sooner, which needs a capacity that nobody knows yet. But the late refusal gains nothing either: the body has cost its transfer, the queue is advancing,
and the retry adds the same work again. So a continuation now waits as long as its bucket gets any memory within 50 s, and only a stall refuses it. A client that gives up cancels its request.

Its retry, and any other new upload of that bucket, is refused before its body once the oldest received body has waited 20 s, which is the time that the new one would be allowed to wait behind it.
That refuses nothing that succeeded before, and no other tenant. `TestSpooledUploadsAreStoredAndLaterOnesAreRefusedBeforeTheirBodies` replaces the test of the known issue, in simulated time.

## Open: the late refusals became late answers

A review noticed that the run with 360 agents had not been repeated. The repetition had 4 storage nodes, with `tc` limiting the traffic to each to 100 Mbit/s, and one run of each kind:

| Clients | Stored | Refused before the body | After the body |
|---|---|---|---|
| No timeout, one attempt | 338 | 22 | No refusal. The answer took 67 s in the median and up to 135 s; 186 took over 60 s |
| A read timeout of 60 s and 5 attempts, on starved cores | 160 | 1,004 attempts | No refusal, and 13 timeouts |

The links were saturated, and the listing had as many objects as were acknowledged. But a client with the 60 s of boto3 and the AWS CLI gives up on such an answer, and sends its body again.
No fix was tried beyond the two above. An interim `100 Continue` might keep some clients waiting; that was not tested.
`TestKnownIssueSpooledUploadIsAnsweredAfterTheClientTimeout` shows the wait.
