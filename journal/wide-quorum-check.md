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
