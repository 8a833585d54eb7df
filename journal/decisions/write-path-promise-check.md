# Checking the promises on the new write and read path

## Problem

The part log, term probes, write and command batches, shard batches and ciphertext outside TLS were written within hours of each other. This check
of P1 to P5 was made without having written any of them. It found no defect in the product, and one gap in the fault suite.

## What the source trusts

These are arguments from reading, not tests.

| Suspicion | Why it does not happen |
|---|---|
| A replayed part log writes other packs than a cached one, because `storedNumber` differs | That number only skips reads of packs that cannot exist. The write-out depends on segments and open uploads, which replay restores. |
| The idle timer drops the open segment | `entryCache` holds the cache until `FinishEntry`. |
| A view misses a part during a split | One batch writes the packs and empties the log, and the left side keeps the log's key. |
| A replay moves the iterator of a running scan | Every caller of `openParts` has collected its records first. |
| A probe confirms a deposed leader | Terms are published before messages leave, and a leader with an unapplied control entry sends no probe. Both halves of a joint configuration count. |
| A pooled `partWrite` is used after its release | Headers and commands are encoded before `Start` returns, no callback of a shard reads them, and a ready proposal is unlinked. |
| A pooled `routedRequest` gets an earlier request's answer | It returns to the pool only without attempts, and an address has one attempt at a time. |
| A buffer is decrypted twice | Cached chunks have no owner, and a coalesced read adds its followers' references before it returns. |
| A failed batch leaves entries in the member index | Staged entries are hidden, and removed in reverse order. |

## Runs

Each run but the last ends with a kill of all nodes, reads every acknowledged version back, and checks the history. The commit floor was 10 s, the
reclaim delay 0 and the range size 1 MiB. The machine was overloaded by other work, so the rates were low. No run had a violation.

| Commit | Metadata + storage nodes | Load | Faults | Operations |
|---|---|---|---|---|
| 053944b | 5 + 4 | Long uploads, upload races, registers, a manifest, locks | 21 steps: kills, pauses, partitions, erased and restored disks, decommissions; 28 splits | 115,000 |
| 053944b, `-race` | 4 + 4 | The same | 4 steps; 14 splits | 44,000 |
| 053944b | 7 + 3 | Registers, a manifest, listings | 28 on the leaders, among them drains and decommissions | 94,000 |
| 053944b | 7 + 4 | As in the first run, and then 70 s idle with open uploads | 20 steps; 22 splits | 235,000 |
| 1a5c041 to 053944b | 4 + 4 | Long uploads, registers, and 5 uploads of 10,000 shuffled parts, 2 of them created before the upgrade; ListParts after every 500 parts | A rolling upgrade; 13 on the leaders; splits | 80,000 and those parts |
| 1a5c041 to dfe290b | 4 + 4 | The same, and then 70 s idle with open uploads | A rolling upgrade; 14 on the leaders; splits | 126,000 and those parts |
| dfe290b | 5 + 4 | Nightly backup, 3,000 agents, 6,600 parts/s | 16 on metadata nodes | 9,300 images, no wrong answer |

`TestErasureCoding` also passed with the `-race` binary, and `FuzzNewPartPath` passed 242,000 inputs.

## Wrong guess: a slow upload tests the sweeper

The first workload paused single uploads for up to four commit floors. A binary whose queries ignore the part log **passed** its scenario. The likely
cause is that the other uploads fill the log, which is written out before the floor reaches its parts. So the runs above without an idle phase say
nothing about the sweeper and the log.

`TestLongUploads` therefore stops all load with its uploads open, replaces a replica, splits one range, waits for three floors, and completes the
uploads only after the final restart. With the same defect the sweeper then deleted about 3,000 chunks, and the checker reported 49 unreadable versions.
The defect is now a seeded bug.

## Not checked

- Power loss, and bytes altered on the network between real processes.
- Whether the backlog sufficed for proposal rounds in any run.
- Term probes during a joint configuration were reached, if at all, only by the timing of the replica moves.
