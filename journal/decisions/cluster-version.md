# Cluster version and format 2

## Problem

Apply turned an unknown operation or enum value into a rejection, and skipped unknown fields. A build that knew one more checksum
algorithm stored sequences 1 and 2 for two commands, where 083dc37 rejected the first and gave the second sequence 1. No error was logged.

## Where the version lives

| Option | Verdict |
|---|---|
| In the log entry, stamped by the leader | The leader can learn a raised version later than a gateway that already uses the feature, and would stamp too low. |
| In the command, stamped by the proposer | Chosen. 3 bytes per command. `EncodeCommand` prepends the field, because the controller shares one command between goroutines. |
| Only the number | Not enough: it relies on every author remembering to raise it. Each replica therefore also checks every field number, wire type and enum value. |

The check walks the wire format with a table built from the descriptors; generated code keeps unknown fields private, and reflection
allocates. Fail-stop turns a bad command into an outage of every replica, so the leader runs the same check before it proposes, and the
fuzz test asserts that whatever passes the check applies. The first version of the check ignored wire types, and would have admitted
commands that the decoder refuses.

The handshake name changes once, to keep 083dc37 out. Offering one name per cluster version was rejected: the refused node would log only
`tls: no application protocol`, where the configuration in a heartbeat lets it stop with both numbers.

## Migration without rewriting

The upgrade allows SIGKILL, so a follower may hold entries that its leader applied with 083dc37. They have to give the same bytes, or the
replica checksums would report a divergence. Every changed behavior is therefore keyed to the command's version, and a range's format version
rises with the first command that has one. A wrong guess on the way: the default of an empty range state was the build's own version, which
would have differed between replicas of a range that had never been written.

`TestFormat1LogAppliesIdentically` replays 4,900 commands that the tests of 083dc37 generated, with the digest of all records after each.

No record is rewritten (the user has 40 billion part records). The top bit of a part record's first byte announces a flags field. Block compression
removes it: 48.4 bytes per further part before and 48.3 after, and 192.4 against 192.8 per one-part version.

## Room for the features that follow

| Feature | Place in format 2 |
|---|---|
| Other chunk sizes, encrypted chunks | Flags of the part record. Stored and logical size can then differ per part. |
| Packed part records | Another flag, in the record of the first part of a run |
| Data keys | Derived from the cluster key, by purpose. Storage disks hold the wrapped key, so it survives the metadata tier. |
| Rotation of the cluster secret | Rewraps one key. Sealed secrets and data keys do not depend on the secret. |
| Usage counters, quotas, shared content | New protobuf fields of the range state and the bucket record, and new columns |
| A Raft log in its own files | Local to a store, under the version in its store record |

## Sealed secrets

The controller seals a secret before it enters the log, and opens it for the configuration that it sends over TLS. The nonce is a keyed hash
of the input, so that apply still recognizes a repeated import of one key by comparing bytes.

Sealing the stored secrets of format 1 leaves their text in old tables, the Raft log and the write-ahead log. The system range rewrites
little, so compaction alone could keep them for years. Each store therefore purges once after the migration.
