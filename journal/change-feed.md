# The change feed

## Problem

A catalog found changes by listing the bucket all day, and a second site needs more than a list: it must never show a manifest whose
image has not arrived. The two are in different ranges, there is no transaction across ranges, and no promise of this store depends on
a clock. So the log needs *cuts*: positions that hold every write that had been acknowledged before the body of an included write ended.

## Options for the order

| Option | Why not |
|---|---|
| Merge the ranges' Raft logs | No order across ranges, and a consumer would pin log truncation |
| Read each range's high-water mark, then read again | The second pass covers the predecessors of the first, but takes new writes whose predecessors need a third. It never converges under load |
| Cut at a commit time | Commit times are intervals. Two overlapping ones can be in the wrong order, so every write would have to wait out the uncertainty |
| Hold writes in all ranges while a cut is taken | One slow range would stop the bucket |
| **A counter that each write reads after its body** | Chosen. One linearizable read per write, shared by concurrent writes, and overlapped with the chunk sync |

These were reasoned through, not built.

A write whose read takes 250 ms goes without a round, and its round ends in no cut. I tried to save the cut by deferring such a change by one
round, when all its predecessors are certainly collected. That is wrong: a later write *with* a round can depend on it.

## Decisions

**The outbox record is the encoded change.** Ranges and the collector pass it on as bytes. Only consumers and the trim decode it.

**A round has several segments.** One segment of 100,000 changes would be a command of 20 MB, and the limit is 8 MiB. Segments of one size
with a cut only after a complete pass would starve a bucket of thousands of ranges, whose pass alone collects more than a segment. So a
round appends a segment per 128 KiB, each visible at once, and only the last can be a cut. The next round trims all of them. A failed append must end the
round: the next segment would carry the same number, and be taken for a duplicate.

**Trims name their records.** "Everything up to sequence S with a round below R" is shorter, but a late duplicate can delete a record
that a since-trimmed record of a later round was shielding.

**A gap is an ordinary record.** The first design kept an acknowledged recovery epoch in each range, and chose a new feed ID when the control record
was recovered. Instead, a range that may have lost commands writes a gap into its outbox, and the usual trim acknowledges it. Splits need no rule.
The range of the control record appends the gap as a segment. Its segment numbers come from the range's sequence, which jumps at a loss, so a cursor inside the lost
segments falls into the hole and meets the gap. The retained changes survive a recovery, which a new ID would have made unreachable.
The same hook serves `ResumeRange`, which the first design had missed: a majority that restarts without evidence can have lost commands. The price
is a scan after such a power loss, although usually nothing is lost.

**A cut proves that all ranges have the feed.** A consumer therefore starts at a new cut, and needs no lookup in the system range. It also makes `cursor=now`
exact: no change from before the request follows it. It costs up to a second.

**Gateways learn of a feed from an outcome.** Their bucket cache holds only immutable fields. The first write of each gateway has no round, which
delays one cut. The access key cannot wait for that, since the audit trail would have holes, so every command that can change a version carries it (23 bytes).
Parts carry nothing.

**A round's read outlives its writes.** My first version canceled the query after 250 ms. That is also the client's hedge delay, so a gateway would never have found
the successor of a paused leader, and no cut would have followed. Now only the waiters time out.

**Feed commands have no commit time.** A read of a key waits for its stamped commands, so each round read would have waited for the segment in flight.

**Empty segments replace each other, and dropping one resets nobody.** A poll of an idle bucket requests a round, so that its resolved time advances.
Without the first rule a week of polls would leave 600,000 records, and without the second a consumer of an idle bucket would be reset after the retention.

## Found after the first landing

A demoted primary keeps its feed, and a secondary applies pages without adding to it. After a switchover and back, an old cursor continued
without the changes in between. Leaving the role of secondary now adds a gap.

## Checks

`TestModel` enumerates 0.4, 0.9 and 1.4 million states in 3 s: overlapping collectors with a split, a loss in another range, and a loss in the range of the control record.
Each of 14 omitted rules gives a violation. It has 3 writes, or 2 with a loss. It does not combine a loss with a split or with overlapping collectors, and has one loss.
`TestRandomHistoriesKeepTheInvariants` runs the real collector on real ranges with splits, duplicates and lost responses.
`TestFeedContinuesThroughFaultsAndResetsAfterARecovery` does so on processes, with pauses, kills and `recover`.
