# Recovery of 100 million versions

The aim was 1 million versions a second on 15 metadata nodes. **Two runs reached 0.93 and 0.99 million, so it was narrowly missed.**

## Method

304b1ad, default settings, on AMD EPYC virtual machines whose network tunnels use their own cores: 15 metadata nodes of 4 cores, 8 storage nodes of 2,
and one driver. With `--keys 34000000 --versions-per-key 3`: `scaletest prepare --ranges 120`, then 4 shards of `scaletest load --streams 30 --batch-size 500`.
Every metadata node, and one storage node that held a seventh of the archive, were killed, erased and restarted. Times count from the start of `rangestore recover`.

## The load

It began at about 335,000 versions/s, and had fallen to about 22,000 after 595 s, when most streams had finished. The nodes were killed 5 s later. That was
2% short of the end, because the script's timeout expired. In 579 samples the archive lagged 1.3 s at the median and 4.1 s at most. It took 19.0 GB with
parity, beside 77.5 GB on the metadata disks. `status` reported `ranges_under_replicated` in each of the 19 samples that were printed; that was not traced.

## Runs

| | 1: under load | 2: from the archive of run 1, after the load was finished |
|---|---|---|
| Versions acknowledged | 99,832,031 | 102,000,000 |
| Versions recovered, in 160 ranges | 99,817,353 | 102,000,000 |
| Plan ready | 1.4 s | 1.7 s |
| 76% of the bytes rebuilt | 49 s | 55 s |
| Serving, with 3 replicas | **107.7 s** | **102.8 s** |
| Exit, after waiting 15 s for the new archive | 122.7 s | 117.8 s |
| New archive complete | 141 s | 149 s |
| Healthy, with 5 replicas and the storage disk repaired | 192 s | 192 s |
| Metadata CPU time per version until then | 33 µs | 35 µs, with the check |
| Peak memory of a metadata / storage node | 1,163 / 362 MiB | 1,184 / 384 MiB |

Run 1 lost 14,678 versions, or about 0.7 s of the load. A check before the load was resumed failed on a directory that its stream had not reached. The resumed load
wrote exactly the 2,182,647 missing versions. Then, and after run 2, `bucket usage` had recounted 34 million keys and 102 million versions, and
`scaletest check` found no wrong answer in 3,000 listings and 10,000 GETs by version ID. There was no full listing.

## One slow machine decided the time

Each node first had a fixed share of the ranges to build. Before these runs that became one queue, from which a node takes a range when it has capacity.
One machine needed 71 to 91 s for its first four ranges, against 16 to 35 s on most others, and so built 4 while others built up to 12. Its fixed share
of 8 would presumably have taken about 150 s; the fixed shares were not measured on separate machines.

That machine still receives a fixed share of the replicas. In run 2 it was about 95% busy to the end, while 11 of the 15 were nearly idle after 65 s.

| Option | Outcome |
|---|---|
| Choose the targets by their speed too | Not built: with 3 replicas as the final count, the fast nodes' disks could overflow |
| Count a range as rebuilt once 2 of its 3 replicas are durable | Not built: it probably gives about 65 s, but the cluster would start serving with ranges that tolerate no failure |

I expected replay to be the limit. It was not: run 2 read almost only bases, and took as long as run 1.

## Rehearsals

7 metadata and 8 storage nodes on one overloaded machine, so only CPU times compare. They are those of all metadata nodes from their restart until healthy.
All but the last two rows had fixed shares.

| Content | Serving after | CPU time |
|---|---|---|
| 6 million versions, right after their load | 15.4 s | 39 µs per version |
| The same, from bases | 10.1 s | 32 µs per version |
| 300,000 versions in 9,291 ranges | 67 s; the plan took 3 s | 645 s after 110 s, when it was still adding replicas; not run until healthy |
| 3.3 million parts (137 MiB), right after their load | 4.1 s | Not measured |
| The same, from bases | 4.9 s | 8 µs per part, including the start of the nodes |

In a profile of the second row, receivers had 24% for writing tables, the recount of bucket usage 17%, the senders' scans 13%, and the new archive 10%.
No rate limit applies before the cluster serves. With 9,291 ranges no node exceeded 1 GiB. That row should have had 10,000, but
`scaletest prepare --ranges 10000` overloaded the controller, and some splits timed out.

## The full size

Arithmetic from these runs, for the same 15 nodes. 1.2 billion versions serve after 20 to 22 minutes, and are healthy after 38. With 40 billion parts:

| Scaled by | Multiple of run 2 | Serving | Healthy |
|---|---|---|---|
| Uncompressed bytes: 3.86 TB against 32 GiB | 112 | 3.2 h | 6.0 h |
| CPU time: a part costs a quarter of a version | 110 | 3.1 h | 5.9 h |
| Bytes of one replica on disk: 2.03 TB against 14.8 GB | 137 | 3.9 h | 7.3 h |

Not measured: listing some 500,000 blobs on hard disks, which every metadata node does once, and comparing 12 million volume records with the storage disks.
The versions here were empty objects, and the archive fit into the storage nodes' page cache.

## Capped disks with the archive

3 metadata nodes of 2 cores and 8 storage nodes of 4, with disks capped at 300 operations and 100 MiB per second. Two drivers each ran
`rangestore bench --agents 48 --part-size 8MiB --parts-per-image 2` for 30 s, and a third ran 2 agents at 4 MB/s. The targets are 70% of the bandwidth, with
parity, and a restore p99 under 250 ms. Gates are the worst of any driver: listing / restore / catalog lag. No run had a wrong answer.

| Commit | Cluster | MB/s | Bandwidth | Gates | `SlowDown` | Highest lag |
|---|---|---|---|---|---|---|
| 9254963 | New | 308 | **64%** | 52 / 108 / 491 | 8 | 1.7 s |
| 9254963 | The same, next 30 s, page cache dropped every second | 397 | 83% | 80 / 137 / 623 | 0 | 1.7 s |
| ba8b9ee, no archive | New, on other machines | 309 | **65%** | 67 / 128 / 460 | 11 | |
| 9254963 | New, on those machines | 310 | **65%** | 99 / 128 / 695 | 0 | 1.7 s |

A new cluster rises from about 28 to 47 parts/s within its first 30 s. I suspected the archive or new virtual disks; the last two rows exclude both.
The cause was not traced. After the second row a storage node with 5.1 GB was erased. Without load, the cluster was healthy 53 s later, and the lag stayed under 1.4 s.
