# Independent promise check

The checks were written and run from the documentation, apart from the system's code.

| Check | Commit | Result |
|---|---|---|
| Long fault suite | 78000be | Passed. Longest manifest write gap 1.03 s; stored bytes 1.012 times the live data. |
| Long fault suite, beside a full test run | ef2fdc2 | Passed. Longest manifest write gap 1.93 s; stored bytes 1.014 times the live data. |
| Six real clients over HTTP and HTTPS; reported cases; dropped responses with boto3 | 78000be | Passed |
| 220 selected ceph/s3-tests | 78000be | 217 passed (one with a teardown error), 2 failed, 1 skipped |
| By hand: full disks, loss of a majority, `confirm-disk`, clock skew, too many lost shards, paused nodes, revocation, the README | 78000be | One broken promise, below |

**A metadata node's disk fill was not reported.** With its file system full, status said healthy, and the node then exited. ef2fdc2 reports
the disk, and `TestMetadataDiskFillIsReported` covers it.
