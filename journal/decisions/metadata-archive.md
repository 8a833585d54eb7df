# The metadata archive: format, writer and collector

The storage tier alone must suffice to rebuild 10,000 ranges, up to a lag of 10 s, at under 5% of the main job's CPU. Idle ranges must stay
quiet, and no leader, however stale, may delete a blob that is needed. `archive-storage.md` is about the blobs themselves.

## Decisions

**Positions are the witnesses' (epoch, era, progress), not Raft indexes.** With indexes, every election and every checkpoint entry would itself
need archiving. Worse, a harmless rollback that loses only such entries reuses their indexes for commands. Progress counts only entries that change
something, both sides of a split inherit it, and a recovery can compare it with marks and survivors. The price: the export must count exactly as
apply does, so a cursor carries the generation that decides whether a split entry took effect.

**One tail per node, and logs per range.** One blob per range and second would be 10,000 synced, coded writes a second on hard disks. Tails alone
would make each range's recovery read every node's history. A central compactor of tails would need no checkpoint entry, but a new leader could not
know whether its log continues the archive. So each step is compressed twice, which is 0.9% of the CPU. Keeping the compressed frames in memory
would save that; it is inside the noise of a run, and was not built.

**The replicated checkpoint names no blob.** The first design replicated a manifest. It fails twice: a disk image from before a merge, with the same
progress, resumes unnoticed with a manifest of deleted blobs; and a deposed leader's base, which never commits, can supersede the one that the
manifest lists. "The archive restores at least this position" stays true in both cases.

**Deletion follows from the archive alone, by span.** A blob goes when, for each of its keys, a durable base contains its position. That one rule
covers renewed bases, both sides of a split (the wide base stays until both have their own), and epochs after a recovery, whose ranges have new IDs.
Comparing progress alone would let an abandoned branch delete the bases of a rolled-back range that serves, so the rule uses the witnesses' test of
eras. A blob supersedes only if all its shards exist: a failed write can be readable without redundancy.

**Moves wait for a checkpoint, for at most 3 s.** A learner starts from a snapshot, lacks the entries since the checkpoint, and often leads
milliseconds later. Without the wait, a move costs a whole base, with the lag growing meanwhile.

**One gate.** The reclaimer, the sweeper and repair all decide by a confirmed query, and the old copy of a re-encoded chunk is a garbage record. So
the query waits, for up to 2 s, until the range's current position is archived, and otherwise answers "undecided". Scans of volume records are not
gated: the controller needs them to open archive volumes, and a recovery reconciles volumes with the disks.

## Measurements

`dev` on 6 cores of a busy host, main job for 10 s, alternating with a build that does not start the writer. CPU per part, in µs:

| | 1 | 2 | 3 |
|---|---|---|---|
| Without | 193 (disturbed) | 159 | 143 |
| With | 163 | 162 | 147 |

Over 90 s at 38,400 parts/s of 1 KiB, the archive's own functions had 2.1% of all samples, 2.4% of the busy ones: tails 0.83, logs 0.88, bases 0.23.
The lag, sampled 70 times, was at most 1.6 s. The archive held 570 MiB with redundancy at the end (740 at its peak), beside 536 MiB on a metadata disk.

After `upgrade finalize` with 3,005 ranges on 3 nodes, nearly all empty, the first archive took about 6 s. Idle, a node used 6.8-10.4% of a core
before and 7.6-12.2% afterwards.

A collection and audit of 410,000 blobs (`BenchmarkCollection`) took 9 s and allocated 1.1 GB on an overloaded host, mostly in map lookups. That
led to a pause of 300 µs per listed blob, and to pieces of 4 MiB compressed instead of 2 MiB uncompressed.

## What failed

- The audit followed splits through logs only. A right side is restorable as soon as the split is in a tail, so 5 of 10 seeded histories with
  storage faults raised a false alarm. It now skips a range between a split and its next base.
- Of 120 further histories, two failed, neither with lost data. The audit did not accept a base from an era between the checkpoint's and the current
  one (4 of 24 repetitions of that seed); it now waits until the checkpoint is in the current era. And two bases of one progress in different eras
  both stayed, because a history omits eras without steps; the logs that begin those eras now order them. Afterwards 160 histories passed.
- The entry that starts a range's logs was repeated every round until applied. With a commit latency above 100 ms, a repetition would move the hold
  past the adopted cursor, and cause the next gap. Found by reading; apply now ignores a repetition.
- The controller counted lag from before `upgrade finalize`, and warned at once.
- Newly led ranges were left out of the lag for 3 s, so `status` called writes archived that a recovery lacked.
- Of ten faults that were seeded by hand, the first tests missed three: a right side that counts as archived before its split, a merge of overlapping
  logs, and a split entry with an old generation. Each has a test now.

## Left

- A seed fixes the events and faults of a test history, and time is virtual, but IDs and the order of goroutines vary.
- A leader states that an idle range is current if its peers' stores answer heartbeats; it sends no term probe. Just after a pause, a deposed leader
  can state too late a time. That affects the reported time only, and only if its successor has archived nothing.
- Two histories that differ in one uncommitted entry of a restored majority have the same position, as they do for the witnesses.
- The blobs of an abandoned branch stay until the range has overtaken it and begun four more eras.
- The collector lists the whole archive, and audits it for all stores (`check-of-archive.md`); a listing by name prefix would bound its memory.
