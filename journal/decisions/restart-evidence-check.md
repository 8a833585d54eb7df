# Independent check of the restart evidence

[Restart evidence](restart-evidence.md) lets a store skip recovery. This check read the source for what that trusts, and aimed histories at each part.

## Faults

| Fault | How it was found | Fix |
|---|---|---|
| A plain `confirm-disk` let a boot with a mark vote however many witnesses were absent. If 4 of 5 were, they later proved an image of the previous boot by themselves, and one restored disk lost a committed write. | The earlier entry lists the late numbering as not covered, without its consequence. A script ended in "replicas applied different entries". | A confirmation excuses witnesses only while they are too few for a proof. Half of them always are. |
| Two copies of a store on one host wrote the same page. The original could then look stale, and interleaved stores could pair its boot ID with the copy's lower sequence. | Reading | The mapping holds a lock, and the second copy runs without a mark. |
| With half of the storage nodes down and one metadata node restarted, `status` said that reads and writes fail, while the other two replicas served. | Reading the headline's table | The controller reports `replicas_awaiting_witnesses`, a warning. The first name, `nodes_...`, would have let quarantined stores be pruned, which goes by the prefix. |
| The test of a crash without one node of each tier had failed once. | See below | The log line that it waits for follows the synced record. |

## The test that failed once

It passed 50 of 50 runs at a load average of about 50. The first guess was wrong: a storage node that has not joined acknowledges a boot without a sync, but
a trace with a delayed join showed that no such node is ever asked.

The same trace showed boots numbered at 3 witnesses and then at 4. The count of 4 was logged before the record that names them was synced. A crash in between leaves
a record with the first 3, all of which must confirm, and the test keeps one down. With 3 s injected before that sync the cluster did not resume; after the fix it did, twice.
The original failure left no log, so this is a cause of that symptom, and not proven to be the one that occurred.

## What held

- Votes, terms, entries, term floors, snapshots, removals and membership changes all commit through the sequence. Rounds only delay proposals. The other syncs are the scrub
  position, the barrier before an ingestion and the shutdown record, which nothing acknowledges.
- A term probe is confirmed only by a replica that has recovered and knows a leader, and a term is published before any message of it leaves.
- A directory replaced under the running process and an image on a host without a mark both refuse beside a lagging replica, also after a further clean restart, and
  `confirm-disk` fails. The write is there when the third node returns.
- A full tmpfs, a removed file and a file of another user each leave the store without a mark. An existing mark still advances on a full tmpfs.
  By systemd's manual, `PrivateTmp` and `PrivateDevices` keep the host's `/dev/shm`, and logind's `RemoveIPC` spares system users; the unit was not run.
- Nodes rolled from 1a5c041, back, and forward again number no boot before `upgrade finalize`, and a majority resumes after a crash afterward.
- The simulation test that now expects the newest version is as strict: its read by version ID fails on the first definitive answer other than 200, and the refusal before
  the newer disk returns is still required. The two operator tests that erase host memory keep all their assertions.

## Marks of stores that are gone

Temporary clusters keep their marks in a directory of their own, and remove it. A node removes none: an erased or quarantined store can return as an image, and only
the mark shows that an image of the latest boot is stale, which keeps a confirmation from accepting it. The cost is one page per replaced store until the host restarts.

## Left

- `--skip-absent-witnesses` still allows the first history, since witnesses that were never told cannot object. Its remedy now says to restore no disk before they have
  returned or been erased.
- With no majority of the storage nodes, two of three metadata nodes that restart one after the other stop the cluster, where 1a5c041 served on. The flag ends that, and
  decommissioning ends it for later restarts.
- 1a5c041, started on a finalized store, can vote until it learns the cluster version and exits, and does not advance the sequence. That matters only if the disk is then restored.
