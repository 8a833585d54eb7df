# Timing single features through S3

## Problem

The main job exercises UploadPart. Other request patterns could hide a cost that grows with the data: keys that all land in one
range, a key with a long history, and reads far into a large image. `scaletest features`, `load-history` and `check-history` time
them with checked answers. docs/scale-testing.md has the figures.

## Findings

The machine was shared, so each pattern is compared with a control from the same run.

| Suspected cost | Pattern | Control | Finding |
|---|---|---|---|
| Date-ordered keys cannot be split by load | 12,100 PUT/s | 10,400 with random keys | None at this rate. One range applied 50,000 to 80,000 batched commands/s |
| A write reads its key's history | 11,100 PUT/s to one key; 57,000 batched versions/s up to 10 million | 10,400 with random keys | No trend with the version count |
| A read scans the history | GET by version ID p50 2.8 ms at 10 million versions | 2.4 ms for the current version | None |
| A ranged read scans earlier parts | p50 2.9 ms in part 10,000, with parts of unequal size | 2.8 ms in part 1 | None |
| Retention updates rewrite a version | 8,100/s | 10,400 PUT/s | Similar |
| Copy reads and writes | 8,200/s | 10,400 PUT/s | Similar |

The same steps at load average 157 were 2 to 5 times slower than at 55, so only ratios within one run mean anything.

A whole image of 10,000 parts of 16 KiB reads in 941 ms, against 170 ms for its one-part copy: about 80 µs per part. That is
small beside the transfer time of a real 8 MiB part, so it was left.

## Tried without gain

DeleteObjects proposes 128 items at a time, so 1,000 keys need at least 8 Raft round trips. Two alternating runs of each:

| Items in flight | One call, p50 ms | 8 calls at once, keys/s |
|---|---|---|
| **128** | 44, 56 | 18,800, 23,500 |
| 500 | 106, 39 | 33,600, 19,400 |

The noise exceeds the difference, and 500 needs four times the goroutines, so it stays at 128.
