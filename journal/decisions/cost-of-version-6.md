# The main job after the fixes of cluster version 6

The fixes add a second authorization to slow writes, a probe for departed clients, and the gate's choice of a schema. This is a check that the main job still gives right answers, and has not become slower than the release.

One machine, 8 server cores, the driver on 16 others, the headers of SDKs, parts of 4 KiB, 30 s a run. The two builds alternated. The host withheld 42 to 145 processor-seconds in each run, so the rates are low for both.

| Build | Parts/s | CPU per part, µs | Listing p99, ms | Restore p99, ms |
|---|---|---|---|---|
| 74021cf7, the release of version 5 | 23,300; 29,400; 25,600 | 256; 215; 241 | 71; 65; 62 | 106; 52; 61 |
| dcc42f98 | 30,900; 30,700; 31,900 | 199; 202; 204 | 91; 102; 131 | 92; 84; 102 |

No run had a wrong answer. The rate is 1.2 times the release's, but that includes upload delegation, which the release lacks. The cost of the fixes alone was not measured.

The listings were slower in every pair, and missed their gate of 100 ms in two of three runs. The cause is not traced. The new build ran at a higher load, and lost more time to the host in two of the pairs.
