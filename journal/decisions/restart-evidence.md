# Proving that a restarted disk is current

## Problem

[Restart recovery](recovery-quorum.md) treats every restart as a possible restore. One dead node and one restart stopped a range of 3 until an
operator confirmed the disk, and so did a crash of all nodes with one of 5 absent. Each such stop also quarantined the chunks of interrupted uploads for good.

Worse, four histories had no exit:

| History | Cause |
|---|---|
| A lost WAL tail, a lagging replica and a truthful confirmation, before the current replica returns | The two elected a leader, which committed the conflict with the witnesses in a higher term. That log then won every election. |
| One old copy that had been started, beside two current disks | The same |
| A restore of all disks but one storage node's, which returns late | The conflict was replicated state that nothing cleared. |
| A restart with half of the storage nodes gone | No majority of the witnesses, and no controller to decommission them |

The model check had never run the witnesses: a missing callback switched the protocol off. With them it found a relative of the first history at seed 129:
restored disks elected a leader in an idle range, where no progress differs, and it exchanged messages forever with a follower that had committed another entry.

## Ask the witnesses before the election

| Option | Verdict |
|---|---|
| Undo the entries of a suspended leader | Needs a rewind of committed entries, and comes too late: that leader may have overwritten the last copy of an entry whose commit a follower had not learned. |
| Compare each candidate's progress | Progress counts applied entries. For the rest of the log it depends on splits and generations. |
| Marks carry a log position, and a restarted replica votes for no log behind it | Chosen. It is Raft's own comparison, and a rolled-back majority changes nothing but its terms. |

The position is that of the last applied entry, not of the last command; otherwise idle ranges still fork. A store without evidence also votes nowhere while
any of its ranges lacks its witnessed entry on all voters that answer. Otherwise the ranges that are not behind would run on, and outdate the newer disks.

A copy of all disks can still serve, since its witnesses agree with it. One of its disks, left beside two current ones, could win by its term, or even hold other entries
at the same terms and indexes. Marks therefore carry the eras, and a store does not vote if it was in another era at the same progress, or if its log is
ahead of the witnessed entry without containing it. It reports its logs as empty, so the others recover without it. At first a proven disk skipped this comparison; a script
showed that the copy's own mark and a confirmation prove it.

## Evidence

| Question | Decision |
|---|---|
| What is counted | A record of its own in every synced batch. Pebble's sequence number was rejected: the MANIFEST can be ahead of a lost WAL tail. Snapshots count too, because their response is an acknowledgment. |
| The mark | Three stores to a mapped tmpfs page after each sync: 9 ns, and no system call. |
| Why the mark is not enough | The disk can run on another host, and return as an old image. Hence the boot numbers at the witnesses. |
| When a boot takes its number | As late as possible. An old copy that cannot recover then leaves the evidence of the current disk intact. |
| An unfinished recovery | A record per replica says in which boot it had recovered. A list of the unrecovered ones would have to be synced before each snapshot. |
| Confirmations that arrive late | Storage nodes start at different times. A witness remembers the boot that it has replaced, so it can confirm after the registration too. |
| Changing witnesses | The former majority stores the new list first. Without that an old image registers at former witnesses, and the disk that it has replaced still passes for current. |
| An image from before the first number | It does not know that it needs one. Recovery reports carry the witnesses of their senders. |

The price: a restarted node votes only once a majority of the storage nodes has answered. Keeping the numbers at the peers would avoid that, but a peer that is restored and recovers
forgets them, and a dead peer may be the only one that knows.

## Exits

A plain confirmation excuses absent witnesses only for a store with a mark. A clean shutdown does not suffice, because copies are made of stopped nodes.
Without a mark it takes a flag, so that no history that was refused before is served now by the same command.

A late witness still suspends a serving range: to serve on would sweep the bytes of the lost writes before anyone has decided. `--accept-loss` raises the epoch.
At first the command returned at once, and a restart a second later met the old marks again; it now waits until all ranges have served for 3 s.
A plain confirmation resumes it only if all witnesses answer and none objects any more.

## Checking

The model check has 10 witnesses of which 5 are listed, replaces them, restores one, loses answers, moves nodes between two hosts, erases host memory, and stops nodes cleanly. A fifth
of its schedules stays at cluster version 2, and a fifth reaches version 3 on the way. 5,000 schedules had no failure, with 61,825 writes, 9,033 restores of two disks,
1,153 replaced witnesses, 5,913 crashes of proven boots and 4,519 refused rollbacks.

Random schedules expose the removal of the boot numbers and of the count within seconds. "Evidence ends an unfinished recovery" took hundreds of schedules, so it and the other rules have scripts.
Of 19 further mutations of the source, the scripts at first caught 12; they now catch all.
Most schedules must lose their marks: otherwise the witnessed positions prevent the loss that a broken rule would cause, and hide it.

On one machine, 7 + 8 nodes with 5 replicas were killed under the main job with 300 agents, and the controller's node and one storage node stayed down. All 30 ranges
served after 4.7 to 7.0 s in 5 runs, and none of 14,126 acknowledged versions of a second client was missing.

## Not covered

- An image from before the first number is noticed only if a peer that answers it is numbered, which all are within about a second of `init` or `upgrade finalize`.
- A boot that the operator has let skip its witnesses is numbered at those that answer, and at the others when they return.
- A diverged disk is recognized only once the witnesses have answered it. Descriptors that it has sent before then, of moves in the other copy, are believed.
  It is not recognized at all if none of its ranges has durably applied a command in that copy, and their logs match the witnessed terms and indexes.
  An era without progress may also be one that a lagging replica saw before it was replaced; telling them apart needs the era's log index.

## Resuming with 4 of 5 after a power loss: not built

A power loss leaves no evidence, and two of the four could be restored. They could resume if every acknowledged write were on 4 replicas, or else synced at the witnesses.

A prototype of the first half made a leader apply an entry only once 4 members had it, unless fewer were live. The main job ran with 300 agents for 10 s on 5 + 4 nodes,
alternately, on 16 cores that other work kept at a load average of 75 to 110:

| Parts per second | Runs |
|---|---|
| Commit on 3 | 6,098, 4,764, 9,916, 4,987, 9,873 |
| Apply on 4 | 7,550, 8,198, 5,414, 9,075, 7,209 |

The noise is twenty times the 5% that the rule may cost, so this neither supports the design nor rules it out.

A second prototype ran on 60 + 15 machines of 4 cores, with 3,000 agents. While four followers were replicating, the leader passed Raft their acknowledgments only up to the index
that three had reached, so reads waited too. The rule was [switched on and off within one load](scale.md#settings-that-change-once-a-second):

| Pairs of 1 s | Commit on 3, requests/s | Commit on 4 | Cost, with standard error |
|---|---|---|---|
| 16 | 111,100 | 105,000 | 5.5 ± 1.3% |
| 14, on a new cluster | 102,100 | 96,900 | 5.2 ± 1.2% |
| 5 pairs of 4 s, on another, counting completed images | 2,329 images/s | 2,148 | 7.7 ± 3.2% |

**The trade-off is rejected:** no estimate is under 5%, although the error includes that limit, and this is only the cheaper half. Not measured: the gates, a slow or absent replica, and
the synced witnesses, whose hard disks would be in every commit while two replicas are slow.

Nothing of it is model-checked, and on paper it needs more than the acknowledgments. Reads must not show an entry that only 3 have. And the absent replica may lead a term in
which only the two restored ones have voted, which the term fence of recovery cannot bound, so elections need 4 votes or the witnesses too.
