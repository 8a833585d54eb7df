# Bucket usage and quotas

## Problem

Billing needed a full version listing. Apply had just stopped writing a record for each CommitPart, and counters must not bring that back.

## Where the counters live

| Option | Verdict |
|---|---|
| In the range state | It is written with each batch anyway, but a split copies it, every query decodes it, and a view's state need not match its records. |
| One record per bucket and range, updated by each entry | With a bucket for each customer, an entry touches about as many buckets as it has parts: a write per part again. |
| Items in the part log | No extra write, but a query would replay up to 4 MiB per range. |
| **Totals, and a log with one record per entry** | Chosen. The log is added to the totals after 32 to 512 entries, four for each of its buckets. |

The log reuses its keys under a new generation, so it leaves no tombstones. Totals are signed: at a split the left side keeps the divided
bucket's total and the right side starts at zero, so a split scans nothing. Usage by range or by prefix is therefore not available.

Only the chosen option was measured, in CPU profiles of the apply benchmarks on a heavily loaded machine: 80 ns per CommitPart (3 million), and
0.9 µs per entry. For three replicas that is 0.3 µs per part with 64 parts to an entry, and at most 3 µs with one, of about 125 µs in the main job.
The profiles omit the flush and compaction of the log's records. An abort now reads its upload's parts, to learn their size.

## Backfill

A record is counted exactly if its key is below a cursor in the range state. Writes continue during the backfill, and update the counters
only behind the cursor. It is a record key, not an object key, because one key can have tens of millions of versions. Both sides of a split inherit it.
A range that has never had a version starts complete, so a new cluster proposes nothing.

## Quotas

No range knows a bucket's total. Gateways could each poll it, which costs gateways times ranges and lets them disagree. Dividing the quota among
ranges would give a hard limit, but refuses early in a hot range. Instead the controller sums usage every 2 seconds, with one query per range, and
writes the result into the bucket's configuration. The price is an overshoot of 2 seconds of writes, and that a refused body is stored, and then reclaimed.

The fast path of CommitPart assumes that a new part number of an open upload has no fence. A quota breaks that: a refused part is garbage, and its delayed
duplicate would commit once the quota is raised, after which the reclaimer deletes an acknowledged part. The range state therefore records the newest
refused write ID, and older ones read the fence.
