# Independent check of upload delegation

The checker had the source, the [model](upload-delegation.md) and the promises, and had written none of it. The first commit under test was "Delegate uploads of small parts to their gateways".

## What the code trusts

| Trusted | For | Result |
|---|---|---|
| A majority of a volume's restarted members | That a part which they lack was not acknowledged | **Lost parts**; find 1 |
| `NoSuchDisk` and `NoSuchMember` | The same | Part of find 1 |
| The member count in the volume record | The number of members that have acknowledged | Part of find 1 |
| An open volume | The end of a recall that writes again | **Blocks**; find 2 |
| The address of a dead node | The end of a recall | **Blocks**; find 3 |
| One member with a full history, and its fence in memory | Completeness, and that the holder acknowledges no more | Holds by the source: a reload compares the digest in memory, damage ends the claim, and a new `Member` is sealed |
| The holder's memory of part numbers | That a listed part is new. Otherwise the end of the delegation would fail for good | Holds: every other path ends or recalls the delegation first |
| The leader's applied state | The record that a recall reads | Holds: apply compares the ID and the revocation |
| The range's cache of delegations | Refusals | Holds: it copies what it keeps, a split discards it, and both sides inherit the write count |
| The holder's clock; the cluster uptime | Renewal; giving up a disk | The first decides nothing. The second decides a loss only beyond P1 |

The model has a fixed number of members, at most a minority of which has failed. It has no time, no full disk and no liveness. All three finds are in those gaps.

## Finds

**1. A recall dropped acknowledged parts while an intact copy existed.** Once no member had a full history, it ended 100 ms after a majority had answered. An old image and an empty disk are such a majority.
The parts were then gone for good, and the completion got `400 InvalidPart`. Seven cases failed in each of 3 runs, and two controls passed:

- Two old images, or one and an empty disk, with the intact member away, or online and 300 ms slow. The manual promises that 3 copies survive 2 losses, and `5xx` while the last one is away.
- Two empty disks and an absent intact one, after the commit floor.
- *One* old image, inside P1: repair had widened 2 copies to 3, or 3 to 5, from that image, and the added copies counted toward the majority.

"Let a recall wait for every restarted member" fixed it, and has those cases. `TestDelegatedPartsSurviveOnTheDiskThatStartsLast` failed 4 of 4 runs before it.
The fix has a price: after a power loss, one absent node delays the open delegations for `repair-delay`. If all other members are old images, the parts are still given up then.
[A later rule](upload-delegation.md#absent-members-after-a-restart) shortened that wait to 10 s.

A wrong first test: it restored 3 of 4 nodes, and assumed that the holder writes to a volume with its own disk. It does not always, and then all copies were lost. The test now counts shards to find the members.

**2. On full disks, a recall that must write again cannot end.** It must after a power loss, and while a member is down. The abort that would free space then waits, and so do the completion, ListParts and `bucket usage`.
Nothing is lost, and it ends when space returns. With all members up, or without a delegation, the abort took 10 ms. It is a [known issue](../../docs/known-issues.md).

**3. After a power loss, two dead nodes of one named volume block its recall.** Every reference scan of the cluster then waits, and with it the decommission that `status` recommends.
Empty nodes at the same addresses ended it, with both parts. [The protocol's entry](upload-delegation.md#what-went-wrong) has what was done about finds 2 and 3. With it, the same probe returned both parts after the commit floor.

## What passed

A client kept an exact model of each upload, on 3 metadata and 4 storage processes, and retried every unknown outcome with its token at a random gateway. It sent parts of 1 KiB to 2 MiB with three checksum settings,
replaced numbers, retries, tokens with other content or for a second upload, bad digests, copied parts, ListParts, failing and partial completions, aborts, and parts after the end. It read every object twice, the second time after the sweep.

| Build | Faults | Uploads | Delegated parts | Wrong answers |
|---|---|---|---|---|
| First | Kills, pauses, a restart of all nodes, erased disks, splits, drains, a change feed | 449 | 9,980 | 0 |
| After the fix of find 1 | Kills, a pause, old images with and without a restart of all nodes, splits, secret rotations, decommissions | 1,043 | 24,666 | 0 |
| "Recall delegations before a quota or a fence is published" | Kills, pauses, restarts of all nodes, old images, erased disks, splits, quota changes | 531 | 10,618 | 0 |

Five decommissions under that load took 8 to 23 s, so delegations do not starve the scan. A part's listed date was up to 2.7 s early during faults.

With all metadata disks erased under 12 delegated uploads, 3 of the 9 that were examined lost parts: those from 0.6 s before until 1.8 s after the failure, whose delegation was not archived yet. `recover` permits that.
A lifecycle rule never aborted an upload that kept renewing its delegation; "Recall no unacknowledged chunk, and let lifecycle rules end a delegation" answers that.

One run each, with a standalone gateway as the holder, gave the expected answers: SSE-C, the deletion and recreation of the bucket, an abort while the holder was paused, a disabled key, a new quota, and a killed holder.

Read only, not run: the second site, network partitions and the rolling upgrade. Small chunks are never re-encoded.

## Three other safety rules

These were read against their journal entries, and only the first was tested.

- **[Releases that wait for a quarantine](end-of-a-quarantine.md)** have the flaw of find 1: the parity count is that of the current record. A volume that was written with 2 copies and a vacant slot is rebuilt with 3 members,
  so its 2 dead disks are released although they were all that it had. [The parity is now that of its holders](end-of-a-quarantine.md#the-parity-is-that-of-the-holders).
- **[Two histories](two-histories.md).** No wrong choice was found. A revocation or legal hold is acknowledged once it is archived, but the new rule keeps only what is also witnessed.
  After two histories such a request can be lost with its archive intact. The rule also applies to a further recovery for as long as any range still reports the loss from two histories.
  A second reading confirmed that it always needs `--accept-loss`: each archived state that the rule drops gives its range a defect.
- **[The jump across a witness change](../bugs/jump-across-a-witness-change.md).** The code follows the argument: each round queries before it records, and a late answer of an earlier round is ignored. Nothing was found.

A later review compared the manual's limit of a recall with its table test. The manual said that a loss needs half of the disks restored. One restored disk is enough after `repair-delay` or `commit-floor`, if all others are erased or away, and the manual now says so.
