# Timing single features through S3

## Problem

The main job exercises UploadPart. Other request patterns could hide a cost that grows with the data: keys that all land in one
range, a key with a long history, and reads far into a large image. `scaletest features`, `load-history` and `check-history` time
them with checked answers. The figures are at the end.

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

## Figures

All are single runs on one virtual machine with 32 AMD EPYC cores and one disk, with `rangestore dev`, 3 replicas, fsync and
internal TLS. **Other work ran at the same time**; each figure has the load average. Latency ends at the last byte of the
response. A restart empties the block cache but not the page cache. No run had a wrong answer.
[scale.md](../../docs/reference/scale.md) has the runs on separate machines.

### 50 million noncurrent versions and delete markers

Of 25 million keys, 2,500 stay live, so 9 directories in 10 are empty and a page of 1,000 results crosses 10 million deleted keys.
The deletes run as fast as the cluster accepts them, and 16 ranges are split meanwhile. Cells are p50 / p99 in ms; the target
for p99 is 100 ms.

| Order | Phase | Flat | Delimiter | Load average |
|---|---|---|---|---|
| Key order | During: 54,000 deletes/s, 8,000 in flight | 17 / 71 | 19 / 97 | 45 to 120 |
| Key order | Right after | 19 / 30 | 18 / 28 | 45 |
| Key order | After a restart | 18 / 35 | 17 / 30 | 35 |
| Random | During: 58,000 deletes/s, 48,000 in flight, 4 GiB block cache | 156 / **1,072** | 637 / **3,031** | 60 to 100 |
| Random | Right after | 13 / 52 | 13 / 45 | 74 |
| Random | After a restart | 13 / 47 | 13 / 28 | 120 |
| Random, **3 million keys** | During: 35,000 deletes/s, 500 in flight | 5 / 26 | 25 / 93 | 56 |

A read waits for the commands that its range has in flight, and a page visits up to 25 ranges. That is the likely reason why the
target is missed while deletes saturate every range. With the default 256 MiB block cache, random deletes ran at 22,000 per second.

### One key with 10 million versions

| Step | Result | Load average |
|---|---|---|
| Load | 57,000 versions/s; longest pause 246 ms | 75 to 125 |
| Move of its range (3.3 GB of records) | 50 s. Peak resident memory: 217 MiB on the recipient; at most 38 MiB above the earlier 750 MiB on the others | 67 |
| All 10,000 pages of versions, from the moved replica | p50 5 ms, p99 24 ms | 45 to 85 |
| GET by version ID | p50 3 ms, p99 15 ms | 45 to 85 |

### A metadata node with 3,013 replicas

Each of 3 nodes in turn, with 100 keys in each range, at load average 90 to 125. The restart follows a SIGKILL.

| Measure | Result | Target |
|---|---|---|
| Idle CPU | 0.05 to 0.09 cores | 0.25 |
| From process start until every replica has recovered | 0.7 to 1.1 s | 10 s |
| Resident memory | 152 to 220 MiB | |

### Metadata size

One replica of 4 million keys, each with one locked version, has 703 MB of tables: **176 bytes per version**, with its live and
part record. [metadata-format.md](../../docs/internals/metadata-format.md) has the bytes per part.

### Features

50,000 objects of 4 KiB with 256 requests in flight, and an image of 10,000 parts of 16 KiB, at load average 55. The SDK shares the
cores, so the rates compare features and are not the cluster's limit.

| Operation | Per second | p50 ms | p99 ms |
|---|---|---|---|
| PutObject, random keys | 10,400 | 19 | 54 |
| PutObject, date-ordered keys | 12,100 | 18 | 45 |
| PutObject, all to one key | 11,100 | 19 | 56 |
| CopyObject | 8,200 | 26 | 75 |
| PutObjectRetention | 8,100 | 27 | 78 |
| DeleteObjects of 1,000 keys, one call at a time | 14,600 keys | 51 | 134 |
| DeleteObjects of 1,000 versions, half locked, 8 calls at once | 23,000 keys | 333 | 451 |
| CompleteMultipartUpload of the image (one call) | | 30 | |
| Ranged GET in the first part | | 2.8 | 5.5 |
| Ranged GET in the last part | | 2.9 | 3.7 |
| GET of the image (one call) | | 941 | |
| CopyObject of the image (one call) | | 572 | |
