# Journal

The journal records how Rangestore came to be as it is. An entry describes the code at the time of its writing, and a later entry may replace its design. For today's behavior, read the [manual](../README.md#documentation).

- [`decisions/`](decisions/) has one entry for each design choice, measurement or independent check: the problem, the options with their numbers, and what failed. They are indexed below.
- [`bugs/`](bugs/) has one entry for each defect: how it was found, its cause and its fix. The files are named after the symptom, so search them with `ls` or `grep`.

The entries call the nightly backup benchmark the *main job*. Their independent checks were made by models that had not written the code under test.

## Speed of small writes

- [The nightly backup benchmark, and the first profile of small requests](decisions/main-job.md)
- [The plan and results for doubling the rate of small parts](decisions/main-job-doubling.md)
- [The cost of the request tokens that SDKs send, and how it was removed](decisions/main-job-with-tokens.md)
- [Why the rate fell during a long run](decisions/main-job-over-time.md)
- [A breakdown of latency on 75 machines](decisions/where-the-time-goes.md)
- [Where one commit spends its time](decisions/commit-latency.md)
- [Batches, rounds and syncs on the way of a command](decisions/command-path.md)
- [Pacing a metadata node by its queueing delay](decisions/paced-rounds.md)
- [Acknowledging small parts without a commit of their own](decisions/upload-delegation.md)
- [Batching the gateway's small writes](decisions/write-batches.md)
- [Batching small shards from the gateway to the disk](decisions/shard-batches.md)
- [Sharing one disk sync among many shards](decisions/group-commit.md)
- [Direct I/O for member files](decisions/direct-io.md)
- [Storing the parts of a log entry as one record](decisions/part-log.md)
- [Removing reads from the application of commands](decisions/object-apply-path.md)
- [Filters for lookups that find nothing](decisions/record-filters.md)
- [The latency of small requests: wake-ups, syncs and skip lists](decisions/wake-ups.md)
- [A purpose-built HTTP server under the S3 API](decisions/http-server.md)
- [The internal RPC transport](decisions/transport.md)
- [Settings of the Go runtime](decisions/runtime-tuning.md)
- [A memory limit that follows the live heap](decisions/memory-limit.md)
- [What the fixes of cluster version 4 cost](decisions/cost-of-version-4.md)
- [The main job after the fixes of cluster version 6](decisions/cost-of-version-6.md)
- [The storage nodes' CPU time per part: cache misses](decisions/gateway-cache-misses.md)
- [What a delegated part costs the metadata nodes](decisions/metadata-cost-of-a-part.md)

## Large objects and slow clients

- [Large parts and large reads](decisions/large-objects.md)
- [Parts of realistic size from slow agents](decisions/real-parts.md)
- [Streaming slow transfers, and encrypting chunks](decisions/streaming.md)
- [Memory for bodies in the gateway](decisions/gateway-memory.md)
- [Slow, half-closed and stopped transfers](decisions/slow-and-stopped-transfers.md)
- [What to answer while a copy takes long](decisions/long-copies.md)
- [Encrypting each byte only once](decisions/ciphertext-outside-tls.md)

## Listings

- [Full pages across ranges](decisions/gateway-listing.md)
- [Bounding the cost of deleted keys in listings](decisions/tombstone-rewrite.md)
- [Listings of very large buckets, through Raft and S3](decisions/listing-at-scale.md)
- [Confirming reads outside the Raft log](decisions/term-probes.md)
- [The slowest listings and restores](decisions/read-tail.md)

## Overload, slow nodes and partial failures

- [One queue for admission, in the gateway](decisions/admission.md)
- [Fair shares between tenants, and early refusal](decisions/fair-shares.md)
- [Useful throughput at 2 to 10 times the capacity](decisions/overload-goodput.md)
- [Refusing new connections under overload](decisions/overload-refusals.md)
- [Telling a stall of the storage nodes from an overload](decisions/admission-around-stalls.md)
- [Bounding each tenant in the controller](decisions/tenants-in-the-controller.md)
- [Keeping overload from starting elections and repairs](decisions/liveness-under-overload.md)
- [Serving with a low limit of file descriptors](decisions/descriptor-limit.md)
- [Excluding slow nodes and disks](decisions/slow-nodes.md)
- [Links that pass small messages and drop large ones](decisions/gray-failures.md)
- [The seconds after the loss and the return of a rack](decisions/rack-loss.md)
- [Excluding nodes whose hypervisor withholds CPU time: built and removed](decisions/stolen-time.md)

## Raft and ranges

- [Scheduling thousands of Raft groups over one log](decisions/raft-scheduler-and-log.md)
- [Splits, snapshots and transfers of leadership](decisions/splits-and-leader-moves.md)
- [Placing and balancing replicas](decisions/range-planning.md)
- [Reclaiming, lifecycle and expiry without waking idle ranges](decisions/range-maintenance.md)
- [Finding the system range](decisions/system-range-discovery.md)
- [Detecting and repairing damage in the metadata store](decisions/metadata-damage.md)
- [Replicas that may lack records, and when to migrate them](decisions/unconfirmed-replicas.md)
- [What a metadata node does when its disk is full](decisions/full-metadata-disk.md)

## Restored disks and power losses

- [Restarting from a disk that may be an old image](decisions/restart-recovery.md)
- [The quorum that tolerates several restored disks](decisions/recovery-quorum.md)
- [Proving that a restarted disk is current](decisions/restart-evidence.md)
- [Noticing that the whole metadata tier was restored](decisions/rollback-witnesses.md)
- [An explicit, versioned set of witnesses](decisions/witness-set.md)
- [Resuming after a power loss without one metadata node](decisions/wide-quorum.md)

## Disaster recovery

- [The format, writer and collector of the metadata archive](decisions/metadata-archive.md)
- [Storing the archive so that it can be found without metadata](decisions/archive-storage.md)
- [Deleting old archive blobs in bounded memory](decisions/collector-memory.md)
- [Rebuilding a range that has lost its quorum](decisions/range-rebuild.md)
- [The `recover` command](decisions/recover-command.md)
- [Reconciling ranges that were recovered to different instants](decisions/recovery-reconciliation.md)
- [Which of two histories a recovery keeps](decisions/two-histories.md)
- [Acknowledging revocations and legal holds only once they are archived](decisions/revocations-and-holds-wait-for-the-archive.md)
- [Recovering 100 million versions](decisions/recovery-at-scale.md)

## Storage and repair

- [The format of member files, and their recovery after a crash](decisions/member-file-format.md)
- [Nodes with tens of thousands of members](decisions/member-table.md)
- [Choosing the disks of new volumes](decisions/volume-allocation.md)
- [Failure domains as part of health](decisions/failure-domains.md)
- [Changing to the erasure code, and removing empty volumes](decisions/growth-to-eight-nodes.md)
- [Moving copies to the erasure code](decisions/re-encoding.md)
- [Converting volumes to another code](decisions/conversion.md)
- [Repairing volumes that hold partial writes](decisions/repair-partial-writes.md)
- [Ordering repairs in an old cluster](decisions/repair-scheduling.md)
- [Rebuilding at the speed of the disks](decisions/rebuild-rate.md)
- [Seeks, replacement and draining on hard disks](decisions/hard-disks.md)
- [What a disk error proves](decisions/disk-errors.md)
- [Allocation on nearly full disks](decisions/nearly-full-disks.md)
- [Unmounted, slow and drained disks](decisions/unmounted-and-slow-disks.md)
- [Running `verify` on the storage nodes](decisions/parallel-verify.md)

## Deciding that a disk may be removed

- [Replacing a member when no survivor is known to be complete](decisions/unchecked-members.md)
- [Why waiting for comparisons of disks was not enough](decisions/limits-of-the-wait-for-uncompared-disks.md)
- [Checking volumes against the metadata](decisions/reference-scan.md)
- [Resuming a reference scan after a change of controller](decisions/scan-checkpoints.md)
- [One rule for releasing disks](decisions/former-members-and-the-scan.md)
- [Three cases that the scan did not cover](decisions/gaps-beside-the-scan.md)
- [Ending a quarantine, so that repair can be conservative during one](decisions/end-of-a-quarantine.md)
- [Permanent node IDs](decisions/permanent-node-ids.md)

## Time and dates

- [Two cluster clocks that survive failovers and wrong clocks](decisions/cluster-clocks.md)
- [A cluster time that does not follow steps of the wall clocks](decisions/cluster-time-without-steps.md)
- [Never inferring a time that no node has measured](decisions/measured-times.md)
- [Date conditions and changed content](decisions/date-conditions.md)
- [One record of the dates that may have been issued twice](decisions/retired-dates.md)
- [Commit times that a rollback can trust](decisions/rollback-commit-times.md)

## S3 semantics and buckets

- [What the S3 API refuses, and where it follows AWS](decisions/s3-strictness.md)
- [Harmless requests that were refused, and are now accepted](decisions/ordinary-requests.md)
- [A random part in version IDs](decisions/version-id-tags.md)
- [Request tokens for parts](decisions/token-of-a-part.md)
- [Request tokens across the recreation of a bucket](decisions/token-inheritance.md)
- [Ignoring the invocation IDs that forked processes repeat](decisions/repeatable-invocation-ids-are-no-tokens.md)
- [Keeping lifecycle rules out of the bucket record](decisions/bucket-records.md)
- [Queueing bucket changes while a range is unavailable](decisions/queued-bucket-changes.md)
- [Usage counters and quotas](decisions/bucket-usage.md)
- [Rolling a bucket back](decisions/bucket-rollback.md)

## Access and encryption

- [Retention bounds, and the lifetime of grants](decisions/grants-and-retention-bounds.md)
- [Accounts, policies, and keys that load on demand](decisions/accounts-and-policies.md)
- [Audit records, last use of keys, and the read-only token](decisions/audit-and-keys.md)
- [Encrypting names on storage disks, SSE-S3 and SSE-C](decisions/encryption-at-rest.md)
- [Refusing guessable cluster secrets](decisions/cluster-secret.md)
- [Rotating the cluster secret](decisions/secret-rotation.md)
- [A new data key with each rotation](decisions/data-keys.md)

## Change feed, second site and import

- [The change feed and its order](decisions/change-feed.md)
- [Event notifications](decisions/webhooks.md)
- [A second site that is always restorable](decisions/second-site.md)
- [Copying access keys to a second site](decisions/key-export.md)
- [The passes and the cutover of an import](decisions/import.md)
- [Moving the bytes of imported versions](decisions/import-data-path.md)
- [Keeping the version IDs of another service](decisions/import-foreign-ids.md)
- [Rereading locks at the end of an import](decisions/import-reread.md)

## Operations and upgrades

- [The cluster version, and format 2](decisions/cluster-version.md)
- [One gate for commands of a newer cluster version](decisions/cluster-version-gate.md)
- [Rolling upgrades only from the previous release](decisions/one-predecessor.md)
- [Refusing settings that could be misread](decisions/misread-settings.md)
- [A console that stays right during failures](decisions/console.md)
- [The history of buckets in the console](decisions/bucket-history.md)
- [Trying the package and the files in `deploy/`](decisions/deployment-files.md)
- [Trying the product as an operator](decisions/operator-trial.md)

## Code structure

- [Splitting the controller into services](decisions/controller-services.md)
- [Splitting the write pipeline from the gateway](decisions/gateway-packages.md)
- [The engine package, assertions, and the libraries that were not adopted](decisions/replica-engine.md)

## Measurements of the whole system

- [The HTTP client of the benchmark](decisions/bench-client.md)
- [Every load on one machine, against cluster version 4](decisions/speed-on-one-machine.md)
- [Every load on one machine, at cluster version 6](decisions/one-machine-at-version-6.md)
- [The main job of cluster version 6 on 60 + 15 machines](decisions/main-job-of-version-6.md)
- [Single features, timed through S3](decisions/feature-timings.md)
- [A night of realistic backups](decisions/real-night.md)
- [The measurements before a release](decisions/final-measurements.md)
- [Runs on many machines](decisions/scale.md)
- [The volume planner after seven years of growth](decisions/planner-in-year-seven.md)
- [The whole controller at that size](decisions/controller-in-year-seven.md)
- [Aged test clusters whose members hold chunks](decisions/aged-members.md)

## Test design

- [A black-box fault suite](decisions/fault-suite.md)
- [Simulating power loss in one process](decisions/simulation.md)
- [Each dangerous interleaving, and its deterministic test](decisions/hazards.md)
- [Every kind of damage to every kind of file](decisions/damage-matrix.md)
- [Faults on separate machines](decisions/separate-machine-faults.md)
- [Running the steps of CI in parallel](decisions/ci-steps-side-by-side.md)
- [Tracing tests that had failed without a known cause](decisions/untraced-test-failures.md)
- [Repeated runs of the tests of cluster version 6](decisions/repeated-runs-of-version-6.md)
- [Whether changed tests are as strict as before](decisions/review-of-changed-tests.md)
- [Suspected losses of cluster version 6, reproduced or refuted](decisions/suspected-losses-of-version-6.md)
- [Suspected faults that have not been reproduced](decisions/unreproduced-leads.md)

## Independent checks

- [Fixes for faults and overload](decisions/fault-checks.md)
- [The promises, checked from the documentation](decisions/final-promise-check.md)
- [The promises under faults, with the second site, feeds, imports, accounts and delegation](decisions/promise-check-of-version-5.md)
- [An operator's manual with one task a page](decisions/operator-manual.md)
- [The manual, followed by a new user](decisions/new-user-trial.md)
- [The batched write and read path](decisions/write-path-promise-check.md)
- [The release of cluster version 3](decisions/release-3-checks.md)
- [Regressions in cluster version 5](decisions/regression-check-of-version-5.md)
- [The evidence of a current disk](decisions/restart-evidence-check.md)
- [The witness set, on real processes](decisions/check-of-the-witness-set.md)
- [Wide quorums and the witness set](decisions/wide-quorum-check.md)
- [The archive and reconciliation](decisions/check-of-archive.md)
- [`recover`](decisions/check-of-recovery.md)
- [The release of disks](decisions/disk-release-promise-check.md)
- [Re-encoding, rollback, quotas and keys](decisions/check-of-shared-bytes.md)
- [Encryption and the rotation of the secret](decisions/check-of-encryption.md)
- [Dates, data keys and version IDs](decisions/independent-check-of-dates-and-keys.md)
- [Accounts, policies and sessions](decisions/accounts-check.md)
- [The change feed and the second site](decisions/second-site-check.md)
- [The import](decisions/import-check.md)
- [Delegated uploads](decisions/upload-delegation-check.md)
