# An independent check of wide quorums and the witness set

The check read the code of [wide quorums](wide-quorum.md) and of the [witness set](witness-set.md), and looked for what their models omit.
It found two ways to lose an acknowledged write. Reading found both, and scripts on the real stores reproduced them.

## Two resumptions of 3 replicas jumped to the same term

The argument for the term jumps needs an intact voter in any two resumptions. Of 5 voters they share 3, of which 2 may be restored. Of 3 they may share
only the restored one. The model of the jumps had 5 voters, and the model of the stores rarely holds elections between a resumption and its first exemption.

1. C is away. A restarts and resumes, which raises its own term and that of B by 2^33.
2. A leads one or more terms, and appends an empty entry in each. The power fails before the witnesses have an exemption.
3. B is restored to an image from before step 1, of the same boot. A is away, and B and C resume. They jump to the same term, and commit a write.
4. A returns. Its log has the later term, so it is elected and replaces the write.

| Option | Verdict |
|---|---|
| A third jump, or a jump that depends on the absent voter | B and C know nothing of step 1, so no function of their state is always higher. |
| Store an exemption of the absent voter before the resumption ends | No new field. But it is valid only after the fence, and `confirm-disk` can end a resumption in between. |
| The witnesses sync the last term before the first jump, and keep the highest | Chosen: one field, and one witness sync per resumption. |

The record may make the second jump unnecessary. That was not checked, so both remain.

A wrong guess: the first script cut the power of all nodes in step 1, and was safe. B then had a later boot than its image, so the witnesses showed it to be stale.

## The successor of a destroyed witness counted as destroyed

An exemption counts a witness that an operator has named as destroyed, because that one answers no later query. But the operator names an address.
A node that has lost its state joins the set again at the same address, and does answer. The name stayed until the store had heard from it.
With 2 of 3 named, a leader that reached no witness committed on a bare majority, and a later resumption found no exemption.

The name now ends when its witness leaves the set. During that change, only the former member counts as destroyed.

## Runs

All runs have both fixes. The clusters shared 4 busy cores. Neither find was reproduced on processes.

| Test | Size | Result |
|---|---|---|
| `TestModelCheckOfSuccessiveResumptions`: 3 and 5 replicas, 3 to 7 witnesses, unequal failure domains, interrupted resumptions, little healing | 8,000 schedules, 34,586 restarts without a node, of which 10,276 wrote without it | No violation, and every schedule converged. Without the jump term, seed 202 is the first to fail. |
| `TestResumptionsUnderRandomFaults`: whole clusters that lose unsynced writes, with restored disks, during partitions, decommissions and changes of the witness set | Seeds 3 to 10, 24 rounds, 2,053 requested range changes, 838,369 operations | No violation. 13 rounds wrote without the absent node, and all did once it was back. |
| `TestPowerLossesAroundTheFinalization`: processes, upgraded from cluster version 4 | 4 power losses at 3 replicas, and 4 at 5. The first of each is within 2 s of the finalization. | No violation. A gateway was ready without the absent node after 2 and 4 of them. |
| `TestIdleRangesResumeAfterTheFinalization`: processes, no write after the finalization | 1 power loss, without a metadata and a storage node | Every version was read, without a command. |

The cluster tests accept that a range waits while the node is absent. One such wait was examined: another replica was exempt, and the restored disk was stale.

Two earlier attempts failed:

- **A lost write on 5 metadata nodes.** The test restored 2 of them, but ranges have 3 replicas below 7 nodes. So it could restore a majority, and lost 4 writes from the last
  moments before the power loss. That is the [documented limit](../../docs/internals/replication.md#rolled-back-majorities). The test now has 7 nodes.
- **Seeds 1 to 3 of the simulation, with 6 rounds and half the default timeout,** did not become healthy within 90 s, after 12 rounds in all. The ranges served, and no history had
  a violation. Two were waiting for reference scans, which took up to 56 s for 402 ranges. The third had 3 degraded volumes and 4 running repairs, which is unexplained.
  The archive logged that it could not create `/data/archive-listing-*`, a directory that exists only in the simulated file system.

## Not reached

- `recover` between an exemption and a resumption, and a change of the set that `recover` interrupts.
- More than 31 storage nodes, failure domains outside the model, and a power loss before the `upgrade finalize` command has returned.
- Destroyed witnesses in random schedules of the stores. Only scripts combine them with exemptions.
- A change of the set that begins an epoch may lose a jump term. The random schedules found nothing, but a later script [lost a write that way](../bugs/jump-across-a-witness-change.md).
