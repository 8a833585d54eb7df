# A rotation of the secret starts a new data key

## Problem

`secret rotate` only rewrapped the one cluster key. Whoever had the old secret and any old disk, image or freed block could unwrap that key, and decrypt every object
that was ever written afterwards. secret-rotation.md had accepted this, because "a new key would need a key number in every part". With locks of seven years, the only
remedy was a new cluster.

A mistake here loses data: a chunk under a key that no surviving disk holds is gone. So the invariants came first.

## Invariants

1. The cluster key is a list of data keys, wrapped and stored only whole. Everything that carried the one key carries the list, and no second channel exists.
2. The list only grows. `IsSuperseded`, on which every replacement and deletion of a wrapped key depends, is false for a wrap with fewer keys or a lower active index.
3. A key is active only in a successor of a wrap that already had it, and that was archived and synced on every node.
4. A successor is derived only from a wrap that every node reports as its newest. Random keys make two successors differ, and their parts would name different keys by one index.
5. A reader that lacks a key answers 503. It reports no damage, and `recover` does not read the archive without every active key.
6. SSE-C keeps the subkey of the first key, because its verifiers, ETags and token fingerprints are stored.

## Options

| Question | Option | Judgement |
|---|---|---|
| Source of the key | Derived from the new secret | Deterministic, so no fork. But two leaked secrets and one disk of the first would yield it without any disk of its own time |
| | **Random** | Chosen, at the price of invariant 4 |
| When | In the rewrap | A repeated rotation would no longer give equal bytes, a canceled one could not be reverted, and it could not run at cluster version 4 |
| | **Two further wraps, by any controller** | Chosen. The state is in the wrap, so an interrupted command and a rotation by an earlier release are the same case |
| Active key | A field of the configuration | A second value to restore after a recovery, and to keep in step with the wrap |
| | **In the wrap** | Chosen. It costs two more purges of the metadata stores |
| Key of a part | Try each key | No format change, but a missing key would look like damage, and decryption in place destroys the block |
| | From the time in the write ID | A gateway that learns the key late would write under the wrong one |
| | **An index in the part record** | Chosen. One byte per part, and none for the first key |
| Earlier keys | In the system range, under the newest | No limit on their number, but the archive of that range can itself need an earlier key |
| | **In the wrap** | Chosen. It must fit the 4 KiB block of a key file, which allows 80 keys and the digests of 16 rotations |

Encrypting only parts was the first plan. It would have left the archive under the old key, and in it the secrets of new access keys, with which the objects can simply be read through S3.
So blobs, shard owners and access secrets use the active key too. They have no room for an index, and are opened by trying each key. Witness marks keep the first key:
a starting node must open them with whatever wrap its disks have, and they hold only the keys at which ranges split.

## What reading the code found

- `recover` opened the archive with the first wrap that a secret unwraps, in byte order. With an older one, every newer blob would have counted as damaged, and their writes as lost.
- A node reported the digest of the key in its configuration, not of its newest one. After a recovery to a state before the addition, all nodes would have confirmed that old wrap, and the controller would have added a second key with index 1.
- Reverting a canceled rotation rewraps the keys that the node knows. It now refuses if the unusable wrap has more. Allowing it to drop a key that is not active yet looked safe, but a node that had kept the dropped key could later have put it in the place of its active successor.

## What the tests found

A rotation before the first storage node waited forever for an archive. Such a cluster has no object either, so it does not wait.

## Limits

With `--skip-absent-nodes`, invariant 4 is as good as the operator's statement. If the nodes that were skipped are later the only survivors, they hold nothing under the new key, and a recovery from them can assign its index again.
A disk that returns then keeps its wrap as `cluster-key.former-*`, and a wrong key fails authentication, so no read returns wrong bytes.

The 80th rotation adds no key. More would need a key file of several blocks. No line was deleted.
