# Many access keys or policies made requests fail

**Found by** an independent tester.

## Deleting many buckets stalled a cluster with many keys

**Symptom.** With 30,000 access keys, the concurrent deletion of 1,000 buckets gave all tenants `503` for about 10 s.

**Cause.** Each deletion decoded every access key in the system range, and heartbeats waited for that.

**Fix.** From cluster version 6, the system range indexes grants by bucket name. Before that a deletion must write the same records
as the previous release, so it still scans the keys, but decodes only those whose record contains the name.

**Cost.** One small record for each key and granted bucket. The command that finalizes the upgrade reads all keys once.

**Rejected.** An index in memory would have to be rebuilt after each restart and snapshot, in apply.

**Tests.** `TestBucketDeletionDecodesOnlyKeysWithAGrant`, `TestGrantIndexFollowsTheGrants`.

## ListPolicies failed for a very large account

**Symptom.** With about 40,000 managed policies that have the longest names, paths and descriptions, every page got `503`.

**Cause.** Each page read all policies of the account, and that result exceeded the 64 MiB of a message. ListUsers and the count of
a built-in policy's attachments read all users in the same way.

**Fix.** The gateway reads 128 records at a time from the marker on, until its page is full. The query had these parameters already.
With only that, 256 concurrent pages of 1,000 policies took a gateway to 1.1 GiB, so a listing now reserves memory in its tenant's share.

**Cost.** Policies are now in the order of their names, not of their paths. Keeping the old order would need a scan of the account
for each page, or another index. A page of over 128 entries is no longer one snapshot.

**Tests.** `TestListingsReadBoundedPages`, `TestListingsReserveTheirMemoryBeforeTheyRead`.

## `key list` had no pages

**Symptom.** By computation, it failed at some hundred thousand access keys, because one response held them all.

**Fix.** The command asks for pages of 1,000 keys or 1 MiB. The page is inside the formerly empty message, because the token API of
an older node refuses an unknown field of the request itself.

**Test.** `TestAccessKeysAreListedInPages`.
