# A majority with current disks did not resume

**Found by** an independent check of the replication core. In each history one of 3 metadata nodes is dead, and another restarts with its disk and its mark. Nothing was served until `confirm-disk`.

| History | Cause | Fix | Test |
|---|---|---|---|
| A bare majority of an odd number of storage nodes runs | The proof had a margin for one restored witness | A witness reports the boots that its current process has seen. One that has run since the confirmed boot was not restored, so a majority of those needs no margin. | `TestMajorityResumesWithABareMajorityOfRunningWitnesses` |
| The node was killed after numbering its boot, before the witnesses had it | Only the last boot counted as a confirmation | So do the earlier boots of which the disk has lost nothing | `TestMajorityResumesAfterCrashesDuringBootRegistration` |
| The range split while the node was down, under a leader that had never heard from it | The split named no boot of the node, so the right side waited for all voters | The right side needs no recovery if the left side received the split after its own, as an entry or in a snapshot | `TestMajorityResumesAfterAMissedSplit`, `TestSplitThatRecoveryReplaysExemptsNoReplica` |

`TestModelCheckProvesNoOutdatedImage` covers the first two rules. Witnesses of earlier releases report no boots, and count as restarted. Nothing stored changes.

## Refusals that stay

`confirm-disk --all` ends each.

- **A bare majority of an odd number, of which one has restarted too.** The answers equal those for an image whose store has meanwhile run on another host, with one witness restored.
  `TestBareMajorityWithARestartedWitnessProvesNothing` loses a write when the rule is dropped.
- **Half of the witnesses were replaced while the node was down.** A confirmed later boot may have registered at exactly that half, and the new witnesses inherit no boots.
  Learning of the decommission from a peer would therefore prove an outdated image: `TestKnownIssueNoResumptionAfterHalfOfTheWitnessesWereReplaced`.
  A safe rule needs a decommission that copies the boot entries from a majority of the old witnesses; that was not built.
- **The node crashes again** between receiving the missed split and recording that the right side has recovered.

## A livelock in the model check

The changed schedules reached a state in which two replicas suspected each other, a third suspected both, and they deposed each other endlessly without a tick.
A replica now begins at most one unprompted campaign per tick.
