# The space checks admitted repeated requests, and refused commands that reads need

**Found by** an independent tester of the [first fix](bucket-changes-and-links-fill-metadata-disks.md), on metadata disks that were small tmpfs mounts.

| Symptom | Cause | Fix |
|---|---|---|
| One tenant's DeleteBucket requests took a disk from 200 MiB to the node's exit in 10 s | Each freezes and unfreezes a nonempty bucket, which copies 1 MB of lifecycle rules several times. That outran the heartbeats below 32 MiB | A change stops at 160 MiB if it and the bucket's settings exceed 16 KiB |
| 74,000 DeleteBucketPolicy requests used the last 30 MiB in 4 minutes. Disabling a key again also grew the disk | Revocations passed at every level, and each stored an outcome | A tenant's revocation is exempt only if the policy, key or user is there to be removed |
| After a power loss, a secondary with 200 MiB free answered `503` and could not be promoted | The list of link commands lacked `ConfirmRange` | It passes at every level |
| Enabling object lock never completed after its `503` | The stored change was checked again when it began, and was dropped | A stored change passes down to 32 MiB |
| Downloads were missing from an account's usage | A refused `PutUsage` loses the pending values | It passes at every level. It replaces one small record per account every 30 s |
| DeleteBucketEncryption was refused earlier than the manual says | It was not listed | It is listed with the other deletions |

**Rejected.** Answering a repeated removal with success but without a proposal: its token would have no outcome, so a delayed retry could remove a later policy.
Admitting stored changes at every level: a tenant can store thousands before the disk reaches a level that refuses them.

**Cost.** Under 32 MiB, a revocation that is in force already gets `507`. Under 160 MiB, a bucket with large settings gets no new policy. No format changes.

**Left.** A stored change is still dropped under 32 MiB, or under 160 MiB if it is large; the manual says so. A tenant can shrink its policies by one byte per request at every level.

**Tests.** `TestLowMetadataDiskRefusesChangesThatCopyLargeSettings`, `TestExhaustedMetadataDiskRefusesRepeatedRevocations`, `TestCriticalDiskStopsALinkButNotItsPromotion`,
`TestStoredChangeCompletesOnALowMetadataDisk`, `TestExhaustedMetadataDiskLosesNoUsage`. `TestExhaustedMetadataDiskAdmitsRevocationsAndNewNodes` removed a policy that did not exist, and now sets one first.
