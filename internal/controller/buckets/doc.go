// Package buckets carries out bucket changes and rollbacks, and enforces quotas.
//
// A change is recorded as pending, written to every range of the bucket (64 at a time), and then published and acknowledged.
// Changes to one bucket queue. If a range is unavailable, the request ends in 503 and the change completes when the range
// returns. DeleteBucket first freezes the empty ranges, which answer writes with 503 meanwhile, and unfreezes them if another
// range holds a version, a delete marker or an upload.
//
// The work of a change is that of its admission.Owner: its commands take turns with those of other tenants, and its memory
// counts in its tenant's share. Changes of the quota state and of an account's limits precede all waiting changes of their bucket,
// and an operator's change follows at most one full queue of stored ones.
//
// CreateBucket for the name of a deleted bucket first copies the unexpired outcomes of that bucket's request tokens, in pages
// of at most 2,048 outcomes or about 1 MiB. It therefore needs the old bucket's ranges, and its time is proportional to that
// bucket's writes and deletions of the last 2 hours (48 hours for those with x-amz-client-token): 3 to 5 s for 500,000 outcomes
// and 20 s for 2 million, with a whole development cluster on 4 shared cores and tmpfs. After 30 s the client gets 503, and the
// creation continues.
package buckets
