# Every load on one machine, at cluster version 6

## Method

The method is that of [the previous comparison](speed-on-one-machine.md). 74021cf7 (cluster version 5) and 3e50c663 ("Renew the profile for the compiler", cluster version 6) alternated three times, 74021cf7 first, without a warm-up.
Both were default builds, with their own `default.pgo` and without cgo. Each load had a new cluster. Requests had the headers of SDKs, except those of `curl`.

There were two otherwise idle virtual machines with 32 AMD EPYC vCPUs. The vCPUs waited for the host for these seconds in each turn:

| Host | Loads | 74021cf7 | Version 6 |
|---|---|---|---|
| A | The main job; objects | 1.1; 0.6; 0.5 | 5.6; 0.5; 0.5 |
| B | Objects again; all others | 8.8; 1.1; 0.7 | 5.7; 0.4; 1.3 |

Cells list every run, in order. A ratio is the median of version 6 over that of 74021cf7. **No run had a wrong answer or an unexpected error.**

## The targets

| Work | Target | Version 6 | Result |
|---|---|---|---|
| Main job, CPU per part | 106 µs, or 1.65 times better than 74021cf7 | 118 µs on tmpfs and 136 on the disk: 1.29 and 1.32 times better | Missed |
| Its listing p99 | 40 ms | 47 ms on tmpfs, 60 on the disk | Missed |
| Its gates: listing, restore, catalog lag | 100, 100 and 500 ms | At worst 63, 69 and 411 | Held in all six runs |
| Slow agents, CPU-seconds per GiB | 4.65, half of ce83044's | 6.4 | Missed |
| 8 MiB parts at full speed, CPU-seconds per GiB | 4.0, at 85% of the disk's limit | 6.4; the disk's limit was not measured | Missed |
| 32 MiB GET, MiB/s | 7,400, 1.5 times MinIO's cluster | 4,350 on host A, 3,790 on B | Missed |
| Cold restore, CPU-seconds per GiB | 1.5 | 2.6 | Missed |
| 4 KiB PUT/s | 23,000, 4 times SeaweedFS | 14,600 on A, 12,800 on B | Missed |
| 4 KiB GET/s | 71,000, 2.5 times one MinIO node | 49,900 on A, 46,200 on B | Missed |
| Manifest wins, pages among dead entries, Complete | No loss | 0.93 times the wins, 1.07 times a page's time, 0.97 times a Complete's | Inside the spread of the runs, but see [the last section](#what-may-be-worse) |

## The main job

Host A, 8 cores, 30 s.

| Figure | 74021cf7 | Version 6 | Ratio |
|---|---|---|---|
| Disk: parts/s | 31,643; 33,946; 35,551 | 40,754; 53,304; 40,447 | 1.20 |
| Disk: CPU µs per part | 188; 180; 168 | 137; 121; 136 | 0.76 |
| Disk: listing p99, ms | 55; 45; 37 | 63; 56; 60 | 1.34 |
| Disk: restore p99, ms | 53; 41; 37 | 69; 56; 46 | 1.36 |
| Disk: catalog lag p99, ms | 253; 225; 215 | 411; 329; 393 | 1.75 |
| Disk: UploadPart p99, ms | 379; 345; 344 | 219; 146; 204 | 0.59 |
| Disk: busy cores | 6.0; 6.2; 6.1 | 5.7; 6.5; 5.6 | 0.93 |
| tmpfs: parts/s | 38,816; 52,786; 51,529 | 53,992; 65,967; 68,808 | 1.28 |
| tmpfs: CPU µs per part | 202; 147; 152 | 145; 118; 114 | 0.78 |
| tmpfs: listing p99, ms | 44; 58; 69 | 47; 53; 43 | 0.81 |
| tmpfs: restore p99, ms | 43; 57; 51 | 61; 55; 55 | 1.08 |
| tmpfs: catalog lag p99, ms | 238; 184; 192 | 245; 194; 192 | 1.01 |
| tmpfs: UploadPart p99, ms | 160; 114; 115 | 139; 103; 99 | 0.90 |
| tmpfs: busy cores | 7.9; 7.9; 8.0 | 7.9; 7.9; 8.0 | 1.00 |

The first turn on tmpfs was the slowest of both releases, as in the previous comparison. The pairs give 1.39, 1.25 and 1.33 in CPU time per part there, and 1.37, 1.49 and 1.24 on the disk.
On the disk, the rate of version 6 varies by 32% with cores to spare, so the disk appears to set it; its counters were not read.
118 µs is 2.2 times the floor of 53. What stands in the way is in the entries on [the storage nodes](gateway-cache-misses.md) and [the metadata nodes](metadata-cost-of-a-part.md).

## Objects

16 cores, 8 storage nodes at 4+2, phases of 2.5 s. The manual pools the six runs of both hosts.

| Figure | Host | 74021cf7 | Version 6 | Ratio |
|---|---|---|---|---|
| 4 KiB PUT/s | A | 15,285; 14,826; 14,825 | 12,654; 14,628; 14,924 | 0.99 |
| 4 KiB PUT/s | B | 9,084; 13,245; 13,996 | 12,355; 13,708; 12,799 | 0.97 |
| Its CPU µs | A | 631; 604; 642 | 696; 656; 635 | 1.04 |
| Its CPU µs | B | 906; 712; 673 | 747; 682; 708 | 0.99 |
| 4 KiB GET/s | A | 49,480; 52,550; 51,209 | 44,180; 49,924; 51,607 | 0.97 |
| 4 KiB GET/s | B | 37,042; 46,761; 46,700 | 40,805; 48,771; 46,207 | 0.99 |
| Its CPU µs | A | 266; 242; 251 | 286; 268; 259 | 1.07 |
| Its CPU µs | B | 335; 290; 267 | 315; 269; 286 | 0.99 |
| HEAD/s | A | 63,892; 63,598; 65,594 | 55,305; 65,082; 66,924 | 1.02 |
| HEAD/s | B | 44,880; 59,242; 57,872 | 47,962; 61,318; 57,235 | 0.99 |
| Its CPU µs | A | 217; 180; 210 | 216; 214; 211 | 1.02 |
| Its CPU µs | B | 254; 230; 235 | 250; 223; 213 | 0.95 |
| DELETE/s | A | 18,552; 15,390; 19,996 | 14,757; 21,140; 22,740 | 1.14 |
| DELETE/s | B | 7,211; 17,654; 18,176 | 10,572; 20,567; 14,158 | 0.80 |
| Its CPU µs | A | 534; 431; 482 | 425; 468; 449 | 0.93 |
| Its CPU µs | B | 632; 532; 525 | 485; 483; 414 | 0.91 |
| 32 MiB PUT, MiB/s | A | 1,854; 1,937; 1,850 | 1,710; 1,761; 1,434 | 0.92 |
| 32 MiB PUT, MiB/s | B | 960; 1,434; 1,382 | 1,114; 1,318; 1,357 | 0.95 |
| Its CPU-seconds per GiB | A | 5.82; 5.64; 5.91 | 5.58; 5.71; 5.50 | 0.96 |
| Its CPU-seconds per GiB | B | 9.01; 6.43; 6.65 | 7.57; 6.18; 6.16 | 0.93 |
| 32 MiB GET, MiB/s | A | 4,608; 4,147; 4,621 | 4,544; 4,352; 4,083 | 0.94 |
| 32 MiB GET, MiB/s | B | 2,982; 3,674; 3,686 | 3,251; 3,802; 3,789 | 1.03 |
| Its CPU-seconds per GiB | A | 3.14; 3.32; 3.27 | 3.15; 3.30; 3.34 | 1.01 |
| Its CPU-seconds per GiB | B | 4.60; 3.71; 3.86 | 4.19; 3.62; 3.50 | 0.94 |

## Large parts and restores

Host B, 8 storage nodes. The slow agents were `rangestore bench` of 74021cf7 for both releases. They sent 400 parts at 4+3, at 93 to 95% of the offered rate.
The restores were six objects of 512 MiB at 4+2, each from one PUT. The cluster's files were dropped from the page cache first, and `cmp` checked every byte.

| Figure | 74021cf7 | Version 6 | Ratio |
|---|---|---|---|
| 4 GiB of 8 MiB parts, 16 cores, 4+2: MiB/s | 1,270; 1,334; 1,332 | 1,123; 1,516; 1,311 | 0.98 |
| Their CPU-seconds per GiB | 8.16; 6.99; 6.80 | 7.50; 6.19; 6.37 | 0.91 |
| 200 agents at 1.5 MB/s over HTTP, 8 cores: storage nodes' CPU-seconds per GiB | 7.32; 6.89; 6.35 | 6.96; 6.28; 6.44 | 0.93 |
| Cold restores, 8 cores: MiB/s | 2,128; 2,438; 2,214 | 2,436; 2,490; 2,453 | 1.11 |
| Their CPU-seconds per GiB | 3.37; 2.83; 3.03 | 2.67; 2.64; 2.60 | 0.87 |

## Metadata

Host B, 16 cores, 4 storage nodes. Unlike in the previous comparison, these loads had the headers of SDKs, and the manifest ran for 5 s. Times are medians.

| Figure | 74021cf7 | Version 6 | Ratio |
|---|---|---|---|
| Manifest wins a second, 400 writers | 199; 228; 253 | 193; 234; 212 | 0.93 |
| CPU µs per attempt | 1,452; 1,342; 1,304 | 1,527; 1,421; 1,499 | 1.12 |
| Page among 18,000 dead entries, ms | 5.03; 4.14; 4.41 | 5.22; 4.70; 4.45 | 1.07 |
| The same with a delimiter | 3.58; 3.05; 3.34 | 3.96; 3.32; 3.45 | 1.03 |
| The same of versions | 3.71; 2.84; 2.88 | 3.17; 2.50; 3.36 | 1.10 |
| Complete of 10,000 parts, ms | 8.99; 7.06; 6.87 | 6.81; 7.07; 6.86 | 0.97 |
| Page of ListParts, ms | 2.87; 2.59; 2.33 | 3.12; 2.64; 3.49 | 1.21 |

## What may be worse

None of these was traced to a commit.

- **The main job's latencies on the disk are higher in every pair:** the listing's p99 by 1.34 times, the restore's by 1.36, and the catalog lag's by 1.75, which leaves 89 ms to its gate in the worst run. On tmpfs their medians are within 8%, or better.
  The agents run in a closed loop, and version 6 sends the same disk more parts, so a commit may wait longer for its sync. That is a guess: the releases were not compared at an equal rate.
  The previous comparison had the same pattern, with a lag of 349 to 401 ms.
- **32 MiB PUT was slower in five of six pairs,** by 2 to 22%, with no more CPU time per GiB in the medians. Parts of 8 MiB show no such loss.
- **A manifest attempt cost 5 to 15% more CPU time, and a page of keys among dead entries took 1 to 14% longer, in every pair.** So did a page of ListParts, by 2 to 49%. [Term probes](term-probes.md) are a suspect.
- **We expected GET and HEAD to lose,** because reads now probe terms from the gateway. Host A had 3 to 11% more CPU time per GET in each pair, but host B had less in two of three. HEAD shows no loss on either.

## Not measured again

The other stores, the main job without the headers of SDKs, slow agents over HTTPS, lock extensions, accounts, and the loads with a second customer.

## The speed work by itself

To see whether it caused those losses, the build before it ("Record that a suddenly starved node can avoid a storage node") alternated with the finished one, on 16 cores of a third host.

| Figure | Before | After |
|---|---|---|
| Manifest wins a second | 236; 232; 247 | 237; 225; 262 |
| CPU µs per attempt | 1,307; 1,347; 1,324 | 1,401; 1,418; 1,355 |
| Page among 18,000 dead entries, ms | 4.64; 3.95; 4.28 | 4.34; 3.85; 3.67 |
| 32 MiB PUT, MiB/s | 928; 1,504; 1,296 | 1,472; 1,504; 1,664 |
| 4 KiB PUT/s | 13,700; 14,400; 14,000 | 12,500; 13,100; 14,600 |

Only the CPU time of a manifest attempt is worse in every pair, by 2 to 7%. Pages and large PUTs lose nothing to the speed work, so any loss there is older, or noise.
