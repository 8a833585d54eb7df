# The manual, followed by a new user

The manual had just been rewritten, and nobody had followed it from the first page. A model that wrote none of the code ran its commands
at commit 6c3c4b5bf, and read the source only to correct two messages.

All nodes ran on one machine with 3 cores, with their disks as directories in a tmpfs. In the clusters that were set up by hand, each node had its own loopback address,
and a copy of the sample configuration with other names, paths and memory sizes.

## What was tried

| Procedure | Result |
|---|---|
| `git clone` from a `file://` URL, then `go run ./cmd/rangestore dev --demo` | 5,303 parts/s, no error and no wrong answer |
| `go install`, `rangestore dev` and the README's AWS CLI commands | Passed |
| `scripts/build-release 0.1.0`, unpacked with `dpkg -x` | Passed. The packaging tool came from the module cache |
| 3 metadata and 8 storage nodes in 5 racks, from the package's binary and samples | Healthy. One node served HTTPS later |
| Backups with `aws s3 sync` and restic | Verified. The restic restore was identical after the disk replacements and the conversion |
| A storage disk erased and replaced, a drain, a metadata disk erased and replaced | Healthy again without a further command |
| Rolling upgrade of 7 nodes from ce83044 and `upgrade finalize`, under `bench` at 188 parts/s | No wrong answer, and 2,318 of 2,318 versions intact. 60 requests to restarting nodes were refused or got 503, because there was no load balancer. The old storage binary then refused to start |
| Second site: link, key copy, switchover, forced promotion, demotion, unlink, pairing by hand | Passed. The restore at the new primary was identical |
| Change feed, and a webhook with a suffix filter | Passed, with valid signatures |
| Import from MinIO, with a write between the first pass and the cutover | All 58 versions and delete markers have the source's IDs, and the versions its ETags and sizes |
| Account, user policy, and a session with a policy | Allowed and denied as documented. See the first two corrections |
| Conversion from 4+3 to 6+2 | Passed. 16+4 on 8 nodes, and 6+2 without `--accept-less-parity`, were refused with the cause |
| `verify` with a report, a prefix, a time range and `--metadata-only` | Passed |
| `/health/domain-safe-to-stop`, with 2 nodes in a rack | Passed at 4+3, and refused at 6+2 |
| `recover` after erasing all metadata disks | Passed. A key that was disabled just before stayed disabled |

Nothing lost data or gave a wrong answer.

## Corrections

1. **The onboarding example stored backups without a lock.** It set `min_retention_days` to 30, which a reader takes for a lock on every upload.
   The minimum only refuses shorter locks, and `aws s3 cp` asks for none. The example now sets a default retention, and the agent's upload is locked for 30 days.
2. **The session for a single restore got `403`.** At that point of the page, the shell holds a provider's session, which cannot ask for another one. The page now switches back to the provider key, and gives the command.
3. **The page on erasure codes omitted a cost.** With the number of racks that it recommends, a wide code cannot restart a whole rack at once. It now gives the numbers, which follow from the probe's rule.
4. **The former primary shows the old epoch for a few seconds after a switchover.** The page says so now.
5. **`site promote --force` printed "the writes since 1970-01-01"** during those seconds, because no cut had arrived yet. It now says that no time is confirmed.
   `lost_since` in the JSON stays the Unix epoch, which is a true bound for scripts.
6. **`recover` said that a revoked key works again.** It now names the two cases in which that can happen.

A wrong guess: right after a disk with 33 MiB was erased, `status` said `Healthy, with warnings`, which looked as if it had not counted the missing shards.
Polling ten times per second showed `Degraded` in the same answer that first named the failed disk. On a tmpfs, the repair had ended before the next poll.

## Input as users write it

Three files were rewritten with byte-order marks, other line ends, pasted Markdown fences and similar changes.

| File | Variants | Expected result | Refused | Misread or crashed |
|---|---|---|---|---|
| `storage.toml`, through `--config` of an administrative command | 25 | 20 | 5 | 0 |
| `--credentials-file` of `key create` | 14 | 10 | 4 | 0 |
| A user policy, through PutUserPolicy | 37 | 16 | 21 | 0 |

The refused files are invalid TOML or JSON, are empty, or have a value that the format forbids. The messages name the line, the element or the expected form.
For the policy, only acceptance was compared, not its effect.

## Not tried

`apt install` and the systemd units, real mounts, a load balancer, the full-stop upgrade, going back before `upgrade finalize`, and a conversion to 12+4 or 16+4.
