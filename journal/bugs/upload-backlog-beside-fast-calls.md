# Beside other traffic, uploads to slow storage waited 20 s without SlowDown

**Found by** an independent check of clients. 30 SDK workers used a gateway, 3 of 4 storage nodes were paused for 380 of every 400 ms, and 2,500 clients sent PUTs of 200 KiB.

**Cause.** A trace confirmed it. The workers' queries ended each round of the delay controller before a commit returned, so the limit grew from 450 to 2,268 while commits took 3 s.
Nothing waited in the limiter. About 390 commits held the buffers, and the other requests waited for memory. That queue refuses only after 20 s, because slow clients also fill it.

**Fix.** The limiter reports congestion once most commits of bodies up to 1 MiB have taken over 1.5 s for 3 s. A new upload then waits only 1.5 s for memory, which also bounds its bucket's backlog.
Slow clients, bursts on a fast cluster and failovers do not meet that condition.

| Design, one run each on 3 shared cores | Successes, median | `SlowDown`, median |
|---|---|---|
| Before | 4,794, 18.2 s | None |
| Failed attempt: lower the limit during congestion | 1,777, 12.6 s | 1,669, 21.8 s |
| Kept | 2,459, 3.9 s | 38,011, 1.1 s |

The lower limit came too late: the backlog had passed the limiter already, and only drained more slowly. The load lasts 20 s; the first row includes about 20 s more, in which its backlog drained.

**Test.** `TestUploadBacklogIsRefusedOnlyWhileCommitsAreSlow`.

**Cost.** Refusals take CPU time. Faster commits, larger bodies and reads signal no congestion, so a backlog of those alone can still wait 20 s for memory.
