# Final measurements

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
