// Package site copies the versions of a Source into a secondary bucket. Package controller/sites runs it and changes
// roles, peer is the Source of another cluster, and fetch moves the bytes.
//
// # Protocol
//
// Every step is a compare-and-set of the bucket's control record, or is idempotent, so a former Puller is harmless.
//
//  1. Append. Changes become pages of the inbox, in the command that advances the cursor.
//  2. Prepare. The ranges check a page, and open a copy for each multipart version that they lack.
//  3. Fetch. Storage nodes verify and store the bytes. A sealed copy never changes, and stays until its page is finished.
//  4. Release. Once all copies up to a cut are sealed, the control record marks those pages. The rest needs no source.
//  5. Apply. The pages are applied in order. A range stores its last applied page, and ignores that one and earlier ones.
//  6. Finish. The control record drops the pages. A gateway holds an answer until the range's applied page is finished.
//
// A scan reads the same page of the source and of the secondary, in several spans at once, and appends their difference. No scan page
// follows a newer change, because each read begins after the last append of the feed. The scan ends at a cut that was opened after its last page.
// A gap drops the unreleased pages and scans their keys too, so the comparison never misses a change from before it.
//
// Invariants:
//
//  1. Unless the bucket is incomplete, it is at a cut of its source between releases, and once a response has shown
//     a change, every later read reflects the cut that contains it. Diverged and skipped versions are excepted.
//  2. A version has the ID, order, ETag, date, parts, checksum, headers, tags and lock of its source.
//  3. No change weakens an active retention or removes a locked version. Only its release lifts a legal hold.
//  4. If the source has removed a version before it was fetched, no cut that has the version is released: only one after its
//     removal in the feed, or one that was opened after the fetch.
//  5. An incomplete bucket releases each page by itself. It becomes complete at the cut that ends a scan of all keys.
//
// A range can lose its last commands without a recovery. So the ranges count the changes that they apply, and the control record
// those that it releases. If the counts disagree, the bucket becomes incomplete, and is scanned; see Replica.CompareCounts.
// A range that has resumed, or has missed a copy, is unconfirmed, and gateways hold its answers until that comparison.
//
// # Imports
//
// An Importer uses the same steps for a bucket at any S3 service, which has no feed. It repeats a comparison of all keys, a pass,
// in parallel spans; see package importscan. The cursor holds the intervals of keys that remain. The bucket stays incomplete.
//
//  6. A comparison sees the result of every earlier page of its keys: spans are disjoint, and a pass begins or resumes only with
//     an empty inbox.
//  7. A difference that a pass leaves is in its list of skips before the cursor passes its key, or before its page is released.
//  8. A final pass has begun after the request to finish, and neither a recovery nor a loss of its changes has followed.
package site
