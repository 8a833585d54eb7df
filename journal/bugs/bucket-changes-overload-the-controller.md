# One tenant's bucket changes overloaded the controller

**Found by** an independent tester. The [decision](../decisions/tenants-in-the-controller.md) has the design and the rejected options.

## A flood of bucket changes delayed those of all tenants

**Symptom.** Hundreds of large configuration changes per second for one bucket delayed other bucket changes and key revocations by up to 30 s, or made them fail.

**Cause.** The tenant's label ended at the controller. Each waiting change was proposed to the system range, even if the bucket's queue was full.
The range decoded that whole queue for each, in one order for all tenants.

**Fix.** The controller bounds each tenant's requests, and lets the commands of tenants take turns in 16 slots. It refuses a change beyond a full
queue after a read. Apply reads only the request IDs of stored changes, and a new controller only their bucket names.

The same flood of IAM changes would have outrun the 128 records of access changes, after which every gateway evicts the keys of all tenants.
The controller now remembers 8,192.

**Cost.** Two more reads of the system range for a change that waits, and one for any other. A bucket's queue is also full at 4 MiB.

**Tests.** `TestTenantCommandsTakeTurnsInTheSystemRange`, `TestChangesBeyondAFullQueueAreNotProposed`, `TestStoredChangesAreBoundedInBytes`,
`TestBurstOfAccessChangesEvictsNoOtherKeys`.

## Continuous bucket changes postponed the bucket's quota

**Symptom.** A key that kept over a second of configuration changes waiting could write beyond the bucket's quota for as long as it did so.

**Cause.** Stored changes ran before the change that marks the quota as exceeded, and newer ones kept being stored.

**Fix.** A change of the quota state or of an account's limits runs next, also between two stored changes. It may pass them: a quota state
names the quota that it was measured against, and every change copies the account's limits when it begins.

**Test.** `TestBucketChangesDoNotPostponeTheQuota`.

## Continuous bucket changes made the operator's changes fail

**Found by** an independent tester of the fix above.

**Symptom.** While 300 clients changed a bucket's lifecycle rules, every `bucket set --quota` failed, with 409 after 6 s or with 503 after 30 s.

**Cause.** A change runs all stored changes of its bucket first, and the tenant kept storing new ones. The operator's request never reached its turn.

**Fix.** An operator's change passes the requests that wait in memory, and runs at most 64 stored changes first. That is a full queue, so it includes
every change that was answered with 503 before the operator's request arrived. Once those are running, it waits 20 s longer before it gets 409.

**Cost.** Beside that flood, the command takes 4 to 10 s on a busy host. It still gets 409 if 64 changes take over 25 s, and can then be repeated.

**Rejected.** Passing the stored changes, as a quota state does. A stored older quota, or a stored deletion and creation, would undo the acknowledged change.

**Tests.** `TestTenantChangesDoNotPostponeTheOperator`, `TestOperatorChangeFollowsAFullQueueOfStoredChanges`.

## Large lifecycle rules could replace the controller

**Symptom.** With 4 MB of rules and 64 ranges, any change of the bucket took about 10 s. A metadata node exceeded its memory budget, and the controller changed.

**Cause.** Every change sent all rules to 64 ranges at once.

**Fix.** All buckets together have 8 MiB of large configurations in flight, in the fair order of tenants. A range keeps its part for at most a second.

**Not changed.** Each range still gets the unchanged rules, so such a change takes seconds. A digest would save the transfer, but a range stores
its configuration as one record, and would rewrite it all the same.

**Test.** `TestLargeLifecycleIsSentToFewRangesAtOnce`.

## Reads of large lifecycle rules could replace the controller

**Found by** a flood of each kind of request, after the fixes above.

**Symptom.** 256 clients that read 4 MB of rules stalled the leader of the system range, and the controller changed in one of two runs.

**Cause.** Such a read cost as much as any lookup, so nothing bounded the results that the leader held. This is inferred: no profile was taken.

**Fix.** The read reserves 8 MiB in its tenant's share at the gateway, so about 11 run at a time.

**Test.** `TestLifecycleIsReadOnlyWithinTheTenantsShare`.
