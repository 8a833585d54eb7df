# A repeated `--destroyed-storage-nodes` lost acknowledged writes

**Found by** an independent tester, from a lead in this journal.

**Symptom.** An operator named 3 of 5 witnesses as destroyed after they had left the set. New nodes joined at those addresses, and one metadata node could not reach them.
As a leader it counted them as having stored its exemption. After a power loss and one restored follower, its last PUTs got 404.

**Cause.** The statement was a list of addresses, which outlived the members that it meant. During a change of the set, it also covered a member's successor in boots, leases and the change itself.

**Fix.** A metadata node resolves each address to one member when the statement arrives, and drops an address without one. `witness.Quorum` takes members, so the special case of exemptions is gone.
The command first asks the named addresses for their witness IDs, and no witness that answers is counted as destroyed.

**Rejected.** Dropping only the unknown addresses. That leaves the successor during a change, and a statement that is repeated after the successors have joined.

**Cost.** A node that knows only an outdated set can need the command twice. The command waits up to its connection timeout for hosts that do not answer.

**Tests.** `TestModelCheckCountsNoSuccessorAsDestroyed`, `TestStatementBeforeTheFirstSetEndsWithTheListedNode`.
