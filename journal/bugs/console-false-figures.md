# The console showed stale or false figures

**Found by** an independent check of the console in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| "Healthy" for 14 s after the node hung | The banner changed only when a request ended | A timer replaces it 4 s into the request |
| "None" after 40 failures | The difference of the counters across a gap was dropped | The last counters of each boot are kept for 2 minutes, and a new page says since when it counts |
| "No volumes" without the volume range | The overview omitted whether they were loaded | "Unknown" |
| Dead nodes were "active" after a failover | A new controller presumes them live | "not reported" |
| A transfer of 11 s showed as 35 s | One histogram bucket spanned 10 to 60 s | Bounds at most 2 times apart from 2.5 s to 10 minutes |
| Bytes "rebuilt" before a repair; dead disks counted as used | A running total, and the last reports of dead nodes | The volumes that remain; only live disks |
| "0 B" sorted above 55 MiB | The order added open uploads | It follows the column |
| `dev` showed 4 times its free space | Each node counted the shared file system | Disks report their device, which counts once per host |

**Cost.** `used_bytes` falls while a node is down. The duration histograms have 10 more buckets.

**Tests.** `TestConsoleShowsWhatIsUnknown` and `TestConsoleEstimatesALongTransferClosely` run the page against scripted answers, because a cluster holds these states for seconds only.
`TestCapacityCountsLiveDisksAndEachFileSystemOnce`.
