# A conversion filled the disks, and skipped the archive

**Found by** an independent tester.

## Full disks

**Symptom.** A conversion took disks from 84% to 95% within seconds. Writes then got `507` until the old shards were reclaimed, after `reclaim-delay`.

**Cause.** The limit of 90% was checked only when a task started, against the last report. The disks admitted whole volumes up to the clients' limit. Re-encoding had the same mistake.

**Fix.** The disk refuses re-encoded shards from 90%, and counts those in its queue. Targets avoid such disks. The rewrite of a member no longer takes a disk past 95% either: it compacts in place instead.

**Rejected.** Reserving a source's size in the planner. A source can be larger than the space under 90%, and would then never move, while a partial move frees space for the next.

**Cost.** The chunks in progress at a refusal leave orphans until the next sweep. A node of the previous release still admits up to 95%.

**Tests.** `TestConcurrentReencodedShardsLeaveSpaceForClients`, `TestConversionTargetsAvoidDisksThatRefuseThem`, `TestReclaimingLeavesTheSpaceOfClients`.

## The volumes of the metadata archive

**Symptom.** `status` called all volumes converted, but a decommission was refused, because an archive volume needed as many nodes as the former code.

**Cause.** The conversion neither moved nor counted archive volumes, and an idle range keeps its snapshot.

**Fix.** The archive's collector writes each blob of such a volume again under the same name. It deletes the former one after two listings with a durable copy, so that no concurrent listing misses both.
The sweep retires the emptied volume, which counts as remaining until then.

A second tester found that this went on during an outage, while `status` called the conversion paused. With fewer than 8 live nodes the blobs became copies, which took over twice the space
and were never coded again. A pass now deletes such a copy and ends, as it does for another outdated code.

**Rejected.** A new snapshot of each affected range: it reads the range, and does not cover the blobs of ranges that have split or diverged.

**Cost.** A conversion takes at least 30 s. A partly written blob keeps its volume until the collector deletes it, after 15 minutes.
`TestConversionKeepsShardsUnderFaults` waits for the next conversion before a fault, so it is slower. Most seeds took about 3 minutes, but one was still injecting faults after 8; that was not traced.
One node copies the blobs, one at a time, for 5 s of each pass, which is slow for a large archive.

**Tests.** `TestConversionMovesBlobsOnceTheirCopiesAreDurable`, `TestConversionLastsUntilTheArchiveVolumesAreRetired`.
