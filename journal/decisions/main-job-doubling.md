# Doubling the main job

## Result

The aim was twice the rate of 1a5c041 on 8 cores, over 30 s and inside the gates. **It is missed: 1.44 times.** CPU time per part fell from 226 to 128 µs,
a factor of 1.77, and a run of 15 s gives 1.73 times. In the second half of the 30 s run the disk is the limit: it drops from about 2 to 0.5 GB/s after 12 to 15 GB.
1a5c041 writes only 15 GB in the whole run. The disk received 15 KB per committed part, of which three copies need 12.3.

The floor is about 90 µs: one HTTP exchange, hashing, encryption, two remote copies, three synced shards and three logged and applied commands, at their
measured cost. We are 38 µs above it, and have removed 72% of the distance. Twice the rate needs at most 113 µs, and a disk that sustains 1 GB/s.

Builds alternated, and each run began with an empty cluster. Runs are in order, and none is left out. No run had a wrong answer, no Rangestore run had an
unexpected error, and every main job held the gates. [The manual](../../docs/reference/performance.md) has the method.

## First host: 25e7508

The vCPUs waited for the host 14, 3 and 1 s in the turns of 1a5c041, and 2, 12 and 1 s in those of 25e7508.

| Run | Parts/s | µs per part | Listing p99, ms | Restore p99 | Catalog lag p99 | GB written |
|---|---|---|---|---|---|---|
| **8 cores, 30 s**: 25e7508 | 47,685; 46,333; 47,479 | 128; 135; 128 | 31; 36; 34 | 35; 36; 36 | 188; 182; 172 | 21.5; 20.9; 21.4 |
| 1a5c041 | 31,322; 33,076; 33,600 | 237; 226; 218 | 94; 67; 76 | 73; 62; 62 | 219; 200; 208 | 14.5; 15.2; 15.4 |
| SeaweedFS single | 6,002; 5,947; 5,878 | 1,324; 1,336; 1,348 | 23; 23; 23 | 15; 15; 16 | 137; 142; 143 | 0.02 |
| **8 cores, 15 s**: 25e7508 | 60,816; 54,231; 60,358 | 121; 137; 122 | 34; 41; 29 | 39; 44; 33 | 137; 159; 142 | 13.8; 12.2; 13.6 |
| 1a5c041 | 34,851; 31,972; 36,634 | 212; 230; 200 | 74; 74; 79 | 63; 69; 61 | 205; 199; 203 | 8.1; 7.5; 8.5 |
| **16 cores, 30 s**: 25e7508 | 64,907; 60,419; 53,972 | 147; 163; 152 | 13; 17; 13 | 60; 27; 25 | 195; 183; 189 | 28.9; 26.9; 24.0 |
| 1a5c041 | 61,730; 47,051; 48,134 | 235; 254; 242 | 61; 55; 49 | 44; 40; 32 | 155; 154; 147 | 27.9; 21.3; 21.7 |
| SeaweedFS single | 8,168; 8,169; 8,302 | 1,825; 1,829; 1,794 | 17; 15; 19 | 9; 9; 9 | 90; 89; 92 | |
| `dd oflag=direct`, 30 s | | | | | | 27.5; 24.6; 24.6 |

On 16 cores the rate is 7.4 times the peer's, short of 10, but the bytes are 98 to 109% of those of `dd`. The device counters include startup and verification.
The ranges of the two builds overlap there, so only the gain in CPU time is established.

## Second host: b0d69c3

**This host was noisy, and unevenly so.** The vCPUs waited 354, 184 and 58 s in the turns of 1a5c041, and 59, 13 and 60 s in those of b0d69c3. The peers' runs of
8 MiB parts, 32 MiB and 4 KiB objects fell in the former. That favors b0d69c3; only the third round has equal waits. Some rows were repeated on a third host.
While one peer was measured, up to two others started and idled. Servers had 16 cores, except in the main job.

| Work | b0d69c3 | 1a5c041 | Peer | Target |
|---|---|---|---|---|
| Main job, 8 cores, 30 s, parts/s | 47,308; 45,476; 40,170 | 24,921; 27,241; 31,509 | | Missed |
| Its µs per part | 138; 148; 148 | 284; 264; 233 | | |
| Its highest p99s, ms | 40 / 45 / 203 | 77 / 68 / 208 | | |
| 8 MiB parts, MiB/s | 1,450; 1,320; 1,077 | 1,367; 1,158; 1,380 | MinIO cluster 949; 927; 467 | 85% of the disk: met |
| Their CPU-seconds per GiB | 5.7; 5.8; 6.1 | 7.9; 7.6; 6.6 | 10.7; 10.6; 10.6 | 0.4 of the peer: missed |
| 32 MiB GET, MiB/s | 4,437; 5,163; 5,131 | 2,912; 3,755; 4,299 | MinIO cluster 4,256; 4,597; 4,683 | 1.5 times: missed |
| 32 MiB PUT, MiB/s | 651; 779; 597 | 949; 715; 576 | MinIO cluster 853; 715; 853 | Below the peer; 85% of the disk: met |
| One 2 GiB GET, MB/s | 1,540; 2,217; 2,000 | 763; 1,267; 1,484 | MinIO cluster 795; 904; 966 | 083dc37 had 2,070 on another host |
| Manifest wins/s | 287; 283; 237 | 195; 286; 279 | SeaweedFS cluster 90; 97; 96 | 2.5 times: met |
| 4 KiB PUT/s | 18,226; 17,084; 14,392 | 10,281; 10,808; 18,557 | SeaweedFS cluster 4,248; 4,971; 5,442 | 4 times: missed |
| 4 KiB GET/s, new store | 42,430; 56,579; 47,247 | 36,486; 36,813; 55,610 | MinIO single 22,391; 20,287; 28,195 | 2.5 times: missed |
| Page among dead entries, ms | 3.3; 3.7; 4.1 | 5.2; 5.3; 4.6 | | No loss: met |
| Complete of 10,000 parts, ms | 5.2; 6.0; 10.5 | 8.9; 8.1; 6.7 | | No loss: met on the medians |
| `dd` of 9 GiB, MB/s | 1,352; 1,697; 1,774 | | | |

In the third round b0d69c3 was slower than 1a5c041 on 4 KiB PUT and GET, manifests, Complete and the rate of 8 MiB parts. These runs show neither a gain nor a loss on those rows.
Single-node MinIO, with one copy, gave 7,072, 6,688 and 7,221 MiB/s for the 32 MiB GET, and 1,404, 1,045 and 1,237 for the PUT.

The main job's completed images per second show the disk. The first run of b0d69c3 had 1,180 to 1,690 until second 24, and then 670 to 760. The third fell to 420 to 670 at second 18.

## Third host: 10ecadd

A quiet host, with waits under 1 s, repeated the uncertain rows without peers.

| Work | 10ecadd | 1a5c041 |
|---|---|---|
| 4 KiB PUT/s | 19,268; 20,082; 18,576 | 18,982; 22,086; 22,419 |
| 4 KiB GET/s | 63,413; 63,003; 61,971 | 58,223; 61,616; 61,403 |
| 32 MiB PUT, MiB/s | 1,184; 1,120; 1,088 | 1,088; 1,120; 1,088 |
| 32 MiB GET, MiB/s | 5,227; 5,120; 5,120 | 2,592; 4,256; 4,277 |
| Complete of 10,000 parts, ms | 5.4; 6.0; 9.9 | 9.2; 5.9; 9.3 |

**4 KiB PUT is probably slower than before**: by 13% on the medians, with overlapping ranges, and in three of the four pairs that had equal waits. We did not trace the cause.

## Each change's own gain

These come from different builds on a shared machine, and do not add up.

| Change | Own gain | Record |
|---|---|---|
| Batches of small writes in the gateway | 18% of the CPU time, and 3% for shared MD5 passes, in the prototype | [write-batches.md](write-batches.md) |
| Commands and log writes in rounds | 320 to 105 syncs/s; 9% in the prototype | [command-path.md](command-path.md) |
| Part log, packs and one-pass decoding | Apply: 24-32 to 14 µs | [part-log.md](part-log.md) |
| Shard batches and a hash index | 16 to 10 µs | [shard-batches.md](shard-batches.md) |
| Transport | 24 to 18 µs | [transport.md](transport.md) |
| Ciphertext outside TLS | 4.4 to 2.2% of the samples | [ciphertext-outside-tls.md](ciphertext-outside-tls.md) |
| HTTP reads, writes and headers | A fifth less per request | [http-server.md](http-server.md) |
| Timer slack for the monitor thread | 4.0 to 0.4-0.8% of the samples | [runtime-tuning.md](runtime-tuning.md) |
| Profile-guided build | About 3%, at the edge of the noise | [write-batches.md](write-batches.md) |
| Term probes | A read waits 1.4 to 2.3 ms instead of 5.6; they cost 0.7% | [term-probes.md](term-probes.md) |
