# Changes took effect without an audit record

**Found by** an independent check of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A client disconnected during a 1 s stall. DeleteObjects removed 128 versions and left one record without a key | One unknown outcome dropped the results of all items | The gateway returns the results with the error, and each started item is audited |
| In the same way, a PUT replaced an object or got a default lock, and left no record | A failed write was audited only as a 403 | A 5xx answer after the handler has started is audited with `effect` `unknown`. So is a commit whose response fails |
| Before cluster version 3, an overwrite had no record | The outcome does not say what was replaced | Every new null version is audited until then |
| Ctrl-C during `bucket set` | The controller finished the change, but audited it in the request | It audits a change when it begins |

The same fault, found by reading: a controller that lost its term after a proposal logged nothing, although the command could commit.

**Tests.** `TestWriteThatMayHaveReplacedAnObjectIsAudited`, `TestEachItemOfAFailedBatchIsAudited`, `TestBucketChangeIsAuditedAfterItsCallerHasLeft`,
`TestChangeDuringAFailoverIsAuditedWithoutItsSecret`.

**Cost.** Overload adds a record for each small PUT that gets `SlowDown`, because that answer can follow an attempt that timed out.

**Remains.** A node that crashes loses the records of its changes in progress. Only a synchronous log could keep them, and no request may wait for one.
