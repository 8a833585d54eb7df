# The recover command

The metadata nodes can fence spans and rebuild them from the archive. The command has to find the nodes without a controller, decide which spans to
rebuild, survive its own interruption, and say what was lost. A wrong "rebuild" loses acknowledged writes; a wrong "refuse" costs one more command.

## Finding the storage nodes

An erased metadata node knows nobody, and `--join` names only metadata nodes. Trusting the archive also needs the *complete* list of storage nodes.

| Option | Result |
|---|---|
| The peers of foreign frames, which `init` uses | Hosts without ports, at most 8. |
| The list in every contact exchange | Estimated 25 KB x 8 exchanges/s x 1,000 nodes = 200 MB/s during an outage. Not built. |
| The node records in the archived system range | Reading them needs the list. |
| Heartbeats that find no controller name one node; its contacts file names all | Chosen. The list travels only when it changes, and announcements omit it. |

The list exists only from cluster version 3, so its absence is also how the command knows that there is no archive, before it writes a fence.

Wrong guess: the contacts would also name all metadata nodes. They name the live ones. After two of five had died under a running controller, the refusal named no node, and a
range that was wholly on dead nodes would have counted as lost. The survey now follows descriptors and the controller's registry too.

## What is rebuilt

The newest descriptors of the answering stores cover the key space, with gaps.

| State of a span | Evidence | Action |
|---|---|---|
| Lost | Erased or fenced voters deny a majority, or a gap; and no metadata node is absent | Rebuilt after two surveys 0.5 s apart |
| Refusing | All voters answer, but are stale, rolled back, diverged or all damaged | Rebuilt after 6 s, since a restart looks the same for a moment |
| Unreachable | An absent node could complete a quorum, or have the newest log | Only with `--skip-absent-nodes` |
| Waiting | A majority answers: election, witnesses, `confirm-disk` | Never, with any flag. The command prints the remedy. |

The witnesses cannot prove that an unreachable node has nothing newer, because their marks lag by up to 1.3 s. So the flag is needed even if they agree with the archive.
The first version needed no flag if `--join` listed only empty nodes, or if erased nodes denied a majority. Wrong guess: one erased node beside two stopped ones looks
exactly like a smaller new tier, and an absent node may hold the only surviving replica. Now an absent metadata node requires the flag, [with two exceptions](check-of-recovery.md).
No flag overrides a cluster that is in contact with nodes that the command cannot reach.

## Interruption and concurrency

A state file would be on one host, and a record in the cluster needs the tier that is missing. The command keeps nothing: a half-installed range has no quorum, so the next run
rebuilds it. The system range comes last. Until then no controller runs and the archive stands still, so the next run can still state the loss of the ranges that the first has built.

Epochs make concurrent runs safe, but each would fence the other's work. A lease in the memory of all answering nodes orders them. It reuses the claims of long copies, and costs 4 s after a kill.

## `confirm-disk --accept-loss`

It served older disks without a hold on deletions and without reconciliation, and was never released. `recover` covers all its cases, from a surviving replica if need be, so it
was removed, with the term skip and the epoch increment that only it used.

## Faults that the first runs found

- Three of nine tests lacked writes that `status` had called archived. A range that had been led for under 3 s, after a split or at the start, was left out of the lag.
- A second disaster about a second after the first needed `--accept-loss`: rebuilt ranges start a new chain, and had no base yet. The command now waits up to 15 s for the bases, and
  otherwise says so. It does not wait longer, because a large cluster serves meanwhile.
- Without a serving system range there are no bucket names, and the report then omitted all object ranges.

## Times

From the kill to exit code 0, on one loaded machine with 5 or 7 metadata and 5 storage nodes, under a backup load, with up to 6,700 versions. One run each.

| Disaster | Seconds | Age of the oldest lost write |
|---|---|---|
| All metadata disks and one storage disk | 4.6, 6.3 | 0.2 s, 0.8 s |
| A majority of some ranges | 4.7, 3.7 | None lost |
| The same, and all nodes killed | 6.7, 5.2 | None lost |
| All metadata disks set back by 10 s | 11.5 | 1.0 s |
