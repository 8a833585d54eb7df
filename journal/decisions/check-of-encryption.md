# Independent check of encryption and secret rotation

This check read [encryption at rest](encryption-at-rest.md) and [secret rotation](secret-rotation.md) for what they trust, and ran
operators' histories on real clusters. It found no lost data and no wrong answer.

## Faults

Both are outages, and both come from trusting `--join` alone.

| Fault | Fix |
|---|---|
| A disk that missed a rotation asked only its join nodes for the new wrap. If they were down, or the list named only the node itself, it exited with the right secret beside a serving cluster. The other nodes offer their key only while they have no controller. | It also asks the contacts on that disk. |
| A gateway with the right secret exited at once if its only join node had a wrong one. The previous release waited. | The refusal must last 15 s, longer than a node with a wrong secret runs. An exchange that times out does not restart that period, or a busy host might never exit. |

## What held

- **SSE-C against SSE-S3.** One boto3 sequence ran with and without a key, for CRC32 of both types, SHA1, SHA256 and no algorithm: PUTs of 0 bytes
  to 9 MiB, parts, part copies, repeated Completes, ranges, attributes, tags, legal holds and copies. All bytes and checksums were equal.
- **Retries.** A token returns the same version and plain checksum through another gateway, also after the version's deletion. Another body,
  another key or no key is a mismatch. Each of 30 races of 9 conditional SSE-C writers had one winner.
- **No bytes without the key** from cached chunks, a matching `If-None-Match`, a copy, or a version that a rollback restored.
- **Mixed clusters.** Old and new gateways answer 501 to SSE-C in headers or the query until `upgrade finalize`, and store no object.
- **Nonces**, by reading. Each attempt draws a write ID with 80 random bits, so an uptime that repeats after a recovery is harmless. Hedges,
  repair and re-encoding move ciphertext.
- **The sweeper** freed 178 of 180 MiB of rejected uploads with sealed names, and kept the live object.
- **Search of disks.** 5 storage nodes with 2 disks each, and 20 ranges, split at marked keys. No storage file had a bucket name, key, header value
  or content, and no disk or log a secret: after the load, and again after a repair, two recoveries and restarts. The metadata disks matched the keys.
- **Rotation** under the main job took 3.8 s, and none of 90,968 parts or any other request failed. With only the new secret, `recover` worked over
  metadata images from before the rotation, and over erased disks. A node with one old and one new disk started by itself.

## ceph/s3-tests

The five disputed failures stay. S3's API reference needs the key at Complete only with a checksum algorithm, so requiring it would break
clients that follow the reference. It also gives every bucket a default configuration, to which DeleteBucketEncryption resets.

## Changed tests

| Test | Judgement |
|---|---|
| `TestIntakeServesHalfClosedSocketButNotClosedOne` | No longer required the server to close the socket. Restored. |
| `TestRemediesForALateWitness` | No longer followed the remedy of `status`. It now requires that command to name `--accept-loss`. |
| `TestConnectionsArePacedOnlyDuringABacklog`, the removed `TestIntakeAlternatesBetweenOldAndNewAndProbesClosedSockets` | The exemption for spare CPU time and the alternating order left the product. The new order and exemption are asserted exactly. |
| `TestAcceptedLossSupersedesTheMarks` | Removed with its flag. The operator tests now also require the newer write. |

## The confirmation of a boot

The fix in [the check of the restart evidence](restart-evidence-check.md) holds: for every set that an image can name, the witnesses without the new
number are fewer than a proof needs. It has no margin. After a confirmation with 3 of 5 witnesses absent, those 3 and one *restored* witness prove a
restored metadata image, if the fifth is down. Closing that would need a majority for every odd count, which makes the confirmation useless.

## Left

- A rotation deletes quarantined stores once every range is intact, also right after a recovery. The manual says so, and no command reads them.
- A failed disk keeps the old wrap, and `secret rotate` names only absent nodes.
