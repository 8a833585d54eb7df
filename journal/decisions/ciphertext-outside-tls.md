# Encrypting each byte once

## Problem

Since format 2 the gateway encrypts chunks, and internal TLS then encrypted and decrypted every remote copy again, with four copies in
user space. In the main job that was 4.4% of the samples for AES and 1.7% for copies. For 8 MiB parts it was a quarter of the storage nodes' CPU.
The same release had made a lone PUT 11% slower, and a lone GET 24%.

All figures are from a shared virtual machine with 8 server cores, and from single runs unless stated. Rates vary by 25%; shares of a profile are steadier.
The standard library's speed there, per core: AES-128-GCM 3.5 GB/s, AES-256-GCM 2.5, GMAC 6.8, and 1 µs to set up a key.

## Writes

A storage node must not acknowledge an altered shard, so it needs an authenticator of its own.

| Option | Passes over 3 remote copies, in units of one AES-128-GCM pass | Verdict |
|---|---|---|
| TLS | 6 | Before |
| A CRC inside TLS | 0.7 | Whoever alters the bytes can preserve a CRC. |
| Storage nodes verify the chunk's own tags | 4.2 | The library verifies only by decrypting, and parity shards have no tags. |
| GMAC under a key exported from each TLS session | 3.1 | The sender repeats it for each copy. |
| **GMAC under a random key per payload; key and tag inside TLS** | 2.1 | Chosen |
| Hand-written AVX-512 GCM (an earlier prototype) | | It reached 3.7 CPU-seconds per GiB of 8 MiB parts from 5.4, with other changes. We do not want our own cryptography. |

A key that authenticates one content needs no nonce and no connection state, and an observer sees neither key nor tag. Position and replay
are TLS's concern, because the tag is part of the frame. Setting up the key equals TLS's cost at 4 KiB, so payloads up to 8 KiB stay inside.
An observer sees what a stolen disk shows, less the headers. The write ID, from which the chunk's key derives, stays inside TLS.

The payload lies between two TLS records on the same connection. A second connection would have needed its own ordering and liveness.
`crypto/tls` reads ahead, so the buffer beneath it now follows the record headers and hands over one record at a time.

Peers agree by ALPN, and not by cluster version: nothing is stored, so a rollback needs no care. Frames that are queued before the handshake
ends stay inside TLS. Repair stays inside too, because a storage node cannot tell a plaintext chunk of format 1 from ciphertext.

## Reads

The gateway authenticates each block when it decrypts it, so a large read needs no GMAC. If a block fails, it reads the range again inside TLS.
Small chunks stay inside, because the cache holds them before decryption, and an altered one would stay there.

Decryption took 0.7 s/GiB in a download, against 0.4 in a benchmark. The difference was the second buffer, which is not in the CPU cache. A fetch
whose buffer has no other holder is now decrypted in place, and each block is moved over the tags before it.

## Results

| Change | Load | Before | After |
|---|---|---|---|
| Writes outside TLS | Main job, AES and GMAC in the transport, share of samples | 4.4% | 2.2%, at a higher rate |
| Reads outside TLS | 32 MiB GET, CPU ms | 93 | 81 |
| Decryption in place | Cached lone GET, CPU s/GiB | 2.0 to 2.1 | 1.5 to 1.6 |
| | 16 readers on one gateway, MiB/s | 2,129; 2,238 | 2,625; 2,805 |
| A pooled copy of the gateway's own unaligned shard | 8 MiB parts, page faults of staging buffers, share of samples | 1.6% | 0.01% |
| A lone body never waits for other hashes, and its checksum has its own core | | | Not timed alone |
| 8 chunks in flight per body instead of 4 | Lone PUT, MB/s; 083dc37 had 654, 650, 685, 664 | 649, 657, 645, 650 | 663, 689, 667, 684 |

| Against the previous release | 1a5c041 | Now |
|---|---|---|
| 8 MiB parts, 8 nodes, 4+2, 4 GiB: CPU s/GiB, two runs | 6.0; 6.5 | 5.0; 5.4 |
| 32 MiB GET: MiB/s, CPU ms | 2,400, 96 | 3,024, 75 |
| 32 MiB PUT as 3 copies, limited by the disk: MiB/s, CPU ms | 464, 259 | 496, 195 |

| One 1 GiB object through `curl`, MB/s, in three rounds | 083dc37 | 1a5c041 | Now |
|---|---|---|---|
| First GET, from the disks | 1,518; 1,464; 1,341 | 1,134; 1,090; 1,038 | 1,409; 1,316; 1,458 |
| Fourth GET, from the page cache | 2,815; 2,340; 1,743 | 1,807; 1,350; 2,100 | 1,715; 1,624; 1,875 |
| PUT, with 4 chunks in flight | 352; 624; 692 | 634; 596; 650 | 623; 580; 646 |

The first round preceded decryption in place. A cold GET is back within 3% of the release without encryption. A cached one is not, and varies most.

## The floor of an 8 MiB part

The target is two thirds of the previous release's CPU time, and we reached 0.83. Shares of the storage nodes' CPU:

| Work | Share | Could it be less? |
|---|---|---|
| MD5 | 26% | 21%, if every pass had 4 streams; a node has only 4 agents. |
| Kernel copies and zeroing of socket pages | 15% | Not on loopback |
| GMAC, both ends | 13% | Together about 7% with VAES, which the standard library lacks |
| Encryption | 11% | |
| Copies in user space, Reed-Solomon, CRC | 7% | 1 or 2 points, by reading a body straight into its chunk. The timer that spools slow clients could then not take that memory. |

With the standard library the floor is about 0.76. The metadata nodes add 0.5 s/GiB to both releases, for this workload's listings and manifests.

## Not kept, or not built

- **Fetches of 512 KiB with 4 MiB of read-ahead,** to stay in the CPU cache: the same CPU time, and 15% less throughput.
- **`hash/crc32` instead of our CRC-32C.** Its gain had been invisible in whole runs. In profiles of 8 MiB parts the library takes 3.9% of the storage nodes'
  CPU and ours 1.5%, so it stays.
- **Encryption in place:** MD5 reads the plaintext meanwhile, and a stale bucket ID needs it for a second attempt.
- **`sendfile` for unverified reads** could save 15% of a GET. A cold page would block the connection's writer, and with it the reads of other disks.
- **A direct path to the local copy for 4 KiB GETs.** Reading and decrypting the chunk is 13% of that profile, and 7 points of it are AES, `pread` and sockets.
  The rest has no item above 0.6%, and the path would serve only clusters of a few nodes.

I expected a lone PUT's MD5 to starve while chunks wait for the disks. It runs 98% of the time in every release; with more chunks in flight the
hashing itself was 5% faster, perhaps because it no longer runs beside the encryption of the same chunk.

I had expected GMAC to be several times faster than GCM, and it is twice as fast. I also blamed the lone GET's loss on TLS alone, but its sending
goroutine spends half of its time in the kernel's zeroing and filling of socket pages, in every release.
