# Bucket rollback

## Problem

After ransomware has overwritten or deleted a bucket's keys, the good versions are still there, but restoring them through S3 means one
CopyObject per key: every byte is copied, and a script silently takes an older version where the right one was deleted.

## Shared content

| Option | Verdict |
|---|---|
| Delete the newer versions | Refused by locks, and destroys evidence. |
| Copy the part records under a new content ID | Shard headers name their owner's content ID, so the sweeper would ask about the old one and reclaim live chunks. |
| On each removal, scan the key's versions for the same content ID | No new record, but a key can have tens of millions of versions. |
| **A count per shared content** | Chosen. One point read per removal, and none in a range that never had a rollback. |

Sharing stays within one key, so the count is in the range of all its versions, and the owner in each shard header stays true. The sweeper,
repair and re-encoding ask about the part record and the garbage record, and needed no change: no garbage record exists until the last version goes.

The part record of a PutObject names the version that it created, from which a duplicate of the command gets its outcome. The obvious code
writes the fence together with the garbage. That is wrong twice: once the original is deleted, a duplicate finds neither version nor fence and
commits the write again, and if the restored version goes last, the fence holds the wrong version ID. The fence is written when the original goes.

## Plan, then compare-and-set

A command "roll back 512 keys from here" would scan on every replica inside apply, and a delayed duplicate would undo a client's later write.
Instead a query plans a page at the leader, and the command lists each key with its expected current version and its source. Apply does point
reads only, and skips a key that has changed; the client then plans that page again. A key that already has the expected content needs no
action, so a second run is the resume, and no job state is stored. The cost is that a resumed run reads the finished keys again.

Commands go through the controller, which supplies the time from which default retentions count and writes the audit log.

A key's versions are scanned newest first, and after 64 by binary search over the sequence, so that millions of junk versions on one key cannot
time out its page. Its traces are still scanned linearly.

## Traces

The state at a time is the highest sequence that existed then. That needs a removed version's creation and removal times: a version
that was deleted *before* the time is not lost, and a removed delete marker can be restored exactly. A trace also has the content ID, so a
key whose restored version outlives its source is not reported as lost by a second run.

Traces were first meant for the token column, whose expiry exists. But that column is scanned every 10 minutes, and 30 days of traces would
dominate it. They have their own column, with the same expiry command every 12 hours. Buckets without versioning write none, so each range
records when versioning began, and when it reached format 3, and a rollback to an earlier time is refused by default.

## Measurement

One run of `scaletest rollback`: 10 million locked keys of empty objects, split into 16 ranges beforehand, 3 metadata nodes on 16 cores that other work shared
(load average 76 to 212 on 32 cores). The attack overwrote 90% and deleted 10% of the keys, at 30,000 a second. The rollback took 243 s, or
**41,000 keys a second**, and a listing of every key then matched. On the idle machine, with all 32 cores and 986ca90, it took 135 s, or **73,900 a second**, and matched too. The aim was 100,000.
Each span has one command in flight, and spans are not divided again when their ranges split. `bucket usage` took 64 ms for the 30 million versions and markers.
