# An independent check of the feed and the second site

The authors' cluster tests follow fixed scripts, and change roles only on an idle bucket. Their models omit the composition of feed and
puller. So the check put random role changes and recoveries under a load that writes to both sites: `TestSitesConvergeAfterRandomEvents`.

## What was tried
Events: a killed metadata node, a paused storage node, a split at either site, a planned switchover, a forced promotion while both sites
accept writes, an unlinked period, a rollback, and `recover` at either site from an archive that lacks the last writes.
Clients: locked images with If-Match manifests, restores, and nine other operations on ten keys whose contents repeat.

| Checked | When |
|---|---|
| A manifest names no absent image, at either site | Until a primary has lost writes in a `recover` |
| An ETag has one winner across both sites | Until that, or a forced promotion |
| Both sites have every acknowledged locked image | At the end, unless a primary has lost writes |
| Both sites return equal listings, bytes, headers, locks and tags | At the end, after two switchovers |
| A consumer that keeps one cursor through all of this equals the listing | At the end, at both sites |

17 runs reached their end, with 5 to 14 events each, about 190 in all. The last 5 had the consumers. Each site had one metadata node.

## Found
One difference, in one run: after a forced promotion, a noncurrent version had another ETag at the former primary. A lost deletion had made
it current there, and so replaced its consumed ETag. IDs and bytes agree, and no condition gets a second winner from it, so it was first left as a known issue.

A scan now takes the source's ETag back for an unlocked version whose own is a replaced one. The objection had been that a source could then change a stored ETag, but it could already, with
`ETAG_REPLACED`. A replayed `CREATED` does not do so, because a lock that ends later at this site could then block the replacement that follows it. Two differences remain, and no sound rule ends them:

- The version was locked here after the lost deletion. Equal ETags would break the promise that a locked version never changes. Never storing a replaced ETag in a record would avoid
  this, but changes what a single site answers, for the sake of two lost writes.
- A lost write has won against the ETag of the version that is current again. The new primary still offers that ETag. This site must not, or a second write would win against it here.

The first runs waited for the link before each role change. Dropping those waits, so that a promotion meets a running scan, found nothing more.

## By reading only
With the primary's secret, one can forge any page. `applyPage` removes a version only through the lock check, merges retentions upward, and
changes the ETag of a locked version only in the head. No path was found beyond those that the manual names. Forged pages were not sent to
real processes.

## Not reached
Power loss at a site, clock steps, SSE-C and multipart uploads under these events, lifecycle rules, webhooks, and more than one bucket.
