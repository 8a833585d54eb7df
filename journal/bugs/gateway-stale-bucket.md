# Writes under a stale bucket ID

## Problem

Gateways cache bucket IDs by name, and a range answers NoSuchBucket for an ID whose bucket was deleted and recreated. A read
just looks the name up again. A write has by then stored chunks that name the old ID as their owner.

## Options

| Option | Result |
|---|---|
| Commit the same chunks under the new ID | Loses data: the sweeper asks the old ID's range, and reclaims them. |
| Answer 404 | Wrong: the bucket existed during the whole request. |
| Answer 503 | Right, but fails clients that do not retry. |
| Confirm the ID before every write | One more linearizable read for each 4 KiB part. |
| **Keep the bytes, or confirm first** | Chosen. |

A body of one chunk stays in memory until its commit, and is stored again under a new write ID if needed. That costs no
request, but holds the buffer for one more Raft round. A longer body cannot be kept, so the gateway first confirms the ID
with a read of the key's own range, which is small next to 8 MiB. NoSuchBucket at its commit then means that the bucket was
deleted during the request, and 404 is linearizable.

`TestStaleBucketIDNeitherLosesNorRefusesWrite` deletes every chunk that its owner does not reference, and then reads back.
