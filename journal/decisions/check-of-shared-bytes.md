# Check of re-encoding, rollback, quotas and keys

Re-encoding, bucket rollback and the part log were written at the same time, and all three change what a part record refers to. This
check read them together, with usage, quotas, key validity and the ignored query parameters, and aimed tests at what they trust.

## The fault

A rollback action was a compare-and-set on the key's current sequence, which can return: deleting the version that the rollback added
makes the expected one current again. A delayed duplicate of the command then added its version or delete marker a second time, after
the rollback and the deletion had both been acknowledged. No bytes were lost, but a key changed without a request.

| Option | Verdict |
|---|---|
| A request token | A record for each page, and its keys may be in another range after a split. |
| Refuse the command behind the commit floor | Leaves 12 hours. |
| Refuse if the key has a trace above the expected version | Refuses forever a key whose newest version was deleted before the plan. |
| **Refuse if the key has a trace above the range's sequence at the time of the plan** | Chosen. One seek per key, and none in a range that never had a trace. The cost was not measured. |

## What held

| Trusted | Check | Result |
|---|---|---|
| A command of version 2 keeps its effect | The second release recorded its property tests, 39,984 commands and splits, and this build replayed them. | Equal range states, equal records at every 100th step, and equal outcomes apart from the lifecycle effects, which are not stored. |
| A move and a share count do not interfere | `TestMovesOfSharedContentMatchModel`, once with 60 seeds | No referenced address deleted, none leaked, usage exact, replicas equal. |
| The same, with processes | `TestReencodingOfSharedContent`: an outage, a rollback, a split, kills, and deletions of either version | Every remaining version read back, from 1.75 times its size. |
| A disabled or expired key | Presigned URLs of signature versions 2 and 4, at 4 gateways | 403 |
| The admin token | Control requests 1 to 12 and 50, and every system query | Only the listings answer, and no answer has a key's secret or the cluster's. |
| Ignored parameters | 13 writes with misplaced or miscased subresources, and writes of a read-only key | 501 and 403; no version changed. |
| An exceeded quota | Deletions, lock changes, a completion and a rollback | All succeed. The restored version has the default retention. |

A wrong guess: the first concentrated property test seemed to need more rollbacks, because some seeds never moved a shared chunk. They
did once the bucket's configuration changed more often, probably because an exceeded quota had refused most of their writes.

## Not checked

A download that outlasts a move was only read in the source, as were the sweeper's and repair's uses of the re-encoding uptime.
