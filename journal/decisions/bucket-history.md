# The history of buckets in the console

## Problem
The console could not say whether a customer's backups had succeeded. A bucket with 40 uploads and one with 1 upload and 39
refusals both showed "Last write: under 1 min ago". Errors named no bucket, and only an open page recorded them.

## Where the history is kept
| Option | For | Against |
|---|---|---|
| Prometheus series per bucket | No new state | The console would need a Prometheus server; 3,000 buckets on 90 gateways are 270,000 series per counter |
| Memory of each gateway | No writes | The night on which a gateway crashed is the night that the operator asks about |
| Counters in the object ranges, like usage | Exact for writes | A refused request reaches no range, and refusals are the point |
| System range, one record per hour and bucket | Small writes | A list reads 24 records per bucket, and expiry needs a scan |
| **System range, one record per bucket** | One read per bucket; no expiry pass | Apply rewrites up to 72 hours for each active bucket, every 30 s |

These sizes are computed, not measured; no losing option was built. The log carries only the differences.

The report of account usage already reached the controller once and only once, so the history rides in it. The gateway's
`sync.Map` of account counters, which never dropped an entry, gave way to one table that each report empties. A part without an account
adds nothing to the table, so the main job takes its mutex only for completions.

## Details that needed a decision
- **A refused request has no bucket record,** and anyone can send any name. The gateway counts at most 256 unknown names per report,
  always counts the buckets that it has cached, and the controller drops names without a bucket before it proposes.
- **The hour is part of the table's key.** Account usage used to be stamped when a report was taken, which would have moved the failures of a
  three-hour outage into the hour of recovery.
- **The hours form a ring.** Keeping the latest 72 would let a clock that was ahead fill the record for good.
- **Written means completed.** Parts that never become an object are no backup.

## Percentiles
The metrics' bounds step by up to 2.5 times, so interpolation could double a p99. Bounds 10% apart need 149 buckets, for each of about 60
operations. The console now has its own two arrays of atomic counters, and the exported series are unchanged. Every upload passes through the
transfer meter, which removed the second way of counting received bytes and took a slow small body out of the latency.

## Limits
A change of the controller loses up to 35 s of counts. A completion that is retried counts twice. A secondary bucket shows no writes,
because its copies are no S3 requests.
