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

## Cost

The nightly backup on 8 cores of an idle machine, 3,000 agents, 100 buckets, SDK headers, 15 s per run, alternating. The second build differs in one line, with which
CreateBucket enables the feed. No consumer read it.

| | Parts/s | µs per part | Completion p50, ms | Manifest p99, ms |
|---|---|---|---|---|
| No feed | 36,663, 41,177, 42,211, 41,650, 45,052 | 204, 171, 165, 172, 165 | 47, 40, 38, 40, 38 | 260, 205, 187, 189, 195 |
| Feed | 41,320, 41,982, 41,677, 38,017, 41,462 | 181, 176, 179, 188, 170 | 53, 52, 52, 55, 49 | 253, 212, 207, 257, 210 |

The rate is inside the noise. The CPU time rises by about 5%, which I expect to be mostly the 100 rounds a second with three commands each; I have not profiled it.
The round read adds 12 ms to a completion on saturated cores, and nothing to a manifest, where it overlaps the chunk sync. Listings stayed at or below 57 ms with the feed, and restores 59 ms.

On 4 shared cores, a consumer of the busiest bucket saw 2,195 changes 0.69 s (median) and at most 1.77 s after their commit, 16 of its 18 pages ended at a cut, and its copy equaled the listing.
PUTs of 4 KiB took 0.30 and 0.24 ms of CPU without the feed, and 0.32 and 0.25 ms with it.

`BenchmarkChange` on a busy machine, in rounds of 10,000 random keys:

| Changes | Collection and trim, µs each | Slowest round | Empty round afterward | Scan, µs per version |
|---|---|---|---|---|
| 100,000 | 6.5 | 89 ms | 6.8 ms | 13 |
| 2,000,000 | 10.5 | 500 ms | 3.8 ms | 22 |

I had feared the outbox's tombstones, since every record is deleted a second after its write. The existing rewrite of dense spans covers the column, and an empty round does not get slower.
A scan seeks four times per key, for the order from the oldest version and the consumed ETags. One forward pass that reverses the versions of small keys would be faster, if a scan ever limits a backfill.

## Checks

`TestModel` enumerates 0.4, 0.9 and 1.4 million states in 3 s: overlapping collectors with a split, a loss in another range, and a loss in the range of the control record.
Each of 14 omitted rules gives a violation. It has 3 writes, or 2 with a loss. It does not combine a loss with a split or with overlapping collectors, and has one loss.
`TestRandomHistoriesKeepTheInvariants` runs the real collector on real ranges with splits, duplicates and lost responses.
`TestFeedContinuesThroughFaultsAndResetsAfterARecovery` does so on processes, with pauses, kills and `recover`.

Throwaway variants of that test also ended with a copy equal to the listing: with 50 automatic splits and a killed gateway (no reset), after a power loss of all metadata nodes (one reset),
and after a recovery of 7 ranges without that of the control record (one reset).

## Open

- A power loss without evidence resets every feed, and so makes each secondary scan. If a range can prove that it has lost nothing, it should not propose `ResumeRange`; the feed needs no change for that.
- After a gap, a client scans its whole prefix, and skips the changes up to the new scan. Only the second site uses the gap's span.
- A stalled feed or a failing webhook has a metric and an alert, but no health check. Outboxes grow without limit while a feed is stalled.
- A waiting consumer polls the control record, from every 100 ms down to once a second. That is too many reads for 100,000 waiting consumers.
- Not measured: a feed over thousands of ranges, and tens of thousands of buckets that are active at once.
