# A quarantine needs an end before repair can be conservative

**Problem.** Read errors hid the only copy of a quarantined chunk, and the other members were old images. A reference scan found every referenced chunk, so the next repair
discarded the unread records. A test on real member files showed it. The sound rule, to discard nothing on a scan's word while a quarantine exists, had been
[rejected](gaps-beside-the-scan.md) because a quarantine never ended. The same cause [leaked space](recovery-quarantines-deleted-parts.md).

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

**Not changed: the release of a failed disk.** It removes a name from records, and deletes no byte. A disk that returns is compared, and its quarantined chunks are copied.
Blocking the release would make every decommission of a dead node after any power loss depend on giving up *all* quarantined chunks, which loses more than it keeps.
