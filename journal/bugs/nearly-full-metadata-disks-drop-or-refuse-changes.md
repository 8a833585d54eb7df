# Nearly full metadata disks drop or refuse some changes, and admit too many others

**Open. Found by** two independent testers of the [space checks](space-checks-admit-repeats-and-refuse-internal-commands.md), on metadata disks that were small tmpfs mounts.

| Symptom | Cause | Rejected, by reasoning alone |
|---|---|---|
| Enabling object lock got `503` behind another change, the disks fell to 25 MiB, and the bucket never got its lock | `runStoredChanges` dequeues a change that the space check refuses | Admitting it: a tenant can store thousands. Keeping it queued: it blocks the bucket's later revocations |
| 3,574 PutBucketPolicy requests took a disk from 140 to 90 MiB in about a minute, and the node did not start again. With PutBucketTagging it started. A user's policy can also shrink by one byte per request at every level | A change that may be a revocation passes down to 32 MiB, however often it is sent | Refusing policies from 160 MiB, or shorter ones under 32 MiB: both refuse real revocations |
| A bucket policy that took a right away got `507` at 25 MiB, and at 100 MiB in a bucket with 27 KB of lifecycle rules. So did SetDefaultPolicyVersion at 25 MiB | The check compares sizes, not rights | Admitting every shorter bucket policy: each counts as a copy of the bucket's settings, and a policy can shrink thousands of times |
| `ApplyPage` is refused under 32 MiB, while reads and a promotion wait for the released pages | The disk can pass two levels during one release. From the code: 28 sudden drops to 25 MiB under 8 busy links blocked no read | Admitting it: the rest of a release can exceed 32 MiB, and the node's exit stops every bucket |

**Proposed fix.** Give each account a small budget of bytes per minute below 160 MiB, and admit any change of an existing policy within it. That would replace the size comparison, and address the second and third rows.
A stored change could then stay queued if revocations may pass it, as they pass a waiting object lock. A release could reserve its space before it begins.

**Not a bug.** A planned promotion into a secondary with critical disks waits, because the link is blocked and cannot confirm the last write. It loses nothing, and its error leads to `site status`.

**Tests.** `TestKnownIssueStoredChangeIsDroppedOnAnExhaustedDisk`, `TestKnownIssueTenantChangesUseTheSpaceThatARestartNeeds`,
`TestKnownIssueLowMetadataDiskRefusesAStricterBucketPolicy`, `TestKnownIssueExhaustedDiskRefusesThePagesThatReadsWaitFor`.
