# Every load on one machine, against ce83044

## Method

`rangestore dev` ran on an otherwise idle 32-vCPU AMD EPYC virtual machine with one disk, and the drivers on 16 other cores. ce83044 and this release alternated three times, with a new cluster for each load.
Cells list every run. Requests have the headers of SDKs unless stated. No run had a wrong answer or an unexpected error. The other stores were not measured again; their figures are from
[final-measurements.md](final-measurements.md), on other hosts.

## The main job

8 cores, 30 s, with [upload delegation](upload-delegation.md). The vCPUs waited 60, 16 and 1 s for the host in the turns of ce83044, and 2, 4 and 1 s in ours, which favors us in the first.

| Run | Parts/s | CPU µs per part | p99, ms: listing | Restore | Catalog lag |
|---|---|---|---|---|---|
| **Disk** | 48,344; 38,207; 41,433 | 138; 155; 145 | 72; 69; 72 | 57; 72; 49 | 362; 400; 386 |
| ce83044 | 24,819; 33,707; 31,343 | 292; 219; 223 | 122; 118; 99 | 74; 67; 51 | 349; 277; 244 |
| **tmpfs** | 55,171; 57,246; 62,008 | 138; 136; 127 | 52; 64; 55 | 67; 69; 63 | 236; 235; 213 |
| ce83044 | 24,681; 34,727; 37,697 | 312; 224; 209 | 126; 165; 133 | 79; 84; 74 | 361; 326; 295 |
| **tmpfs, without the headers,** beside slow agents on other cores | 60,896; 64,662; 66,682 | 126; 121; 118 | 44; 49; 50 | 60; 66; 60 | 200; 196; 190 |
| ce83044 | 40,369; 54,009; 57,480 | 187; 144; 137 | 96; 71; 84 | 80; 65; 56 | 252; 192; 184 |

**Twice the rate is missed: the medians give 1.32 on the disk and 1.65 on tmpfs,** inside the gates. Without the headers they give 1.20, and the listing's p99 misses 40 ms, for
[the wait for a commit](main-job-over-time.md#the-listings-p99). Tokens now cost 11% of the rate instead of 36%.

- **On the disk, a quarter of the cores is idle.** The run has the pattern of [that disk's limit](main-job-doubling.md), about 20 GB in 30 s, though its counters were not read. Twice the rate is 63,000 parts a second,
  whose three copies alone are 23 GB. No saving of CPU time reaches that.
- **On tmpfs the cores are the limit.** Twice the rate needs 112 µs. We are at 136, which is 2.6 times the floor of 53. Before delegation, the profile at 27 s had 42% in the gateway's request (11 of them the client's socket),
  16% in Raft and apply, 14% in Pebble's flushes and compactions, 11% in internal calls, and 4% each in member files and the scheduler. No step of the gateway outside the kernel has over 2% but the signature, with 4%.
  The largest known cuts are 2 to 4% each, and [cost bytes, memory or a format](main-job-over-time.md#a-method-that-resolves-2).

### Again on 4d169ded6

The same method on another host, where the vCPUs waited under 1 s in each turn. The manual has these figures.

| Run | Parts/s | CPU µs per part | p99, ms: listing | Restore | Catalog lag |
|---|---|---|---|---|---|
| **Disk** | 45,832; 41,422; 39,797 | 140; 140; 143 | 64; 58; 79 | 63; 55; 51 | 349; 401; 378 |
| ce83044 | 26,302; 30,698; 32,219 | 279; 225; 226 | 112; 93; 88 | 70; 64; 52 | 306; 277; 242 |
| **tmpfs** | 51,661; 59,212; 63,104 | 151; 132; 124 | 52; 63; 61 | 63; 68; 67 | 252; 216; 224 |
| ce83044 | 27,857; 38,663; 38,395 | 277; 203; 205 | 101; 127; 143 | 73; 73; 74 | 321; 268; 287 |

**The medians give 1.35 on the disk and 1.54 on tmpfs, so twice the rate is still missed.** All six runs held the gates; ce83044 missed the listing's in four. On the disk the servers used 5.8 to 6.5 of the 8 cores, and on tmpfs 7.9.

The other loads were measured up to half an hour before the first table, on another host and before the build's profile was renewed. Those that say "last host" ran on the first table's.

## Large parts and reads

8 storage nodes. The rows with 16 cores have 4+2, as does the restore; slow agents have 4+3.

| Load | ce83044 | This release | Ratio | Target |
|---|---|---|---|---|
| 200 agents at 1.5 MB/s for 12 s, 8 cores: storage nodes' CPU-seconds per GiB | 10.57; 9.60; 9.75 | 6.47; 6.54; 6.80 | 0.67 | 0.5: missed |
| The same over HTTPS | 11.03; 11.52; 10.36 | 6.85; 7.23; 7.50 | 0.66 | Missed |
| Last host, HTTP, 10 s, beside a main job on other cores | 11.46; 10.28; 10.16 | 6.36; 6.69; 6.80 | 0.65 | |
| A second such load on the same cluster | 15.83; 11.01; 10.90 | 7.51; 6.28; 6.50 | 0.59 | |
| 4 GiB of 8 MiB parts at full speed, 16 cores: MiB/s | 1,662; 1,479; 1,404 | 1,624; 1,404; 1,302 | 0.95 | 85% of the disk: 2.2 GB/s exceeds earlier runs of `dd` |
| Their CPU-seconds per GiB | 6.38; 6.28; 6.22 | 6.12; 6.43; 6.40 | 1.02 | 4.0: missed |
| Six cold restores of 512 MiB, 8 cores: CPU-seconds per GiB | 2.59; 2.43; 2.68 | 2.09; 2.30; 2.50 | 0.89 | 1.5: missed |
| Their MiB/s | 2,659; 3,022; 2,668 | 2,967; 2,681; 2,519 | 1.00 | |
| 32 MiB GET for 2 s, 16 cores: MiB/s | 2,960; 4,288; 4,128 | 3,840; 4,192; 3,888 | 0.94 | 7,400: missed |
| Its CPU-seconds per GiB | 4.30; 3.53; 3.49 | 3.74; 3.40; 3.49 | 0.99 | |
| 32 MiB PUT, MiB/s | 1,254; 1,374; 1,160 | 1,427; 1,238; 1,244 | 0.99 | |

Only slow agents and the CPU time of cold restores differ by more than the runs do. These loads last 1 to 12 s, so they include the nodes' first connections and their first use of memory.

**What stands in the way** is the same for all of them. Shares of all samples in profiles on 4 cores of another host:

| Work | Slow agents | Full speed | Cold restore | Cached GET |
|---|---|---|---|---|
| Sockets: copies, and the kernel's clearing of their pages | 15% | 15% | 34% | 35% |
| AES-GCM and GMAC | 16% | 19% | 18% | 23% |
| MD5 | 2% | 29% | | |
| Reed-Solomon and CRCs | 6% | 6% | 5% | 3% |
| Reading or writing the files | 2% | 2% | 4% | 18% |
| Scheduler and monitor thread | 19% | 8% | 9% | 6% |

The floors are about 2.5 CPU-seconds per GiB for a write and 1.25 for a read, so we are at 2.6 and 1.8 times them.

| Option | Bound | Why not |
|---|---|---|
| AES-GCM and GMAC with 512-bit instructions | About 15% of each load | The standard library has none, and we keep to [no cryptography of our own](ciphertext-outside-tls.md) |
| MD5 of fast bodies in full passes | 5 of its 29 points | A gateway has 4 bodies at a time here, and a pass has 16 lanes |
| `splice` from a member file to the gateway | 25% of a cached GET | A restore is cold, and a direct read has no page to splice. It would still miss the target |
| Growing a new goroutine's stack in one step | 1.5% | Inside the noise |

## Small objects

128 clients, 4 KiB, 16 cores, 8 storage nodes, phases of 2 s.

| Operation | ce83044, per second | This release | ce83044, CPU µs | This release |
|---|---|---|---|---|
| PUT | 11,895; 13,261; 12,414 | 14,125; 13,880; 14,111 | 705; 682; 713 | 655; 664; 645 |
| GET | 49,018; 51,041; 46,545 | 48,468; 47,313; 45,565 | 258; 247; 266 | 260; 264; 270 |
| HEAD | 57,951; 61,217; 55,414 | 59,895; 51,269; 60,063 | 201; 186; 201 | 213; 217; 191 |
| DELETE | 10,681; 12,490; 11,270 | 20,534; 12,450; 13,943 | 457; 412; 436 | 470; 413; 398 |
| PUT with a lock | 12,434; 14,342; 13,213 | 14,180; 11,745; 13,637 | | |
| Lock extension | 25,323; 28,093; 26,528 | 28,441; 20,955; 26,026 | | |

PUT gained 1.14 times. The suspected regression of DELETE does not show. GET was 1 to 7% slower in each pair, which is inside the spread of the runs and was not traced.
The targets of 23,000 PUTs and 71,000 GETs a second are missed.

- **PUT waits.** It uses 9 of the 16 cores. Each of 128 clients spends 9 ms on two synced rounds, one after the other, and so few clients form small batches.
- **GET is four lookups and two internal calls.** It uses 12 cores. The range's leader spends 26% of all CPU time on the bucket, head, version and part records, most of it in cache misses of the memtable's skip list.
  The client's socket is 8%. A cache of results would help only a benchmark's repeated keys.
- **A lock extension** is one commit, of 5 ms. Apply on three replicas is 28% of its CPU time, and its XML and its audit record 5% each.

## No loss

Last host, 16 cores, without the headers.

| Load | ce83044 | This release |
|---|---|---|
| Manifest wins a second, 400 writers | 260; 259; 267 | 285; 267; 290 |
| Page among 18,000 dead entries, ms | 3.6; 3.7; 4.4 | 3.2; 3.7; 3.5 |
| Complete of 10,000 parts, ms | 6.0; 6.7; 11.5 | 6.0; 5.7; 6.7 |
