// Package volumefile stores the volume members of one disk, each as one append-only file.
//
// Invariants:
//
//  1. A write or deletion is acknowledged, and becomes visible, only after its batch is synced.
//  2. A batch starts on a block boundary, and only after the previous batch is synced. No append
//     touches a block that holds acknowledged data, and only the last batch can be torn.
//  3. Every returned byte is covered by a checksum that is bound to the disk, volume, slot, file
//     offset and chunk ID.
//  4. Only a member created by this Store accepts client writes. Members found on disk are sealed.
//  5. The footer and its header table are derived data: scanning the records rebuilds them.
//  6. Space is deallocated only after the deletion or replacement that frees it is synced. On a full
//     disk a deletion takes effect first, and is acknowledged once its record fits.
//  7. A failed read is damage unless its cause is known to be harmless, and affects only its member.
//  8. No batch is appended to a file that another program has removed, replaced or resized.
//  9. A read error may pass. Records that one has hidden from a load, in some blocks or in a whole file, are kept and get
//     no footer until they have been read again, or until ConfirmRepair.
//
// # Cost
//
// On a disk that writes less than 300 MiB/s, batches grow to 12 MiB and are written 4 MiB at a time, and each write waits up to
// 50 ms for client reads. Loading a member takes 3 seeks, a read up to 3 more, and a page of its inventory at most 128.
//
// An open member's index takes about 60 bytes of memory per shard. A sealed member's takes 20 bytes per 127 shards, plus its
// changes since the last footer. At most 128 members per disk are loaded, with two file descriptors each, unless more than that
// are open or busy.
//
// A member is full at 64 GiB, at 8 GiB and 32,768 shards, or at 2,097,152 shards. So a volume holds up to 256 GiB of whole chunks
// with 4 to 32 data shards.
//
// # Reclaiming space
//
// A deletion is a synced record. About a second later the node punches holes over the whole blocks of deleted records, merging
// neighbors. Scattered small shards free few whole blocks, so a member is also rewritten: when over 5% of its space is unused
// and it has not changed for 5 s, or, if it is sealed or holds blobs and is still changing, at 50%. Until clients have
// not written to the disk for 5 s, the padding of its batches counts as used, up to the size of its shards. The member keeps serving meanwhile. A damaged member is repaired first. If the disk has no space for the copy, an idle sealed member is compacted in place:
// its shards are appended again, a few at a time, and the start of the file is deallocated behind them.
//
// # On-disk format
//
// Integers are little-endian, and a block is 4,096 bytes.
//
//	DATA_DIR/disk-identity                              disk ID, cluster ID, address
//	DATA_DIR/members-DISK_ID/disk-identity              its backup
//	DATA_DIR/scrub-state                                position of the scrubber
//	DATA_DIR/mounts                                     levels between each data directory and its mount point
//	DATA_DIR/members-DISK_ID/VOLUME_ID-SLOT.member
//	DATA_DIR/members-DISK_ID/VOLUME_ID-SLOT.archive     a member of an archive volume, in the same format
//	DATA_DIR/members-DISK_ID/*.unreadable               a member's former file, while it is being rebuilt
//	DATA_DIR/witness, witness-placement                 until cluster version 5; see storage/witnessstore
//
// The first four hold the same line twice, each padded to a block: a CRC-32 in hexadecimal, a space, and
// {"version":2,"state":{...}}. From cluster version 4, an identity has the version of its cluster.
//
// A member file starts with one block: RSMEMBER, the version (4 bytes) and a CRC-32C of both. Batches follow. A batch starts on
// a block boundary and holds records, zero padding, and a trailer record that ends on a block boundary.
//
// The fields of a record, each after its size in bytes:
//   - 2: Marker b7 5e.
//   - 4: CRC-32C of the rest of the header, seeded with the version, disk ID, volume ID, slot and file offset.
//   - 1: Kind.
//   - 1: Flags: 1 marks the last shard of a batch.
//   - 4: Payload size.
//   - 2: Descriptor size.
//   - variable: Descriptor.
//   - 4 per 32 KiB of payload: CRC-32C of each payload block. This ends the header.
//   - variable: Payload; from 256 KiB it starts on the next block boundary.
//
// The kinds:
//   - 1 shard. Descriptor: Protobuf ShardHeader: owner, write ID, index, chunk size. Payload: The shard. From cluster
//     version 3 the sender has encrypted the owner's range key. From version 6 a delegated part has its encrypted record too.
//   - 2 deletion, 3 damage. Payload: Chunk IDs: write ID (16 bytes) and big-endian index (4).
//   - 4 footer. Descriptor: 8 bytes each: shard count, damaged count, stored bytes, digest of all shards, digest of intact
//     shards; then, if there is a header table, its size (4). Payload: The first chunk ID of each index page.
//   - 5 trailer. Descriptor: 8 bytes each: start of the batch, offset of the latest footer record, digest of all shards before
//     and after the batch. The offset is complemented if the digests may omit records in unreadable blocks.
//   - 6 header table. Descriptor: Its version, 1 (1 byte). Payload: For shards from 64 KiB: record offset (8), descriptor size
//     (2), descriptor.
//
// A digest is the XOR of a 64-bit hash of each chunk ID. The index pages directly precede their footer record. A page is one
// block: a seeded CRC-32C, an entry count (4 bytes), 24 zero bytes, and up to 127 sorted entries of chunk ID (20), offset (5),
// header size (2), flags (1; 2 means damaged) and payload size (4). Repair writes and deletions follow the footer, and a new
// footer replaces it when they accumulate. An open member of large shards gets a footer every 512 MiB. The header table
// directly precedes the pages, and spares a listing the seek to each shard. A missing or damaged table is ignored, and so is
// that of a damaged member.
//
// # Recovery
//
// A restarted node serves at once, and recovers each member in the background or on first use. It finds the last intact
// trailer, loads the footer that this names, and replays the records after it. Without an intact footer, or if the result does
// not match the trailer's digest, it scans the whole file.
//
//   - Torn tail. Only the last batch can be incomplete. Its payloads are verified. Records that fail are dropped if the batch
//     lacks its trailer or they have a sector of zeros. Otherwise they are damage, since the batch may have been acknowledged.
//   - Damage in the middle. The scan resumes at the next intact header. The trailer's digest reveals that records are missing,
//     and the member is reported as damaged until repair has compared its inventory.
//   - Interrupted deletion on a full disk. Its sender repeats it. An archive member is scanned when a listing finds a deallocated header.
package volumefile
