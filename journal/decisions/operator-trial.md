# Trying the product as an operator

The commands, console, packaging and alert rules had been written but never run. A model read them, ran them with mistakes,
wrote the docs, and followed those on one machine: the Debian package, 3 metadata and 4 storage nodes from the sample files as the
user `rangestore`, HTTPS, a customer key, `aws s3 sync`, three replaced nodes and a rolling restart. The machine runs no systemd, so
the unit was only checked with `systemd-analyze verify`.

## What was broken or unclear

| Finding | Change |
|---|---|
| An unreachable cluster, a wrong secret, a missing `init` and a lost quorum all led to the 30 s request timeout and a message about "key 01". | Commands first contact the join addresses (3 s), then the controller (8 s), and name the cause. |
| `status` needed a quorum, and so did `confirm-disk NAME`, to look up the name. Both are needed most without one. | Metadata nodes answer a local status request, and name their peers, so one join address leads to all. |
| The readiness probe passed for good after the first heartbeat, although a cut-off gateway answers only 503. | It fails when the configuration is 4.5 s old, and when a stop begins. `--stop-delay` covers the load balancer's polling. |
| The variable of `--s3-listen` was `RANGESTORE_S_3_LISTEN`. | Named explicitly; a test compares every variable with its flag. |
| A misspelled variable, a repeated flag and settings given to a second `init` were ignored. | Errors that name them. |
| Admin actions were ordinary log records, a grant was logged as a count, and manual splits not at all. | Audit records with the change. |
| A second `dev` on the same directory with another base port would have rewritten its layout before failing. | The directory is locked. |
| `range list` showed `01`, `02` and bucket IDs, and no bucket for a range that starts before it. | A column names the content. |
| `range split --json` printed nothing. | It prints the boundary. |
| In the console, a dead node kept its leaders, data looked current without a quorum, plots were a sliver for the first minutes, and leaders were red and green. | Fixed from screenshots. |
| Decommissioning a dead node right after starting its replacement was refused, because that had not registered yet. | The docs say to wait for it in `node list`. |

## Results

- A rolling restart of 6 nodes under `rangestore bench`, through a seventh, had no failed request; the slowest part took 1.2 s on a
  busy machine. `TestRollingRestartFailsNoRequest` restarts all 7, with a client that follows the readiness probes and never retries.
- Of 25 resaved forms of a sample configuration file, 20 gave the same result. The other 5 are not TOML or lack a value, and were refused with the cause.
- `promtool` 2.42 accepts the 6 alert rules and the dashboard's 14 queries. The dashboard has not been opened in Grafana.
- `dev` started in 0.9 s and stopped in 0.1 s, without warnings. Reopening took 5.7 s, because it waits for full redundancy after the restart.

## Choices

`--stop-delay` defaults to 0, so that `dev` and tests stop at once; the sample files set 10 s. Readiness depends on the controller,
so every gateway leaves the load balancer when the system range loses its quorum. They could only answer 503 then.

A wrong guess: the first test expected a node to refuse to start with a newer member file. Members are loaded on demand, so only
that member is refused. docs/internals/formats.md therefore requires a new disk identity version with any new member format.
