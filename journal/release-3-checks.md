# Checks of the merged third release

All on one 32-core machine, with other test runs beside them. The reviews of single features are in `write-path-promise-check.md`, `restart-evidence-check.md`
and `check-of-shared-bytes.md`.

| Check | Commit | Result |
|---|---|---|
| Lint, all tests, the complete damage matrix, seeded bugs | dafc30f or a few commits later | Passed: 12, 14 and 4 minutes for the last three |
| Race detector on `internal/` | 986ca90 or shortly before | Passed in 15 minutes; `replica` and `objectstate` take 9 each |
| Long fault suite | 8d92b00 | Passed in 18 minutes; the longest gap between manifest writes was 1.34 s |
| Black-box reproductions of the faults of 1a5c041 | dafc30f | 42 passed. One truncates a WAL that the fix rotates; it passes when it truncates the new one |
| Black-box load scenarios | 986ca90 | 8 of 9 passed. Goodput at 10 times the capacity was 54% of the peak instead of 80%, and 128% at 3 times. On the idle machine it failed too: 72% and 107% |
| Rolling upgrade from 1a5c041 under load, with a rollback of two nodes | 25e7508, b0d69c3 | 3 runs, 95,000 requests: none failed for a client that retries, and no answer was wrong |
| ceph/s3-tests, 220 selected | 25e7508 | 217 passed, as on 1a5c041 |

In a profile of the main job on 986ca90, the audit log took 0.7% of the samples, and usage counters and quotas 0.4%.

## Still wrong or open

- Until `upgrade finalize`, a step back of the cluster time can give a wrong `304` or let `If-Unmodified-Since` pass. The fix needs a field of version 3.
- A range that 1a5c041 migrated from format 1 serves during its one comparison, so a gap that it already had can answer wrongly until then.
- `confirm-disk --skip-absent-witnesses` followed by the restore of a disk, before those witnesses return or are erased, can hide lost writes.
- A restarted metadata node votes only once a majority of the storage nodes answers. Without them, two restarts of three stop a cluster that 1a5c041 kept serving.
