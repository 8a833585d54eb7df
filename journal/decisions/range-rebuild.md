# Rebuilding a range that has lost its quorum

## Problem

A range without a majority must be replaced by a new Raft group, from the archive or from a surviving replica. Nothing of the metadata
tier can be assumed to work, old disks and paused nodes can return at any time, and the coordinator can crash or run twice.

## The epoch

| Option | Outcome |
|---|---|
| A new descriptor field, compared before the generation | Not built: the gateways' caches, the directory, redirects and replicas all compare generations |
| The highest known generation plus one | Wrong: gateways know splits and moves that neither the archive nor a survivor has |
| Recovery n starts both `History.epoch` and the generation at n<<32 | Chosen. No comparison changed, and no gateway or storage node restarts |

The epoch is a ballot. A storage node syncs a fence only if its epoch is above all that it knows, and a round needs a majority. So two
coordinators never share an epoch, even with no metadata node in common. Sources are chosen after the fence, so the later round finds the
ranges of the earlier one as survivors, with their writes. Resuming after a crash is just another round; no state is kept.

A rebuilt range has a new ID, a hash of its request. Keeping the old ID would need replica IDs and terms above ones that are lost.

The witnesses keep fences beside the marks. Storing a fence as a mark would erase the count of lost entries that a resumed run reports.

## Which replicas a fence ends

Those whose *first key* is in the span. Ending every overlapping replica would also stop a voter of a healthy left side that is behind a split.
Its right side is fenced at creation instead.

## Keeping the last copy

After a rollback every store has an old replica where the new one must go, and one that is behind a split can be the source of two ranges.

| Option | Outcome |
|---|---|
| Refuse the installation until the old replica is released | Deadlocks when all stores have one |
| The coordinator pins sources and orders the ranges | Needs durable coordinator state |
| A Pebble checkpoint at the fence | Lies outside the inventory and the handling of damage |
| Overwrite atomically if the new range covers the old one; otherwise first move its records under a local prefix | Chosen: a local rule, and one ingestion each |

A fenced replica is deleted once the directory has a leader for each of its keys. That includes an old disk that returns with writes that
the recovery gave up.

## The source

A survivor's whole log is applied, because the lost members may have formed the majority for an uncommitted entry. The price: an entry that a later
leader overwrote takes effect, if that leader's entries are lost too. Its client had been told an unknown outcome, or the outcome of a retry.

Candidates are ordered by epoch, by trust (diverged, unconfirmed), by first key (a right side is newer than its parent) and by progress.

- Raft's order by term and index is wrong here: restored disks can elect leaders, and so have the higher term with the older records.
- Progress alone is wrong too: a deposed leader can have the longest log. The archive has no terms, so unapplied entries count against it only
  if a witnessed mark that is not behind the archive has no later term.
- The first version distrusted every history that had diverged from the highest mark. One late witness of an abandoned history then made a stale
  replica at the common prefix win, without a defect. A history now loses only to a candidate that has the witnessed continuation.

A plan names an archive position, not its blobs. At 2 MiB per piece, the blobs of 9,000 full ranges would take about 300 MB against a message limit of
64 MiB, and the collector may replace them meanwhile. The cost is that each building node reads all manifests and tails once per round.

## Nodes that are only partitioned or paused

No clock-free read can notice a fence, so the guarantee has three parts:

- A restarted store reads the fences with its boot check, before it votes.
- A running majority serves the gateways that still route to it until a claim, a range report or a peer tells it. Its reads are then stale and
  its acknowledgments lost. `--skip-absent-nodes` therefore states that those nodes are stopped.
- It never releases bytes.

The wrong guess was that claims make the last part true by themselves. A deletion is witnessed after 50 ms and archived after 1 s. A leader that is
paused in between has no claim left to send, and would archive the deletion and reclaim bytes that the new range references. So a verdict that permits
a deletion now asks half of the witnesses for a fence, after the archive has the state. A node also reports its idle ranges again after any lapse of
its heartbeats, instead of within 120 of them. This was found by reading, and not reproduced on a cluster.

With more than 31 storage nodes, a majority of all nodes need not intersect half of the 31 witnesses. The fence goes to every node that answers, and the
new range's marks act as fences, so this needs 16 witnesses that have been absent since before the fence.

## Speed

The builder writes the base as tables, ingests them into a temporary Pebble instance without a WAL, replays the steps, and streams a snapshot to each
target, which writes and ingests its own tables. Replaying on every target would cost five replays.

One million versions per second on 60 cores allows 60 µs per version. `go test ./internal/metadata/rebuild -run '^$' -bench . -benchtime 1x` builds one
range of 1 million versions (398 logical bytes each, keys in 3,000 interleaved sequences) on 5 stores. Blobs come from memory. One run, on a shared machine:

| Source | CPU per version, all 5 stores | Versions per second, one range |
|---|---|---|
| Base alone | 21 µs | 129,000 |
| Half in the base, half in logs | 55 µs | 31,000 |

So a replayed command costs about 70 µs, mostly in point reads, and the share of the logs decides. Options of the temporary instance, with half in logs, run
at the same time under a load average of 100:

| Options | CPU per version |
|---|---|
| Pebble's defaults (kept) | 53 µs |
| Bloom filters | 48 µs |
| Bloom filters, no compression | 50 µs |
| The same, with compactions from 16 sublevels | 50 µs |
| The store's own table options | 46 µs |

All are inside the noise. Pebble ignores the filters of the last level, where the base lands. Not tried: sending finished tables instead of records. The five
receivers and the five scans took about 7 and 6 µs per version.

## Under load

A cluster of 5 metadata and 4 storage nodes with 4 MiB ranges took multipart uploads from 150 agents. Three times in a row, nodes were killed under that load
and erased. No plan had a defect. The versions were not read back in this run.

| Erased | Ranges from the archive / a survivor | Versions | `recover` |
|---|---|---|---|
| 5 | 47 / 0 | 110,557 | 6.6 s |
| 3 | 11 / 24 | 101,260 | 7.0 s |
| 5 | 74 / 0 | 255,896 | 6.3 s |
