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
