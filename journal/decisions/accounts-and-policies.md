# Accounts, policies and keys that load on demand

## Problem

A portal needed the cluster secret to add a customer. A leaked agent key worked from any address, and could fill a quota with data that is
locked for seven years. Nothing recorded usage. And every key change sent all keys to all nodes, which cannot last to 100,000 keys on 1,000 nodes.

## Getting keys to the gateways

| Option | For | Against |
|---|---|---|
| Send only the changed keys | No request waits for a load | Every node still holds every key and policy, and a restart sends them all |
| Load in the heartbeat | One call in flight orders loads and evictions for free | A user's policies can have 800 KiB, and a late heartbeat stops the node. Buckets would wait 20 ms for each missing name |
| **Load apart, evict by heartbeat** | Heartbeats stay small | A load can overtake or trail an eviction |

The race of the third option has one rule. A tracker counts the reported changes, and stores that count for each changed subject in one of 16,384 stripes.
An entry holds the count from *before* its load, and is valid while none of its subjects has a later one. My first idea, a counter per subject, fails
because a key's account and user are known only after the load. No entry is ever scanned, and a hash collision only costs a load.

Each version of the configuration has a record of its subjects, and the last 128 are kept. A node gets the union since its version, or, if any
record is missing, evicts everything. So nothing has to be complete: a recovery, a controller of the previous release, and a change of over 64 keys
all simply leave no record. I considered keeping the list in the controller's memory. But a read round can see a new version before the proposer
has its result, and the stored record has no such race.

A creation raises no version, because absent keys are not cached. A flood of unknown IDs used to cost at most 50 heartbeats a second. It now costs
at most 50 batched loads a second for each gateway, and the batch carries the valid first uses along.

Two staleness cases needed a rule:

- A new key must not meet an old bucket policy. A load returns the configuration version, and the key is used only once the node has that version.
- A bucket name can pass to another account within one heartbeat. A denial is therefore never based on a cached bucket, and an allowed request is
  bound to the account, or to the bucket ID if the bucket's policy allowed it. The binding reuses the check that already confines grants.

## Where the rules of IAM run

| Option | Against |
|---|---|
| 20 commands in apply | Every rule and message becomes part of the stored format |
| In the controller, under a lock for each account | A second copy of every call in the internal protocol |
| **In the gateway, with a compare-and-set on one user and one policy** | Concurrent changes of one user retry |

Apply knows only revisions and limits. Revisions come from one counter for each account, so a deleted and recreated user never matches an old read.
Attaching replaces both records, which keeps a policy from being deleted meanwhile. Six concurrent PutUserPolicy calls on one user all succeed.

## Evaluation

`go test ./internal/authorization -bench .`, on a busy machine, with the only matching statement last:

| Statements | Time | Allocations |
|---|---|---|
| 1 | 56 ns | 0 |
| 20 | 400 ns | 0 |
| 200 | 4.1 µs | 0 |

The aim was 1 µs for a further part, which holds up to about 50 statements that name the action. A cache of each connection's last decision would
remove the rest. It is not built: it must compare every input, and a mistake there is a wrong Allow. A key without an account skips all of this if
the bucket has no policy. Binding a request to its account allocates two context values, as a grant on a name does.

Patterns are split at `*` and matched greedily, so nothing backtracks. A part with `?` after a `*` still costs the product of both lengths. A tenant could have
stored 20 KiB of those in 40 policies, so they are limited to 1 KiB for each document.

## Usage

Gateways could commit their counters with request IDs, but 1,000 gateways with 10,000 accounts would rewrite 10 million records each interval. The controller sums
in memory instead. A report names the controller that it is for, and a later controller ignores it. That loses one report at a failover, and needs no stored state to count nothing twice.
`byte_hours` is a float, because 400 PB times 24 exceeds 63 bits. The controller computes it and apply only stores it, since a fused multiply-add differs between processors.
Records expire by count and not by date, so a clock that jumps ahead cannot erase the history.

## What went wrong

- I reworded two errors that apply stores in outcomes. A replica of the previous release would have stored the old text, and the replicas would have
  differed during a roll. No test caught it; a reader did.
- CreateAccessKey answered with the gateway's time, and apply stored the last sample's. A conformance test saw them differ by a second.
- OpenTofu with an `assume_role` block learns the account ID, and then asks S3 Control for bucket tags at `ID.HOST`. The manual says to pass the session in the environment.
  Its `destroy` also needs S3's exact text when versioning cannot be suspended.

## Checks

OpenTofu with the AWS provider 6.46 created 12 resources (a locked bucket with its public access block, ownership, CORS and policy, a user, its key and policies),
planned no change afterward, and destroyed them. The policy parser was fuzzed for 420,000 inputs, and a property test compares the evaluator with a naive interpreter.

## Left

- Deleting a bucket scans all keys for grants on its name, in apply.
- `key list` returns all keys in one response.
- A mistyped action is refused, but so is a real AWS action that is not implemented. A policy copied from AWS may need editing.

## The main job with many accounts

Five alternating runs of 10 s on 8 cores, with the headers of SDKs. An empty cluster and its root key: 33,431; 38,044; 43,486; 44,820; 43,015 parts/s.
After `scaletest add-accounts` (10,000 accounts and 100,000 keys in 14 to 17 s), as a user whose 20th statement allows the request: 33,848; 47,148; 45,119; 41,232; 41,813.
The medians give 97.2%, and the means 103%, so the cost is below the noise, and 3% is not resolved. The first of those runs had a restore p99 of 105 ms.
All agents shared one key and one account, so the loading of 3,000 distinct keys was not timed.
