# Resuming after a power loss without one metadata node

## Problem

A power loss leaves no [evidence](restart-evidence.md) that a disk is current, so [restart recovery](recovery-quorum.md) waited for every voter. One metadata node that did not
return kept the whole cluster down until someone ran `confirm-disk`. With commits on 3 of 5 no rule can do better: if A, B and E commit a write, A and B are restored and E is late,
the other four see exactly what they would without that write.

So the commit rule has to change. Each commit needs a majority that does not include the voter who will be absent, and nobody knows which one that is. That means 4 of 5, or 3 of 3.
A range must still commit with fewer, and something that survives the power loss has to say so. Only the witnesses can.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What the witnesses store | Every write: a hard disk's sync in each commit. One record per store: small, and ready before a failover, but only all of its former ranges together can end it, and a dead store never does. | One record per range, which names the omitted voter. |
| When a record ends | An entry in the log: its commit is often not durable at a power loss. | A log with a later term has every entry of earlier ones, so a record ends with its term at no cost. Within a term the leader revokes it, and names its commit position. |
| Elections | Wide votes and pre-votes, with exemptions for candidates: a witness sync before each election at 3 replicas, and records of candidates that lost, which no leader knows to revoke. A term counter at the witnesses: has to survive changes of the set. | Elections stay as they are. A resumption jumps above every term that the absent voter can have led. |
| A leader that is only partitioned, and stores its exemption after the resumption has read the witnesses | The resumption writes a promise, as in Paxos: a second kind of record. An empty entry after the grant: another disk sync, and stuck behind a full window. | One round of heartbeats after the grant. The resumption reads after it has raised the terms, so one of the two sees the other. |
| Switching the rule on | The store's cluster version: a restored or lagging store does not know it. | An entry in the range's log. A new leader also searches its unapplied entries for it. |
| A change of the witness set | Log the entry again after every change: a change just after the power loss would block the ranges that have not resumed yet. | The copy includes the records. Only if it may lack one does the set begin a new epoch, which ranges log. |
| Holding back commits in etcd Raft | Delay apply: followers would apply entries that a resumption drops. Cap every acknowledgment: Raft's flow control and probes use them. Withhold only the leader's own: not enough in a joint half without the leader, or while its disk is the slowest. | Withhold the leader's own, and a follower's only if it would complete a majority beyond the limit. |

**Two jumps, not one.** The first design jumped once. An interrupted resumption can leave its fence on the two disks that are restored next, and the next resumption then picks the same term.
So all that answer first persist the old term, then one jump, then the second. `TestModelCheckNeedsBothTermJumps` fails with fewer.
That model has 5 voters. At 3 the two jumps were not enough, so the witnesses now also record the term; the [check](wide-quorum-check.md) has the history.

**How many witnesses.** A write must succeed whenever the tier has its lease, which takes half of them, or the loss of a failure domain would stop the service. A read must then exceed that by one
more, because one witness may be restored. With up to 4 witnesses that is all of them: a record on the absent one and on the restored one leaves no trace.

"Resume after a power loss without one metadata node" made an exception for 4, the size of `rangestore dev`: writes needed 3, so that reads could do with 3. We guessed that nobody relied on surviving
2 of 4 storage nodes and 1 of 3 metadata nodes together. The simulation's own minority fault is exactly that, and it stalled. The exception also needed an operator's override, which gave up the margin.
"Store an exemption on any serving quorum" removed it. Letting the exempt replica store its own exemption was rejected too: it helps only while that node runs, and a boot that does not vote is unnumbered,
so an image without the record can still pass for current.

**No exemption on a mere suspicion.** A reset connection could trigger it at once, and shorten the failover after a crash of a process. But nodes lose power at slightly different times.
The survivors of the first would exempt it within milliseconds, and then none of them could stay away.

## Checking

The model check of the real stores gained an event: the restored minority and one more node hold elections and write, the power fails, and that node stays away, either off or only partitioned. Half of the time a second
power loss follows without another node. It is mixed with splits, moves, snapshots, changes and restores of witnesses, and the step from cluster version 4 to 5. An exemption reaches no more witnesses than it needs.

| Omitted rule | Found by |
|---|---|
| Reading the exemptions; the term jumps; the heartbeats after the grant | Random schedules, and a script each |
| The position in a revocation; the margin for a restored witness; the new epoch; the search of unapplied entries | A script each |

A wrong guess: the first script for the heartbeats passed without them. The resumed range had stored an exemption of a higher term, which the witnesses prefer. The loss needs the old leader to commit in between.

## Results

2,500 schedules had no failure, with 1,603 resumptions without a voter. In `TestServiceResumesAfterPowerLossesWithDeadMachines`, service resumed within 5.7 to 7.5 s after each of 40 power losses, at 3 and 5 replicas,
measured until the reads of all versions had finished.

The slowest PUT of 8 clients, in ms, while each of three metadata nodes failed in turn. Three clusters shared 4 cores, which explains the outliers.

| Replicas | Fault | Majority commits | Wide quorums | And no second wait for a silent leader |
|---|---|---|---|---|
| 3 | SIGKILL | 257, 43, 394 | 247, 412, 299 | 174, 485, 464 |
| 3 | SIGSTOP | 503, 618, 562 | 821, 623, 606 | 517, 595, 779 |
| 5 | SIGKILL | 143, 40, 268 | 339, 68, 35 | 43, 24, 328 |
| 5 | SIGSTOP | 625, 518, 27 | 594, 564, 741 | 817, 701, 487 |
| 5, one already dead | SIGKILL | 722, 14, 402 | 259, 805, 678 | 492, 390, 568 |
| 5, one already dead | SIGSTOP | 15, 45, 27 | 605, 883, 582 | 309, 310, 296 |
| All | SIGTERM | 15 to 43 | 18 to 29 | 16 to 32 |

With the witnesses on a real disk, SIGKILL at 3 replicas went from 22 to 37 ms to 190 to 484 ms. SIGSTOP went from about 530 ms to 815 to 936 ms, because the new leader measured the delay of its
predecessor again. A peer that has really been silent for 3 ticks is therefore exempted at once. Witnesses on hard disks were not measured.

**Cost to the main job: about 2% of the rate, and 1.3 ms per commit.** The rule was switched every 500 ms within one load of 500 agents, on 4 cores with an emulated round trip; [commit-latency.md](commit-latency.md) has the method.

| Replicas | 1,000 parts/s, majority / wide | Commit in ms, majority / wide |
|---|---|---|
| 5 | 10.3 / 9.7, 11.7 / 12.0, 10.2 / 10.0, 11.9 / 11.4, 11.2 / 11.1 | 17.7 / 18.8, 15.8 / 16.4, 17.3 / 19.9, 15.9 / 17.0, 17.3 / 18.7 |
| 3 | 12.4 / 11.8, 13.6 / 13.4, 12.5 / 12.2, 11.8 / 11.8 | 13.0 / 14.3, 12.3 / 13.8, 13.4 / 14.7, 13.6 / 14.6 |

Separate loads on 32 cores, at 5 replicas and with a real disk, were too noisy to show it: 39.2, 45.6, 41.7, 33.2, 33.9 and 35.1 with a majority, and 40.4, 42.7, 41.0, 46.6, 35.7 and 37.8 with wide quorums.
Unequal machines will lose more, because the third fastest follower decides; the earlier prototype lost 5 to 8% on 75 of them.
