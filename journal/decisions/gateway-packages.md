# The write pipeline leaves package gateway

## Problem

One `Gateway` struct held the bucket cache, the memory pools, the spool, the hasher, the write queues and the request tokens. The next changes of the write path, and an import that
stores bodies without S3, would all have edited it, and nothing said what the pipeline needs from the rest.

## Result

| Package | Job |
|---|---|
| `requesttoken` | Derives token IDs and fingerprints; a test pins them to the values of the previous release |
| `memorybudget` | The pools that writes, reads and deletions share |
| `chunkcodec` | The stored form of a chunk |
| `clustercall` | Admission of calls, and conversion of their errors |
| `upload` | `Writer`: receives, hashes, encrypts, stores and commits one body, through the interface `Ranges` |

The plan named only the first and the last. But the pipeline shares its pools, its codec and its admission with reads, so those had to move below it first.
The batch stays unexported, because nothing outside needs it. The tests that need the object state machine stay in `gateway`, and reach the writer through it.

## Cost

The retry in a recreated bucket was a closure, which would escape to the heap behind an interface. The pooled write therefore keeps that state in a field, and binds its method once.

`BenchmarkUploadPart`, three alternating runs on 4 cores of a busy machine:

| Part | Before, µs | After, µs | Allocations |
|---|---|---|---|
| Empty | 3.9, 3.6, 3.4 | 4.1, 3.7, 4.0 | 12 in both |
| 4 KiB | 12.1, 12.6, 11.2 | 11.9, 12.1, 13.0 | 14 in both |

The empty part was slower in each pair, by 0.2 to 0.6 µs; the interface calls and the copied request are the likely cause. At 4 KiB the difference is inside the noise.
