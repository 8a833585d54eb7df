# The path of a command: batches, rounds and syncs

## Problem

In the main job on 8 cores, everything on the metadata nodes but apply and compaction took 13.5 to 16% of the samples, and the metadata client 3.7 to 4.3% more.
Little of it was per command. A node synced its log 210 times a second and was never idle between syncs, and each sync, entry and message costs
system calls and wake-ups on three nodes. The aim was 7% in all.

Figures are from single runs of 10 s on a shared machine, where one binary varies by 25%. Other changes raised the rate from 27,000 to 50,000 parts/s
meanwhile, so shares of one profile say more than rates.

## Changes

| Change | Own effect | Kept |
|---|---|---|
| Earlier prototype: hold bulk commands for 4 ms while 64 are unanswered | 9% less CPU; 8 ms gained no more | Replaced: a long round trip alone reaches that count |
| One request per node and batch, with partial responses | Gateway: `FinishProposal` 1.0 to 0.3%. Metadata: dispatch 1.9 to 1.5%, but results 0.5 to 1.1%, and `StartProposals` unchanged. | Yes |
| Rounds of two log writes, for bulk commands only | 320 syncs/s, and no less CPU than the prototype | No |
| **All clients' commands wait, and the log is written once per round** | **320 to 105 syncs/s.** Against apply, this path fell from 1.45 to 0.85. | Yes |
| Rounds of four writes, up to 12 ms | 74 syncs/s, 0.87 against apply, catalog lag 238 instead of 168 ms | No |
| At most one write per 5 ms on a gateway's connection for bulk commands | 14.5% against 14.4% | No |
| A table for the short fields in the schema check | 190 to 120 ns per command; 0.23% remains | Yes |
| Results after the replica's mutex | Not measured alone. No connection is written under that mutex any more. | Yes |

We expected the most from batched requests, and they gave the least: the transport had already shared its system calls, so only closures and channel
operations went away. Holding commands gave little while interactive ones, and the appends of other leaders, kept the log writer busy. What counted was
to pace the writer itself. Interactive commands now wait up to 8 ms too, which the catalog's gate of 500 ms has room for.

## When a store works in rounds

| Signal | Verdict |
|---|---|
| Unanswered commands | Grows with the round trip. |
| Commands that arrive during one log write | Independent of it, and 0 when idle. But 128 clients that delete in one range can reach 16 with idle processors: 16,800 to 23,500 deletions/s, against 26,500 in the previous release. |
| That, and a scheduling delay of 1.75 ms | Chosen. The delay was 0.4 to 1.4 ms with 128 clients that write, and 2 to 10 ms in the main job. |

This rule was later [replaced](paced-rounds.md). A round then lasts one write per 24 such commands, so that a small backlog adds little. No batch waits for the reply to an earlier one.
The thresholds come from one machine; they were not tuned on separate ones.

## Two deletions that had to be undone

`wake-ups.md` credits both with 4 to 7%, inside the noise. That understated them. Manifest wins/s, in alternating runs:

| Mechanism | Without | With | Now |
|---|---|---|---|
| Zeros ahead of the WAL | 218, 200 | 285, 271 | Only while a sync has under 96 KiB. Interleaved in one process, a sync of 2 KB takes 380 to 450 µs without them and 240 to 290 µs with them. |
| Reads of a contested key wait for the winner | 166, 227 | 286, 287 | The read is confirmed first and waits afterward, so it keeps its label, and the replica needs no `ProposeAndRead`. |

Grouped rejections stay deleted.

## What remains

The aim is missed. At 51,000 parts/s, in percent of the 8 cores:

| Part | Share | What it is |
|---|---|---|
| Log and WAL | 2.2 | Mostly per byte: memtable, page cache, page faults |
| Dispatch, results | 2.7 | Decoding and copying; a third is page faults and socket writes |
| Raft, and its sends | 2.2 | Per entry and round |
| Receiving, scheduler | 3.0 | System calls and wake-ups |
| Queries, precondition checks, probes | 2.7 | Listings and manifests, whose rate does not grow with that of the parts |
| Other | 1.8 | Table writers, stack growth, witnesses |
| Metadata client | 3.4 | 1.2 for single requests, 0.6 to wake each part's goroutine |

That is 18% or 28 µs per part. The prototype had 19.7% at 26,600 parts/s while the host was busier, so the share has barely moved, while the rest
of the system became cheaper too. Not tried: compressed entries (a command is mostly random IDs and digests), and
batches for CreateMultipartUpload and CompleteMultipartUpload.
