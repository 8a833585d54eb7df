# A returning rack ends the controller's term

**Found by** a test of 75 and of 975 nodes on separate machines, in 2 of 2 runs.

**Symptom.** When a rack returned from a power loss, the controller began a new term. That restarts any reference scan, and the new term first has to learn every node and volume.

**Cause.** A rebooted metadata node cannot prove that its disk is current. Its restart recovery raises the term of each of its ranges, which deposes their leaders. With 5 replicas in 5 racks, that is every range.
The leader wins the next election at once, but it had already answered its logged commands with "outcome unknown", and had told the controller that it no longer leads. Either ends the controller's term.
The size of the cluster plays no part: 10 metadata and 15 storage processes on one machine showed it at the first attempt, with the same node as the next controller 155 ms later.

**Fix.** A leader that is deposed by a term without a candidate keeps its requests, for at most 1 s, until it serves again or learns of another leader. A logged command is answered when the entry with its term and ID is applied.
A read is confirmed again in the new term. The controller's term lasts while its store awaits that reelection. Nothing in Raft or in restart recovery has changed, and the controller's commands and reads already check its ID.

**Cost.** A deposed leader that cannot win, but hears of no other leader, redirects its requests after 1 s instead of 0.3 s.

**Rejected.** Retrying in the controller: it cannot tell whether a command has been logged. Recovery without an election: the election is what fences a leader that counts on a forgotten acknowledgment.

**Limit.** The term still ends if another replica wins, or if the election takes over 1 s.

**Tests.** `TestRestartRecoveryOfFollowerFailsNoRequestOfLeader` and the others in `reelection_test.go`. The model check covers the new path with its restored disks.
