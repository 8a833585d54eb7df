# A quarantine needs an end before repair can be conservative

**Problem.** Read errors hid the only copy of a quarantined chunk, and the other members were old images. A reference scan found every referenced chunk, so the next repair
discarded the unread records. A test on real member files showed it. The sound rule, to discard nothing on a scan's word while a quarantine exists, had been
[rejected](gaps-beside-the-scan.md) because a quarantine never ended. The same cause [leaked space](../bugs/recovery-quarantines-deleted-parts.md).

**Decision.** The operator ends a quarantine with `range end-quarantine --accept-loss`. Until then a worker discards unread records only if as many members as a read needs
have a full history, or if no range has a quarantine that can cover the volume.

| Choice | Alternatives | Why |
|---|---|---|
| The worker asks every range just before it discards | A flag in the scan's result, passed through the planner | A member that a scan has made complete later makes others complete, across controller terms and without a new scan. The flag would have to follow that lineage. Discards are rare, and the first range with a quarantine ends the walk |
| The question comes after the proof for referenced chunks | Before it, or cached | A quarantine that begins between the two covers only chunks that were referenced at the proof. In the other order it could cover one that the proof no longer saw |
| A read's worth of full histories | One, as for referenced chunks | One full history lists the chunk, but in a coded volume the hidden shard may be the last that a reconstruction needs. A referenced chunk is skipped in that case; a quarantined one that the target seems to lack is not |
| The command carries the epoch and the last interval end that the controller saw | An empty command | A delayed command would end the quarantine of a later power loss |
| A volume with quarantined bytes is swept once per commit floor | The command clears `is_swept` in all records | That races with running sweeps and must survive a failover. The periodic sweep has no state, and only the volumes that were open at the event have such bytes |
| An ended recovery quarantine is not inherited | Keep the oldest start | The next recovery would quarantine years of orphans again |

**Four places discarded, not one.** The known case was the confirmation of a repair in place. Reading the code for other uses of the scan's verdict found the release of a former member,
and in both of those an index entry whose header has a read error. The tests have all four.

**At first unchanged: the release of a failed disk.** It removes a name from records, and deletes no byte. A disk that returns is compared, and its quarantined chunks are copied.
Blocking the release would make every decommission of a dead node after any power loss depend on giving up *all* quarantined chunks, which loses more than it keeps.

## The release waits beyond the parity count

That argument skipped a case that the controller can see. After a `recover`, a volume can hold acknowledged chunks and have no reference. If all its disks are absent, it is rebuilt empty,
a scan verifies the empty members, and `node decommission` tells the operator to erase the only copies.

| Option | Verdict |
|---|---|
| Wait whenever a quarantine covers the volume | Each dead node after each power loss would need `--accept-loss`. Operators would pass it by habit, and it also gives up referenced chunks |
| Track which members descend from one with a full history | A power loss leaves none, so this is the first option |
| Treat the scan as provisional, as with held deletions | The volume could not be rebuilt, so every empty volume on dead disks would be an outage |
| **Keep the unread disks in the record if they outnumber the parity** | Chosen. The record already lists them, so it needs no new field and survives a failover. It also stops the retirement of the empty volume, which would forget them |

The volume stays healthy. It is scanned again only while such a disk is leaving, because a large cluster would otherwise scan for ever. The last case remains: members that are old images, and
lack only chunks whose commits are lost too. Every running disk then has exactly the bytes that it would have after a power loss without those writes, so only the first option covers it.

## The parity is that of the holders

An [independent check](upload-delegation-check.md#three-other-safety-rules) found that the rule used the current slot count. A volume that was written with 2 copies and is rebuilt empty has 3 members, so both its disks were released.

| Option | Verdict |
|---|---|
| Assume 2 copies for every replicated volume | Two dead nodes would always need `--accept-loss` during a quarantine |
| Store the first member count, and use only that | Nodes of cluster version 4 exit on the field, so their records would stay unprotected or blocked. A volume that got its third copy years ago would block two dead nodes too |
| Have repair count the slots that it fills without a source | Exact, but it cannot be stored before the finalization either |
| **Count the members while the record has no former one** | Chosen. `CountHolders` keeps that count in memory. A term that finds former members uses `initial_member_count`, and without it assumes 2 copies |

The count is true only if no empty member precedes the first former one. So a vacant slot gets no member without a source until an absent one has been replaced; the model fails at once without that order.

**The price.** During a quarantine, two dead nodes need `range end-quarantine` or `--accept-loss` if the controller changes between their rebuild and its scan, and a volume of both was opened with 2 copies or before the finalization.

**Not covered at first.** An empty member beside one that has just returned is like an old image until its comparison has ended. A record that `recover` has rebuilt from its members has no initial count, so a later term assumes 2 holders although only one may have been found.

The model has one quarantined chunk, vacant slots, widening, failovers and both kinds of record. It detects each of five omissions within 135 seeds. Its first version needed 3,192 seeds for three and missed two, because both disks rarely failed before the third copy existed.

**An independent review** found no further gap, but the manual denied these two, and the known issues listed no lost data. Both need no special setting, and only follow a loss of acknowledged commits, which exceeds P1. Neither is unavoidable, so they became a known issue.
The second repeats in the planner's simulator: with one member, no initial count and a dead disk, `CheckRemoval` refuses in the first term and passes in the second. The first was only read.
An adoption could store the data count as the initial count from cluster version 5, which would close the second. That was not tried.

## Adopted records and returning disks

One rule did not cover both cases, and the return of a disk turned out to be two faults. Each of the three has a test in the planner's simulator that failed first. None needs a new field.

| Fault | Rule | Rejected |
|---|---|---|
| A later term assumed 2 holders for an adopted record | Once a volume range has been recovered, a record without an initial count has as many holders as a read needs | An adoption that stores its count protects nothing before the finalization. Applying the rule without a recovery would block one dead node after a power loss |
| A former member that returned no longer counted as unread, so the others were released at once. If it then failed, it was alone and within the parity | Every former member counts, online or not, until its comparison has removed it | |
| A current member that returned in the same boot was *never* compared with the empty ones, because all were complete. The manual had described a short window | For an unreferenced volume in a quarantine, one scan must verify all members. Those whose inventory differs from the largest are compared once more | Requiring equal inventories: an interrupted write leaves too few shards of a coded chunk to rebuild, so it would block for ever |

**The price.** After a `recover` of a volume range, one dead node needs `range end-quarantine` or `--accept-loss` if the controller changes between its rebuild and the scan, and one of its volumes has no initial count.
The extra comparison makes its volume degraded while it runs. Without a recovery, one dead node is released as before.

**Why the model missed them.** Its repair and its release copied the chunk to all online members in the same step. Now a repair writes only its target, the scan and each former member's comparison are separate steps, and a third of the records are adopted.
It passes 600,000 seeds, and detects each of eight omissions within 5,387. It has only replicated volumes, and no member that is online but does not answer.

**Still open.** The only former member can return and fill a vacant slot. The record then names no former member, and an empty one counts as a holder until its comparison. The model omits that step, and a known issue has its test.
Refusing that target would leave the slot vacant for ever on 3 nodes. Keeping the disk as both a member and a former member would close it, but every reader of the two lists, such as the quorum of a recall, would need a review first.

## The price was too high before the finalization

`TestUpgradeWithFailuresBeforeFinalization -long` failed on the assumption of 2 copies. A storage disk was erased and rebuilt, and the cluster was healthy. The controller's disk was erased 2 s later, before the scan had released the former member.
Then a second storage node died. The new term saw two former members and no initial count, so it refused an ordinary decommission for good. The short form of the test had passed, by chance.

| Option | Verdict |
|---|---|
| Keep the refusal, and reorder the test's failures | The test is right: ce83044 completes this history, and nothing was at risk |
| Assume full slots for every record without the count | The model loses a chunk at seed 92, and it would do so for all old volumes for ever |
| **Assume full slots only until the finalization** | Chosen. Until then a controller of ce83044 may take over, and release the same disks. It is a known issue with a test |

After the finalization, the same history still needs `range end-quarantine` or `--accept-loss` if a volume from before it has no referenced chunk.
