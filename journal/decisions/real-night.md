# The real night: measurements

## One machine, a637640

32 vCPUs that ran nothing else; servers on 8, the driver on 16. Each scenario starts an empty cluster (`dev` with 3 + 4 nodes; MinIO with 6 nodes at 4+2), and
starts operations for 8 s, so each slow client makes one transfer. The stores ran alternately, three times each. *Probe* is a second customer: the p99 of its listing,
and of its slowest operation, in ms. No run had a wrong answer. Rangestore failed no request of either customer.

| Scenario | Rangestore: rate | Listing | Slowest | MinIO: rate | Slowest |
|---|---|---|---|---|---|
| 1,000 agents, 8 MiB at 200 KB/s | **81, 85**, 97% | 14, **114**, 10 | 115, 114, 79 | 91, 90, 88% | 4,447, 1,324, 2,269 |
| 200 agents, 64 MiB at 1 MB/s | 92, 94, 96% | 37, 4, 6 | 37, 51, 34 | Not run | |
| 1,000 downloads, 8 MiB at 300 KB/s | 98, 99, 99% | **161**, 98, **134** | 166, 98, 134 | 92% each | 2,537, 2,356, 2,568 |
| 128 clients, 8 MiB parts, MiB/s | 670, 646, 652 | 18, 26, 55 | **279**, 198, 209 | 825, 808, 828 | 3,289, 3,579, 3,595 |
| 8,000 clients, 4 KiB parts per second | 28,404, 35,710, 37,562 | **302, 390, 342** | **438, 390, 392** | 195, no result, 0 | Timeouts |
| 256 clients, DeleteObjects per second | 65, 92, 85 | 56, 52, 62 | 105, 115, 99 | 16, 16, 14 | Timeouts |
| 400 clients, copies per second | 309, 330, 347 | 32, 46, 32 | 170, 191, 216 | 113, 117, 112 | 6,666, 5,290, 5,288 |
| 512 clients, listings per second | 6,449, 7,018, 7,316 | **117**, 60, 96 | 117, 128, 111 | 37, 37, 33 | Timeouts |
| 512 clients, GET, MiB/s | 6,765, 5,424, 6,699 | 69, 76, **113** | 193, 247, 188 | 2,938, 3,199, 2,875 | 9,649, 9,358, 9,835 |

Bold figures miss their target: 90% of the offered rate, listings under 100 ms, and everything else under 250 ms.

- With 80 requests per operation, a p99 is the slowest request, so the moment in which thousands of clients connect decides it. That is the probable cause of
  the listing misses; it was not traced.
- The 1,000 agents start and end together. Their 7.8 GiB are spooled, and then written as three copies to the same disk, mostly in the last seconds. This is the
  probable cause of the missed rate; see [streaming.md](streaming.md). Longer runs, and a spool on another disk, were not measured.
- Bulk parts are 20% slower than MinIO's. They write 3 copies, against its 1.5.

## Separate machines, 3b2901f

15 metadata and 60 storage machines of 4 cores, default settings, `rangestore bench` on 15 more. The gates (listing, restore, catalog lag; p99 in ms) are from a
further machine that sent 8 MB/s. One run each; no error, `SlowDown` or wrong answer. Traffic ran through tunnels on the machines' own cores.

| Load | Rate | Gates | Gates on the loaded drivers, worst |
|---|---|---|---|
| 3,000 agents, 8 MiB parts at 1 MB/s, 60 s | 2,903 of 3,000 MB/s | 43, 89, 140 | 70, 113, 387 |
| Storage disks capped at 300 operations and 100 MiB per second; 720 agents without a link limit, 30 s | 2,762 MiB/s, or 81% of the disks' bandwidth with parity | 28, 43, 170 | 106, 118, 319 |

Under that cap, a storage node with 7.5 GiB was erased, and the cluster was healthy about 45 s later. A cap adds no seek time, and the data was recent enough to be in the page cache.
[slow-nodes.md](slow-nodes.md) has the runs with one sick machine, and [admission.md](admission.md) those with overload on one core.

At dd798b0, 3,004 agents sent 8 MiB parts at 1 MB/s for 25 s, and reached 2,749 MB/s, or 91%, with no error, `SlowDown` or wrong answer. The gates were 75 / **134** / 143 on the machine that sent
8 MB/s, and at worst 59 / 89 / 207 on the 14 loaded ones. The agents started together, so the cluster completed up to 885 parts in one second and 3 in another; the mean offered is 358. It is one short run on
a new cluster. The lower rate and the restore miss were not traced.

## The main job, 083dc37 against ad138ec

The same kind of machine, servers on 8 cores, 20 s, alternately. No run had a wrong answer or a failed request. ad138ec encrypts.

| Commit | Parts per second | Listing p99, ms | Restore | Catalog lag |
|---|---|---|---|---|
| 083dc37 | 22,824, 25,222, 25,279 | 56, 34, 31 | 39, 32, 34 | 213, 166, 179 |
| ad138ec | 28,012, 31,434, 31,482 | 64, **102**, 82 | 70, 66, 73 | 207, 211, 198 |

## One machine, with delegation and the connection pacer

Servers on 8 vCPUs, the driver on 8, tmpfs, and two scenarios at a time on 32 vCPUs. One run each, of 8 s. No wrong answer, and no failed request of the other customer.

| Scenario | Rate | Listing p99, ms | Slowest p99, ms |
|---|---|---|---|
| 1,000 agents that start together, 8 MiB at 200 KB/s | **77%** | **126** | 156 |
| 1,000 downloads at 300 KB/s | 98% | **127** | 157 |
| 128 clients, 8 MiB parts | 1,039 MiB/s | **125** | 162 |
| 8,000 clients, 4 KiB parts | 60,564/s | **415** | **416** |
| DeleteObjects; copies; listings; GETs | 58/s; 274/s; 5,183/s; 5,496 MiB/s | 51; 40; 76; 79 | 82; 118; 162; 104 |

Beside bulk parts, four loads had a listing p99 of 52, 66, 72 and **106** ms. The slower one of each pair came with a third of the memory growth, so the spool's memory is not the obvious cause. None of the misses was traced.

## The long run of the fault suite on 4 shared cores

It ran in parts, for about 90 minutes, and no completed history had a violation. `TestOverload` found [a response before its request](overload-goodput.md#a-response-before-the-request).
`TestUploads` started 19,688 uploads a minute of the 19,900 required. `TestRecoveryOfAllRanges` exceeded a 3-minute timeout twice, both times in its fourth recovery: once among 9 controller terms on starved cores,
and once because successive reference scans of 136 to 186 ranges took 60 to 90 s each under load. Neither has been repeated on idle cores.
