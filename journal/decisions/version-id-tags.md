# Version IDs get a random tag

## Problem

A version ID was the sequence of its range, which counts from 1 in every cluster. In an evaluation, one key was written 8 times and mirrored after each write but the third.
At the mirror, 5 of the 8 IDs in the catalog returned another night's content with status 200. A DELETE would have removed it. Two earlier fixes
(version-ids-of-a-recreated-bucket.md, version-ids-after-a-lost-creation.md) had each closed one source of equal sequences.

## Options

| Option | Judgement |
|---|---|
| Start the sequences at a random value | `recover` skips to blocks of sequences, and a second site will need their high bits. Two buckets of one range would still share a counter |
| Append a MAC of cluster, bucket, key and sequence | No space, but a replicated or imported version could not keep its ID |
| Random IDs with an index | One more record and read for each version |
| **Append a random tag that the version stores** | Chosen. The sequence still locates the record, and one comparison in `findVersion` covers every operation |

The tag has 64 bits, or 56 for a multipart upload. With 32, a catalog of a billion IDs at the wrong site could expect 0.2 false matches.

## Space

`TestRecordsFitSizeBudget` allows 200 bytes for a PutObject after compaction.

| Encoding | Bytes per version |
|---|---|
| No tag and no commit time, as that test had it before | 195.0 |
| The tag in 8 bytes of its own | 203.4 |
| The last 8 bytes of the content ID, and a flag | 196.6 |

Write IDs and upload IDs already end in random bytes, so the gateway uses those as the tag, and the record stores a flag. The remaining 1.6 bytes are the commit time, which the test's commands
now have. Delete markers and restored versions store 8 bytes, as an imported version will. Head records store none, because ListObjects shows no ID.

## Who chooses it

The proposer puts the tag into the command, so apply stays deterministic, and a logged command without one keeps its effect with no version check. The leader could have stamped it together with the commit time,
in one place instead of three, but it would have had to decode the command to find the content ID. All versions of one lifecycle or rollback command share a tag; their sequences differ.

## The finalization

A replica of the previous release ignores an unknown field in a query, and would find the version with that sequence; in a command it stops. So no tag may leave a gateway at cluster version 4.
Refusing it there at once was the first plan, and is wrong: for up to a heartbeat, another gateway already issues such IDs. A gateway at version 4 therefore asks the system range, and then either waits
for version 5 or answers 400, as the previous release does for an ID of that length.

## Upload IDs

They already end in 56 random bits that are part of the record's key. `TestUploadIDOfAnotherClusterFindsNothing` confirms that, and nothing changed.

## What remains

Two clusters that both wrote below version 5 can have issued equal IDs of 16 digits. Changing them would break the catalogs that hold them.

The sequences of a recreated bucket are still raised, because clusters at version 4 rely on that. No line was deleted.
