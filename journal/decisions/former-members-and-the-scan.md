# One rule for releasing disks

## The problem

Thirteen known issues had one cause: the planner and repair tried to prove from disks alone that a disk was not needed. Two of them lost data. A volume was
rebuilt from an old disk image while the only current disk had failed; its members then agreed with each other, counted as complete, and `disk drain` or
`node decommission` released the last copy. Each earlier fix had added a record of what a comparison had omitted (unchecked members, uncompared disks,
full comparisons, untracked rebuilds), and each new record blocked some harmless drain. A member's state was spread over five slot sets and seven side maps.

Disks that agree cannot prove anything, because an old image knows of no loss. Only the part records can.

## The rule

Package `volumestate` holds it, without I/O. A member is complete if it was opened in this boot, was compared with a complete member, or passed a reference scan.
The record names every replaced disk until a scan has verified all current members. A disk that cannot be listed is also kept while any volume may lack chunks.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the list lives | The existing field of unchecked members, renamed. It needs no new cluster version, so one mechanism serves before and after finalization | A new field with the slot: nodes of version 4 stop on it, which would have kept the old mechanism alive until finalization. The disk knows its slot anyway |
| Whether a former member degrades its volume | No. Health depends on complete members only | Yes, as unchecked members did: every move would be a warning for the duration of a scan |
| Whether every restart needs a scan | No: a comparison with a complete member stays a proof | A scan for each restarted node makes a rolling restart take one scan per node, and could not run while most metadata nodes have the previous release |
| Existing volumes | *Untracked* until scanned. Version 5 stores a flag; before it, the result lasts for the term, and the scan runs only when an unread disk is to be released | No flag at all: one full scan after each failover, for ever. Degraded until scanned: blocks the rolling upgrade that makes the scan possible |
| A volume with no disks and no references | Rebuilt empty, by an ordinary repair that needs no source | A tombstone: shards that remain of a coded volume would be kept for ever, as members without a record are |
| A member whose damage hides records, when no other is complete | The scan returns its digest, and the repair discards the records only if the digest is still the same | Trusting the boot ID: a read error between the scan and the repair would discard a referenced chunk |
| Accepting a loss | In the planner's memory, for the number of chunks that the last scan missed | In the record: needs version 5, so a decommission after a loss and the finalization would wait for each other |
| A stalled archive | After 15 s the scan ends, completes members, and releases nothing | Waiting, as the first version did: see below |

Archive volumes have no part records, and keep the comparison of all members. A controller of version 4 expects the same, so both use one branch of repair
(`relies_on_scan` unset). The new planner trusts an old worker as far as the old planner did, and marks a volume untracked if such a worker replaces a member without naming it.

One release still happens without a scan. A disk holds one member of a volume, so a former member of another slot must go before its disk can be a repair's target.
With no other target, the scan would wait for the repair and the repair for the scan. That member is listed and compared chunk by chunk, with the owner ranges' answers.
[Three gaps](gaps-beside-the-scan.md) that were found later concern this drop, failovers and quarantined chunks.

## The model

`volumestate/model_test.go` runs 10,000 seeded histories of 250 steps in about one second. It keeps the true chunks on six disks, with pending commits, old images, restarts,
failures, rebuilds, failovers, recoveries, and an initial period under the old rule. After each step, every member that counts toward health must have every chunk that is
or can become referenced, and no releasable disk may hold a needed shard. At the end, a volume of copies whose chunks still exist must become healthy and release its former members.

| Seeded omission | First seed that shows it |
|---|---|
| A replaced disk is not named | 0 |
| A repair that skipped a chunk makes its target complete | 5 |
| A comparison of all members makes them complete | 17 |
| A scan result counts for a member that has restarted since | 20 |
| A scan does not raise the commit floor | 33 |
| A disk that cannot be read counts as empty | 43 |
| Complete members suffice to release a former one | 269 |
| Volumes of an earlier release count as tracked | 1,878 |
| A scan verifies members while deletions are held | 2,301 |

The model is of the rule and not of the planner, whose own tests and those of `repair` on real member files cover the wiring.

On real processes (3 metadata and 6 storage nodes), two holders of a locked object were restored from older images while the third stayed down. On ce83044 its decommission ended at once,
`status` was healthy, and the object was lost with that node's disk. With this rule the decommission waited and named the key, and ended 11 s after the node had returned, with the object
readable. It did the same at cluster version 4, after ce83044 had rebuilt the volume.

## Wrong guesses

- I expected the model to detect an unnamed replaced disk at once. It did not in 4,000 histories, because the rule for unread disks also prevents that loss.
  What the list adds is redundancy at the time of release, and the model needed a check for that.
- I expected the rule for complete members to make the scan before a release redundant. It is, except for proofs inherited from the previous release and for recoveries.
- After a failover, moves began before the disks were inspected. No member was known to be complete yet, so their targets needed a scan, and a healthy drain showed 8 to 11 of
  63 volumes as degraded. The comparison of all members had hidden that. Repairs now wait for a running inspection if no member is usable.
- The scan first waited without a limit for the archive. A simulation test that blocks the witnesses, and so the archive, then never became healthy after a restart of the storage nodes.
- A member on the previous release could at first be verified only by its digest, which one orphan chunk changes. A decommission beside such nodes never ended; the scan now lists their members.
- Moved members stay on their disks until a scan, so the rebalancer would have kept moving from the same disk. It subtracts their size.

## Cost

A drain, a decommission, and health after a restart of all storage nodes take one scan longer, which is at least 5 s. A drain now also waits while another member of
one of its volumes is absent. After a recovery it waits for `range resume-deletions`.

## Lines

Without tests and generated code:

| Package | Deleted | Added |
|---|---|---|
| `controller/volumeplanner` | 697 | 1,124 |
| `storage/repair` | 449 | 245 |
| `volumestate` | | 342 |

The deletions are `unchecked.go` (174), `former.go` (64), `uncompared.go` (66), `repair/missing.go` (142, the polling of torn and omitted shards), the proofs by majority
and by full comparison, four of the side maps, and the branches for cluster versions below 4. The total grew, against the estimate of 300 to 400 lines less:
scheduling the scans takes 300 lines, and naming and accepting a loss about 150. Neither existed before.
