# Running the files in `deploy/`

A model installed the Debian package into overlay mounts on one machine. It ran the unit's `ExecStart` as the user `rangestore`,
with the unit's capabilities and read-only `/usr` and `/etc`, in 8 network namespaces: 3 metadata nodes, 4 storage nodes and a
gateway. The sample files were unchanged but for `name` and `advertise`. Prometheus 2.42 scraped the nodes under `rangestore bench`
over HTTPS, then with 3 storage nodes dead, and then without a quorum.

| Finding | Change |
|---|---|
| `systemd-analyze security --offline` rated the unit 8.6, "exposed". | With more sandboxing it rates 1.9. The system calls that `strace` recorded on one node of each role are all in `@system-service`. |
| While every write failed, server errors were 0.02% of all requests, so `RangestoreServerErrors` stayed inactive. A failing write blocks its client for tens of seconds, and reads go on. | The ratio is per operation. |
| Without a quorum, the query of the "Full redundancy" panel returned nothing, and a Grafana stat panel shows the last value in its time range. | An instant query that gives 0 without a controller, in red. |
| A `cache-size` above the host's memory ended in the Go runtime's `out of memory` and a stack trace. | An error that names the flags. |
| The package did not reload systemd after an upgrade. | `postinstall` does. |
| A storage node refuses to start while one `data-dir` is missing under a mount point that root owns. | Kept, and documented: otherwise it would fill the root file system. |

All 14 dashboard queries and the metrics of all 6 alerts returned data; those for failing checks and server errors only during the
faults. `RangestoreCheckCritical` and `RangestoreControllerAbsent` fired. The rules with longer durations fire in `promtool test rules`,
which `TestAlertRules` runs.

Not checked: the unit under a running systemd, so neither the seccomp filter nor the reload; and the dashboard in Grafana, which
neither Debian nor conda-forge has.
