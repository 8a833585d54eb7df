// Package objectstate applies committed commands to the object records of one range, and answers
// queries from them. It depends on neither Raft nor the network.
//
// Invariants:
//
//  1. The records, the range state and the outcome depend only on the previous records, the previous
//     range state and the command. Caches and tombstone rewrites never change them.
//  2. A command is checked in this order: write ID (parts, fences, commit floor), request token,
//     bucket state, precondition, retention. A rejected command changes no version and no upload.
//  3. A write ID commits at most once. Once it loses its reference, a fence or the commit floor
//     refuses it forever, and a garbage record owns its chunks until they are deleted. The floor does not refuse the
//     write IDs of a delegation until that has ended; see delegation.go.
//  4. A request token has one outcome, which is stored in the batch of its mutation. A deleted
//     bucket keeps its outcomes until they expire, and records no new one.
//  5. The head of a key never has an ETag that an If-Match write has consumed, and no write wins against one. The record of a
//     locked version keeps its ETag even then.
//  6. removeVersion is the only function that deletes a version record, and it checks retention and
//     legal hold. A retention ends only when both the wall time and the uptime have passed it.
//  7. A bucket with a version or an open upload in the range is neither frozen nor deleted there.
//  8. An upload ID is never reused, so an upload that is not open never accepts a part again.
//  9. A command with is_retention_bounded stores no version with less than the bucket's COMPLIANCE
//     default, and no retention beyond its maximum.
//  10. The part log has parts of open uploads only, and is empty after a split. partSet reads every part, from the same
//     iterator or batch as the other records.
//  11. A chunk moves only to a volume with a re-encoding uptime. Until the commit floor passes that, no chunk there is
//     reclaimable, and afterward none moves there. So an address that was once reclaimable is never referenced.
//  12. Versions share a content only within one key, and it becomes garbage only with the last of them. A rollback
//     removes no version and changes no lock.
//  13. A recovered range reuses no sequence, and reports no chunk as reclaimable that a lost command may have committed. It
//     accepts no client write until it is reconciled, and holds deletions until an operator resumes them; see recovery.go.
//  14. A version ID finds a version only if both the sequence and the tag are equal. The tag never changes. An imported
//     version is found by its foreign ID, which has an alias record for as long as it exists. No two versions of a key have one text.
//  15. In a bucket with a feed, each change of a version is added to the outbox in the batch of its mutation. A range that
//     may have lost commands adds a gap.
//  16. A secondary or fenced bucket accepts no client write and runs no lifecycle rule. Only applyPage adds a version from
//     outside, each page once and in order, and it weakens no active retention. A sequence has its epoch in the high bits.
//
// The rest describes format version 4. The protobuf values are in proto/object_record.proto, and docs/internals/metadata-format.md has
// the lifetimes and sizes of the records.
//
// # Record keys
//
//	record key = column (1 byte) | escaped range key | 00 01 | suffix
//	range key  = 03 | bucket ID (8 bytes, big-endian) | object key
//
// Escaping writes each zero byte as 00 ff. Records therefore sort by object key first, for any bytes, and a range is one
// contiguous span in each column.
//
// The columns, in hexadecimal:
//   - 12 bucket. Suffix: none; the range key is the bucket's first key in this range. Value: BucketConfig; it holds the
//     lifecycle only if format 1 wrote it.
//   - 12 bucket. Suffix: index of the rule (4 bytes). Value: LifecycleRule.
//   - 13 live. Suffix: none. Value: Head record, while the current version is an object.
//   - 14 version. Suffix: bitwise complement of the sequence (8 bytes), so the newest is first. Value: Version record.
//   - 15 upload. Suffix: upload ID: sequence (8 bytes), nonce (8 bytes). Value: UploadRecord.
//   - 16 part. Suffix: content ID (16 bytes), part number (2 bytes). Value: Part record or pack; number 0 is the offset index.
//   - 16 part. Suffix: write ID, 0 (2 bytes). Value: Empty: the write was reclaimed inside a quarantine. From version 5.
//   - 17 token. Suffix: 01, token ID. Value: OutcomeRecord of a request token.
//   - 17 token. Suffix: 02, write ID. Value: OutcomeRecord of a fence.
//   - 17 token. Suffix: 03, upload ID. Value: OutcomeRecord with only an expiry: the tombstone of an upload whose parts are reclaimed.
//   - 17 token. Suffix: 04, pack number (2 bytes), upload ID, first part number (2 bytes). Value: Token pack. From version 5.
//   - 18 etag. Suffix: none. Value: Head record, while the key has a current delete marker or only consumed ETags.
//   - 18 etag. Suffix: digest (16 bytes), part count (2 bytes). Value: Empty: an If-Match write has consumed this ETag.
//   - 19 garbage. Suffix: content ID, write ID, or digest of a moved chunk's former address. Value: GarbageRecord.
//   - 1a part log. Suffix: none; the range key is the range's first. Value: Sequence of the first segment.
//   - 1a part log. Suffix: sequence (8 bytes). Value: Segment.
//   - 1b usage. Suffix: none; the range key is the bucket's first key in this range. Value: Usage: this range's signed term of
//     the bucket's usage.
//   - 1c usage log. Suffix: index (2 bytes); the range key is the range's first. Value: UsageSegment: changes that the terms do
//     not include yet.
//   - 1d share. Suffix: content ID. Value: Varint: the versions with this content, less one; absent for 0.
//   - 1e trace. Suffix: as for a version. Value: VersionTrace of a version that was removed from a bucket with versioning, or
//     whose date the next version of its key could get: a recent one, or one beside an open upload. Also of an imported version that
//     was removed during the reread.
//   - 1f delegation. Suffix: none. Value: Delegation; see package delegation. From version 6.
//   - 21 outbox. Suffix: sequence (8 bytes). Value: Varint round, then the Change; see package metadata/feed.
//   - 22 copy. Suffix: sequence and tag of the version (8 bytes each), or the ID of an open upload of the source. Value: CopyRecord.
//   - 25 feed. Suffix: none; the range key is the bucket's first key. Value: FeedControl.
//   - 25 feed. Suffix: segment number (8 bytes). Value: FeedSegment.
//   - 26 inbox. Suffix: none; the range key is the bucket's first key. Value: LinkControl; see package site.
//   - 26 inbox. Suffix: page number (8 bytes). Value: InboxPage.
//   - 27 diverged. Suffix: as for a copy. Value: DivergedRecord.
//   - 28 alias. Suffix: the foreign ID of an imported version. Value: Varint: its sequence. From version 6.
//
// The content ID is the write ID of a PutObject, or the upload ID of a multipart upload. A write ID is its start uptime in
// milliseconds (6 bytes) and 10 random bytes.
//
// # Packed values
//
// Integers are unsigned varints, and times are milliseconds.
//
//   - Summary: Flags (1 byte: 1 null version, 2 delete marker, 4 unique ETag, 8 key has consumed ETags), last modified. Unless
//     a marker: size, ETag part count, ETag digest (16 bytes).
//   - Head: Summary of the current version; with flag 16 the date of a removed version; with flag 32 128 times the storage class
//     plus twice the checksum algorithm, plus 1 if composite; its sequence (0 for none), and the sequence of the null version unless that is
//     the current one.
//   - Version: Summary (flag 16: no other content has had its date, 32: some has), creation uptime. With flag 64 the commit
//     time, as three zigzag differences: creation uptime less the sample's, in microseconds; latest wall time less the date;
//     latest less earliest wall time. With flag 128 the tag of its ID (8 bytes). Unless a marker: part count (0 for a
//     PutObject), content ID, whose last 8 bytes are the tag with flag 8. Then VersionDetails: headers, tags, checksum,
//     retention, legal hold.
//   - Part: 128 + checksum algorithm (1 byte), flags (1: has a sequence, 2: encrypted, 4: has chunk sizes, 8: SSE-C,
//     16: the index of its data key follows, 32: then the write ID of its cipher; version 1 has neither the 128 nor flags), size, write ID, MD5, checksum,
//     chunk sizes, one volume ID per chunk. Chunks have 8 MiB unless the sizes list all but the last: their count, and
//     for each one byte with its number of 32 KiB blocks less 1. For a PutObject also the sequence of its version.
//   - Pack: 64 (1 byte), then for each part its number and its record with the length. It holds up to 64 consecutive numbers,
//     under the next multiple of 64.
//   - Segment: Items that start with slot << 2 | kind. 0: a part as in a pack. 1: assigns the slot an upload ID and a range key
//     with its length. 2: closes it. 3: a packed token, with its part.
//   - Packed token: A part as in a pack, the token ID, the expiry uptime in microseconds, and the fingerprint and the declared
//     body with their lengths.
//   - Token pack: 08, the latest expiry, and packed tokens from among the numbers of one pack. From version 6, an empty part
//     record stands for the one in that pack of the upload, and is filled in before that is replaced or deleted.
//   - Offset index: Sequence of the version, then runs of parts with consecutive numbers and one size: size << 1, or size << 1
//     | 1 with the count of skipped part numbers and the part count.
//
// A part record has no timestamp: ListParts shows when the write began, which its write ID holds.
//
// # Part log
//
// An upload created from cluster version 3 is packed. Each Raft entry stores its parts as one segment, which supersedes the
// packs. Complete and Abort move an upload's parts to packs. All move at a split, or once the log exceeds 8 KiB per open
// upload, within 64 KiB to 4 MiB. The log is replicated like any record, but does not count toward the range's size. The parts of
// a delegation bypass it if they are 32 or more, or if a Complete or an Abort lists them.
//
// # Range state
//
// ObjectRangeState is stored with each batch, and both sides of a split inherit it. It holds the format version, the sequence
// counter, the commit floor, the quarantined write IDs, the newest time sample with the sequence at its arrival, and three
// write counters from which the leader sees new maintenance work.
//
// # Maintenance
//
// The leader of each range checks its range state once a second, scans only when something can be due, and proposes only when
// something is due. An idle range stays quiescent.
//
//   - Reclaim. At most once per: --reclaim-delay / 8. Work per command: 512 garbage records, with one delete request per
//     volume.
//   - Lifecycle. At most once per: --lifecycle-day / 4. Work per command: 512 versions or uploads.
//   - Expiry of tokens and fences. At most once per: 10 minutes, or --commit-floor / 2 if less. Work per command: 4,096
//     records, once a third of them have expired.
//
// A volume with an unreachable member delays only the garbage that has a chunk in it. It is retried after 2 to 30 seconds.
//
// # Tombstones
//
// A deleted record leaves an LSM tombstone that a listing has to step over. After 2,048 to 65,536 deletes in a column, each
// replica walks the span that they touched, in bounded steps between batches. It replaces each run that has at least 8 dead
// entries per live record by one range tombstone and the live records. This changes no logical content and is not replicated.
package objectstate
