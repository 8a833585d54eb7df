# A change of the witness set lost a term jump, and with it a write

**Problem.** A [resumption](../decisions/wide-quorum.md) recorded its last term at the witnesses once, and then jumped twice. A change of the set that too few witnesses answer can lose that record.
It then begins an epoch, which the range must commit before it resumes again, and the [check](../decisions/wide-quorum-check.md) hoped that this spreads the term. Writing the argument down showed the gap:
it assumes that the jump is persisted before the epoch is committed. Nothing forced that, because a resumption can pause after its record.

1. A resumes with B, while it cannot reach C. It records its term and pauses before B has persisted a jump.
2. The set changes. Of the three witnesses with the record, two are down and one is restored.
3. B and C commit the new epoch in a low term, with A exempt. A later term ends that exemption. An image of B is taken.
4. A finishes both jumps, and B leads some terms. The witnesses hear of none of them.
5. B is restored, and resumes with C. They find no record, jump to the same term as A did, and commit a write. A returns, is elected and replaces it.

`TestEachJumpIsRecordedAtTheWitnesses` is this script on the real stores. On the unchanged code, two replicas applied different commands. 8,000 random schedules had missed it.

| Option | Verdict |
|---|---|
| A term range for each epoch | An epoch has 64 bits itself |
| Commit an epoch only on all voters | Sound, but a range with a dead voter could then never resume after such a change |
| Compare the set in the last query, and record again | Both jumps are already persisted then, and late evidence or `confirm-disk` can end the recovery before that query |
| A voter refuses a jump of an older epoch | A new field, and a search of the unapplied log for each request |
| **Every round queries the witnesses, and every jump has its own record** | Chosen. It removes the separate path of the two middle rounds. It costs one more witness sync and two more queries per resumption, shared by all ranges of a store |

## The argument

Let t be the highest term of a jump that any voter has persisted, and P the voters that reported to its resumption: all but one. Before t was sent, in this order:
all of P had persisted t - 2^32, a query found no newer set than the store's, and that set or a later one synced t. A later resumption starts from M, the highest term that its
reports or its witnesses have, and ends above M + 2^33. It is safe if M >= t - 2^32, because all elections together add less than 2^32.

- If its set has the record, M >= t. A change that keeps the epoch copies the record, although one witness is restored.
- Otherwise a change has lost the record and begun an epoch. A query's quorum shares two witnesses with the majority that a change first informs, so that change ended after the query began,
  and so after P had persisted t - 2^32. The entry of the epoch is committed by a majority, which includes a voter of P. That voter still had its term, or was restored and has recovered since:
  with all voters, of which an intact one of P has reported it, or by a resumption, to which this argument applies. So the commit was in a term of at least t - 2^32.
  The later resumption needs a voter that has applied the entry, and that voter reports such a term.

The argument needs both jumps, which the check had doubted: the second one covers the one that may be unknown.

**A wrong guess:** that the query before a record would be as easy to break as the record. Stores also send each other their sets, and that told A of the change first.
`TestJumpIsNotRecordedAtFormerWitnesses` drops those messages, and then loses the write without the query.
