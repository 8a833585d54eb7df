// Package feed collects the change feed of a bucket: the log of its version changes, ordered by a counter and not by a clock.
//
// Apply adds each change to the outbox of its range, in the batch of the mutation. The control record, under the bucket's first
// key, holds the round, a number that only grows. A gateway reads the round after the body of a write has ended, and puts it into
// the command. If that read takes too long, the command goes without a round: the feed never refuses a write.
//
// The leader of a range requests a round each second while its outbox is not empty, so an idle bucket costs nothing. The
// collector runs on the leader of the control record. One round has these steps:
//
//  1. It opens round R. From then on the control record refuses the segments of every other collector.
//  2. It trims the changes of the last round's segments from the outboxes.
//  3. It reads all outboxes. Of each key it takes the changes in order, up to the first whose round is not below R.
//  4. It appends them as segments. The last one ends in a cut if it has read every outbox to its end, and has taken no
//     change without a round. If a round is full, the next ones read only the keys that it has left.
//
// Invariants, which model_test.go checks:
//
//  1. Each change enters exactly one segment, in commit order per key.
//  2. If change B precedes a cut, and A was committed before the body of B ended, then A precedes it too. B is any change except
//     of a lock or tags. Proof: B read its round before R was opened, so invariant 3 covers A.
//  3. Every change that was committed before R was opened precedes the cut of R. A read of an outbox waits for the writes that
//     have a commit time, so the cut also covers every commit time up to its resolved time.
//  4. Segments are dropped by age and by total size. No consumer delays a write or the reclaiming of bytes.
//  5. A position continues without loss, or meets a gap: a span of keys that the consumer must scan. A range that may have lost
//     commands adds a gap for its keys, or for the whole bucket if it has the control record. The first cut that is opened afterward
//     follows the gap. Until then, invariants 1 to 3 do not hold for those keys: changes can repeat, be missing, or be lost ones.
package feed
