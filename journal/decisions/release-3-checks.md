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

## Upgrades with the archive, following only the manual

Clusters of 3 + 8 nodes were loaded by each released binary: versions, null versions, delete markers, three kinds of locks, open and completed uploads, copied and
erasure-coded chunks, a request token, and keys with grants. Each was upgraded, lost every metadata disk, was recovered, rotated its secret under load, and was erased
and recovered again. After each step every version was read by ID, and each of about 65 locked versions refused its deletion. The run on 0cc0a55 kept the storage
nodes running; the run on 63d19d3 also killed them all and erased one before each recovery.

| Check | Result |
|---|---|
| From 083dc37, all nodes at once | No difference in 2 runs |
| From 1a5c041, node by node, with a metadata and a storage node rolled back and forward | No difference in 2 runs. 0 of 9,023 requests failed, for clients that follow the readiness probe (`stop-delay` 2 s) and never retry |
| `recover` | 3.5 to 5 s for 15 ranges |
| `recover` before `upgrade finalize` | Refused with the cause, also with both flags. The original disks then served everything |
| Commands and client recipes in the manual of 1a5c041 (AWS CLI, boto3, rclone, restic, s3cmd, s5cmd) | 81 of 81 steps passed. Not run: the package, systemd, TLS and the developers' tools |
| Black-box reproductions of earlier faults, on 0cc0a55 | 38 of 42 passed, and one skips itself as before. Three search shards for key names, which are encrypted now; they pass when they search for write IDs |

Two faults, both fixed:

- The changelog's steps for the first release omitted `upgrade finalize`. Such a cluster stayed at version 2, without an archive, and `status` did not mention it.
  Finalizing by itself would take away the rollback to 1a5c041, so `status` now warns with `upgrade_unfinalized`.
- `-update-fixture` overwrote the fixture of format 1. It now writes one of format 3.

The first test of that fixture would have failed after 30 days, when its rollback trace expires; the case with clocks 20 years ahead showed it. The other cases now set
the clocks to the fixture's day. Starting the fixture writes a newer archive, so the recovery case extracts the storage disks again. Reads never decrypt the object key
in a shard header, so the test does that itself. Ciphertext does not compress: one erasure-coded chunk instead of two shrank the fixture from 897 to 665 kB.

## Still wrong or open

- Until `upgrade finalize`, a step back of the cluster time can give a wrong `304` or let `If-Unmodified-Since` pass. The fix needs a field of version 3.
- A range that 1a5c041 migrated from format 1 serves during its one comparison, so a gap that it already had can answer wrongly until then.
- `confirm-disk --skip-absent-witnesses` followed by the restore of a disk, before those witnesses return or are erased, can hide lost writes.
- A restarted metadata node votes only once a majority of the storage nodes answers. Without them, two restarts of three stop a cluster that 1a5c041 kept serving.
