// Package archivestore keeps named, immutable, encrypted blobs on the storage tier.
//
// Invariants:
//
//  1. Listing and reading need only the storage nodes and the cluster key. They find the members on the disks, not in volume
//     records, so a replaced member is one more source, and a missing record hides nothing.
//  2. ReadBlob returns only data that authenticates under the blob's name and write ID.
//  3. Only DeleteBlobs deletes an intact shard. An old disk can bring a deleted blob back, and a failed or repeated write can leave
//     one behind, so the owner of the names deletes what a listing shows and it does not need.
//
// # Format
//
// A blob is chunk 0 of a random write ID, in an archive volume: one whose ID is marked, and names its code (see
// object.FirstArchiveVolumeID). The shard header has the name in plain text. The chunk is a random nonce (12 bytes), the data
// under AES-256-GCM with the name as additional data, and the tag (16). Its key derives from the cluster key and the write ID.
//
// # Archive volumes
//
// They are placed, repaired, scrubbed and evacuated like other volumes, except that:
//   - Few are open: one replicated and one coded per 128 nodes, and for each node a replicated one without it.
//   - Their writes go ahead of clients' in a disk's queue, and may fill a disk to 99.9%.
//   - They are not swept, re-encoded or moved for balance. A sealed one is removed once it is empty.
//     The owner of the names empties those that a conversion replaces.
package archivestore
