# Final measurements

## The archive's cost, 17ee880

The main job on 8 cores for 15 s, alternately with ba8b9ee, which has no archive. The vCPUs waited at most 2 s per run for their host.

| Commit | Parts/s | µs per part | Highest p99s, ms: listing / restore / catalog lag |
|---|---|---|---|
| ba8b9ee | 49,168; 57,318; 52,306; 53,548; 54,201 | 150; 128; 141; 136; 135 | 49 / 45 / 176 |
| 17ee880 | 52,611; 53,129; 49,671; 50,500; 50,037 | 140; 138; 146; 144; 147 | 51 / 46 / 171 |

CPU time per part rose by 5.9% on the medians and by 3.6% on the means, with a standard error of 2.9 points. **These runs neither establish nor refute a cost under 5%.**
They include every other change between the commits. [A profile](metadata-archive.md) attributes 2.4% to the archive's own functions.

## Every row with the archive on, c9a3b7c

Another host ran 1a5c041 and c9a3b7c alternately, with the peers between their loads. Runs are in order, and none is left out. No run had a wrong answer, and no Rangestore
run an unexpected error. **The third round was noisy**: the vCPUs waited 5, 2 and 87 s in the turns of 1a5c041, and 8, 8 and 130 s in those of c9a3b7c.

One cluster per turn ran the manifest (8 s), page, Complete and *new* 4 KiB loads (2 s phases), idled during other loads, and then ran the *aged*, 32 MiB (3 s phases) and 2 GiB loads.
Its age was then 175 to 178 s, or 144 to 147 s for 1a5c041. Up to three stores idled during a measurement. SeaweedFS ran the main job for 10 s. curl timed the 2 GiB GET.
Ceph was not run. Servers had 16 cores unless stated.

| Work | c9a3b7c | 1a5c041 | Peer | Target |
|---|---|---|---|---|
| **Main job, 8 cores, 30 s, parts/s** | 47,845; 38,333; 35,529 | 28,145; 32,768; 28,312 | SeaweedFS single 6,119; 5,998; 6,228 | Twice 1a5c041: **missed**, 1.35 |
| µs per part | 130; 143; 154 | 258; 215; 249 | 1,311; 1,334; 1,293 | |
| p99s, ms | 32/35/215; 23/32/184; 32/39/207 | 88/75/223; 75/59/192; 66/58/194 | 19/15/130; 22/21/139; 23/15/136 | Held |
| GB written | 22.4; 17.8; 16.7 | 13.2; 15.3; 13.4 | | |
| **Main job, 16 cores, 30 s** | 55,574; 58,412; 41,769 | 56,194; 44,138; 37,550 | 8,581; 8,442; 7,019 | 6.6 times the peer, not 10; 85% of the disk: met |
| µs per part | 159; 160; 180 | 229; 253; 282 | 1,726; 1,735; 2,034 | |
| p99s, ms | 13/32/210; 14/29/195; 12/30/203 | 52/45/157; 54/34/146; 55/40/173 | 14/9/87; 14/10/93; 18/14/113 | Held |
| GB written | 25.6; 27.2; 19.1 | 25.3; 19.8; 16.9 | `dd`, two runs: 23.1; 18.7 | |
| 8 MiB parts, MiB/s | 968; 890; 876 | 1,295; 942; 834 | MinIO cluster 850; 675; 622 | 85% of the disk: met |
| Their CPU-seconds per GiB | 5.85; 6.20; 5.87 | 7.15; 7.37; 7.20 | 9.15; 10.13; 10.05 | 0.4 of the peer: **missed** |
| 32 MiB GET, MiB/s | 4,981; 5,003; 4,704 | 4,267; 3,669; 4,501 | 5,355; 4,864; 4,928 | 1.5 times: **missed** |
| 32 MiB PUT, MiB/s | 789; 587; 533 | 779; 821; 715 | 1,195; 1,024; 1,024 | Below the peer; 85% of the disk: met |
| `dd`, first 5 s, MB/s | | | 1,669; 1,307 | |
| 2 GiB GET, first read, MB/s | 1,839; 1,883; 2,200 | 757; 1,749; 1,961 | MinIO cluster 1,050; 954; 1,012 | No loss: met |
| Second read | 2,368; 2,089; 2,705 | 2,248; 2,174; 2,222 | 1,115; 989; 916 | |
| Manifest wins/s | 314; 291; 265 | 263; 284; 293 | SeaweedFS cluster 90; 104; 84, with about 355 timeouts each | 2.5 times: met |
| 4 KiB PUT/s, new | 18,910; 19,632; 12,620 | 19,006; 20,534; 19,865 | SeaweedFS cluster 5,926; 5,655; 5,776 | 4 times: **missed** |
| Aged | 18,552; 18,150; 12,166 | 22,028; 20,605; 19,820 | | |
| 4 KiB GET/s, new | 65,716; 72,118; 49,392 | 51,104; 56,888; 56,256 | MinIO single 28,515; 28,428; 25,204 | |
| Aged | 67,967; 63,939; 33,752 | 63,918; 61,999; 64,026 | | 2.5 times: **missed** |
| HEAD/s, new | 78,879; 89,958; 54,568 | 65,274; 77,534; 72,168 | MinIO single 38,832; 38,844; 37,488 | |
| Aged | 77,389; 73,881; 52,341 | 76,218; 78,118; 82,999 | | |
| DELETE/s, new | 31,182; 32,172; 14,932 | 27,467; 30,937; 30,849 | SeaweedFS cluster 12,949; 13,208; 13,260 | |
| Aged | 29,500; 29,776; 20,122 | 38,342; 34,648; 34,483 | | |
| One client, 4 KiB PUT/s | 397; 369; 393 | 360; 420; 373 | MinIO single 486; 375; 460 | |
| One client, 4 KiB GET/s | 1,368; 1,442; 1,454 | 1,160; 1,238; 1,133 | MinIO single 1,498; 1,268; 1,340 | |
| Page among dead entries, ms | 3.44; 3.45; 4.57 | 5.14; 4.49; 4.87 | | No loss: met |
| Complete of 10,000 parts, ms | 8.18; 6.06; 7.96 | 11.27; 9.07; 6.23 | | No loss: met |
| 1,000 simultaneous downloads at 300 KB/s, 8 cores | 98.2; 98.0; 97.8% of the offered rate | | | 90%: met |
| A second customer's p99, ms: listing / worst operation | 15/144; 22/132; 63/127 | | | Met |

[fair-shares.md](fair-shares.md) has the slow uploads.

**Slower than 1a5c041**, on the medians: the aged 4 KiB PUT by 12% and the aged DELETE by 15%, both also in the two quiet rounds; the 32 MiB PUT by 25%, with
overlapping ranges; and the 8 MiB parts, the new 4 KiB PUT and the aged HEAD by 5 to 6%, inside the noise. We traced none of them. 1a5c041 gains with age and c9a3b7c does not.

The main job on 8 cores is below the 47,500 of [25e7508](main-job-doubling.md). So is 1a5c041 below its 33,100 there, and `dd` below its 25 GB, so most of the difference is probably the host's.

### The same loads from `rangestore bench`

One run each, on the same host. Its nightly backup was not run.

| Load | c9a3b7c | 1a5c041 |
|---|---|---|
| Manifest wins/s | 268 | 310 |
| Page; Complete, ms | 4.1; 7.8 | **1.7**; 8.2 |
| 4 KiB PUT/s; GET/s | 16,746; **29,027** | 20,644; 30,269 |
| 2 GiB GET, MB/s | 2,510 | |
| 32 MiB PUT; GET, MiB/s | **259**; 6,050 | |
| 8 MiB parts for 5 s, MiB/s | 1,070 | |

The 4 KiB GET is under half of the other generator's rate on both commits. The 32 MiB PUT followed `dd` and the 2 GiB upload, so the disk was probably throttled.
This generator's page was faster on 1a5c041, unlike the other's. None of the three was traced.

## The sitting beside the peers, f7796e6

061925b differs only in the size of the append window, and 005be2d in the graceful stop. No Rangestore run had a wrong answer. Runs are in order. In the first round
the vCPUs waited 870 s for their host, against 60 and 50 s in the others.

| Main job, 30 s, alternately | Parts/s | Listing p99, ms | Restore p99 | Catalog lag p99 |
|---|---|---|---|---|
| Baseline, efdecb3 | 28,458; 54,293; 52,119 | 441; 223; 165 | 365; 87; 74 | 885; 251; 232 |
| f7796e6, after the baseline | 37,005; 48,250; 45,884 | 315; 227; 124 | 249; 28; 25 | 546; 86; 125 |
| f7796e6, before the peer | 27,200; 42,577; 40,895 | 492; 101; 176 | 284; 27; 26 | 670; 89; 94 |
| SeaweedFS single, 128 agents | 7,140; 8,932; 8,563 | 25; 18; 16 | 13; 9; 10 | 105; 85; 87 |
| f7796e6, a metadata node killed | 42,865; 49,128; 41,781 | 187; 139; 216 | 23; 28; 38 | 83; 78; 99 |
| Another host: baseline | 38,649; 48,615; 44,772 | 310; 291; 220 | 162; 82; 95 | 381; 250; 278 |
| Another host: **061925b** | 38,240; 42,651; 42,304 | 248; 94; 192 | 67; 34; 30 | 130; 93; 100 |

**The main job's target is missed**: the rate is 4.9 times the peer's, but only one run of nine without a fault held every gate. [The cause](wake-ups.md#the-listing-gate)
is the driver's start, as far as it was traced; these runs used the unmodified driver, which logs no times. **The rate is 6 to 12% below the baseline's.** Admission control
costs that, and buys a third of its restore and catalog latency. The roofline is 50,000 parts/s for this disk over 30 s, and 143,000 for the CPU.

| Work | Baseline | f7796e6 | Peer | Target |
|---|---|---|---|---|
| One-part images per minute | | 473,770; 673,620; 622,430 | 129,970; 145,100; 153,580 | Met |
| 8 MiB parts, MiB/s | | 1,454; 1,322; 1,184 | 1,039; 1,054; 1,011 | Met by the disk clause: with parity 1,780-2,180, and `dd` 1,500-1,630 at the end of each round |
| 8 MiB parts, CPU ms per 32 MiB | | 211; 191; 197 | 316; 283; 283 | Missed |
| 32 MiB GET, MiB/s | 3,179; 4,757; 4,416 | 3,424; 4,331; 4,619 | 5,035; 4,661; 5,088 | Missed |
| 32 MiB PUT, MiB/s | 939; 747; 640 | 469; 587; 565 | 1,088; 853; 853 | None |
| Manifest wins/s | 107; 134; 129 | 240; 304; 301 | 97; 173; 158 | Missed |
| 4 KiB PUT/s | 11,790; 14,592; 13,173 | 17,403; 21,172; 19,834 | 9,136; 8,529; 8,356 | Missed |
| 4 KiB GET/s | 44,816; 51,887; 50,453 | 49,816; 57,513; 58,312 | 29,975; 25,640; 28,486 | Met by 1% |
| Page among dead entries, ms | | 5.3; 4.8; 4.2 | 14.3; 18.4; 25.7 | Missed by 5% |
| Complete of 10,000 parts, ms | | 9.5; 6.1; 9.2 | 411; 262; 295 | Met |
| Write gap in a pause, ms: nightly; manifest | | 480, 453, 449; 167, 670, 165 | | Met; the [promise check](final-promise-check.md) measured it per key and per gateway |

[Profiles and attempts](wake-ups.md#profiles-of-the-missed-rows) explain the misses. On the other host, 061925b gave 275, 293 and 305 manifest wins/s; 20,540, 21,713 and 22,760 PUT/s;
58,723, 62,398 and 62,578 GET/s; and for 32 MiB objects 1,067, 1,003 and 1,035 MiB/s for PUT and 3,648, 4,245 and 4,213 for GET. So the low PUT rate above probably
reflects the disk's state. **The large GET shows no gain over the baseline here**, although the same change doubled it in `large-objects.md`: the local copy's rate ranged
from 1,000 to 4,800 MiB/s between runs and hosts.

Memory on 061925b, with 3,000 agents and 8 MiB parts: the largest node's peak after 36 s was 459, 844 and 467 MiB, of 1,344 allowed. 343 of 4,250, 1,120 of 5,504 and 699 of 4,339 parts failed, and the
listing p99 was 1.8 to 5 s. With a client timeout of 10 s instead of 30 s, the peak after 19 s was 471 to 508 MiB, but almost no image completed: the queue is served in order, and
its head has already timed out. That is not fixed.

## An earlier sitting, dd97d10

Commit dd97d10, on a machine that ran nothing else. It is not the last commit: f901699 then removed the write-through of large PUTs, so the
32 MiB rows no longer describe the product. No Rangestore run had a wrong answer. Runs are in order.

| Main job, 30 s, alternately | Parts/s | Listing p99, ms | Restore p99 | Catalog lag p99 | CPU µs per part |
|---|---|---|---|---|---|
| Baseline, efdecb3 | 42,247; 46,159; 44,749 | 173; 109; 125 | 96; 71; 77 | 284; 250; 269 | 311; 275; 286 |
| dd97d10 | 47,403; 41,107; 43,507 | 124; 140; 193 | 27; 26; 27 | 89; 91; 96 | 280; 277; 296 |
| SeaweedFS single, 128 agents | 7,982; 8,932; 8,305 | 20; 16; 21 | 11; 10; 10 | 96; 84; 91 | 1,855; 1,673; 1,790 |

**The tuning did not raise the main job's rate over the baseline.** Admission control spends what the other changes gained, and buys a
third of the restore and catalog latency. The gains in `main-job.md` compare short runs on different hosts, and this table outranks them.
**The listing gate is missed in all three runs**, so the 5.2 times over the peer does not count as the target. In short runs the slow
listings were those of the first 300 ms, while the driver opens 3,000 connections; for these runs that cause is not verified.

| Work | Rangestore | Peer | Target |
|---|---|---|---|
| One-part images per minute | 541,344; 540,100; 519,424 | 131,092; 138,616; 140,184 | Met |
| 8 MiB parts, MiB/s | 1,334; 1,269; 1,124 | 1,157; 992; 954 | 2 times missed; with parity it writes 1,700-2,000 MiB/s, and `dd` reached 1,000-2,400 |
| 8 MiB parts, CPU ms per 32 MiB | 202; 200; 211 | 307; 311; 311 | Missed: MD5, TLS and page faults (`large-objects.md`) |
| 32 MiB GET, MiB/s | 5,291; 5,984; 4,864 | 5,120; 5,088; 5,035 | Open, since f901699 |
| 32 MiB PUT, MiB/s | 565; 480; 523 | 1,195; 1,024; 1,024 | None |
| Manifest wins/s | 236; 228; 227 | 128; 140; 150 | Missed: 16 hops and two syncs in series |
| 4 KiB PUT/s | 16,873; 16,625; 16,482 | 8,537; 9,243; 9,618 | Missed: two syncs in series at 128 clients |
| 4 KiB GET/s | 54,397; 57,965; 52,763 | 29,548; 26,170; 27,992 | Missed by 3% |
| Page among dead entries, ms | 5.2; 4.8; 5.3 | 11.3; 27.1; 26.3 | Met on the medians |
| Complete of 10,000 parts, ms | 6.1; 8.2; 10.3 | 304; 512; 273 | Met |
| Write gap in a pause, ms: nightly; manifest | 388, 383, 286; 134, 132, 107 | | Met for the cluster, not shown per key; 80 to 100 requests a run timed out, not attributed to gateways |

## Runs on the development machine

Commit ce34c76, servers on CPUs 0-15, driver on 16-31, single runs, no peer beside them. The virtual machine was frozen for about
3.5 minutes during the second table, and ran at less than half its speed afterwards. No run had a wrong answer.

| Before the freeze | Result |
|---|---|
| Main job, 30 s, 1 MiB ranges (309 at the end) | 63,538 parts/s; gates 73 / 27 / 61 ms; 181 µs per part |
| Main job, 10 s, a metadata node killed | 71,403 parts/s; gates **257 / 228** / 94 ms; no failed request |
| Main job, 10 s, a storage node killed | 65,661 parts/s; gates **210 / 265** / 177 ms; errors only on its gateway |
| Manifest, 8 s; then 15 s twice | 469 wins/s with attempt p99 **290 ms**; 453 and 435 wins/s with 119 and 130 ms |
| 4 KiB PUT, GET; 32 MiB PUT, GET (1.5 s phases, so a small dataset) | 33,088/s, 99,212/s; 597 MiB/s, 10,666 MiB/s |
| Page among 18,000 dead entries; Complete of 10,000 parts | 2.6 ms; 4.3 ms |

| Main job, 30 s, during and after the freeze | Parts/s | Gates in ms |
|---|---|---|
| Metadata node killed; probably spans the freeze (write gap 5.7 s) | 29,613 | 7,089 / 6,946 / 1,424 |
| Metadata node killed, again (write gap 1.4 s) | 31,270 | 167 / 134 / 232 |
| Metadata node paused for 10 s | 25,731 | 366 / 323 / 353 |
| Storage node killed | 26,712 | 193 / 157 / 259 |
| No fault, twice | 26,854; 28,582 | 172 / 126 / 247; 118 / 85 / 242 |

The listing and restore gates do not hold in a run in which a node dies or pauses: requests wait 0.4 to 0.6 s for the failover.

## Quiet machine

One rehearsal at 1566b0a: 38,085 parts/s, gates 96 / 30 / 108 ms, 317 µs per part.
