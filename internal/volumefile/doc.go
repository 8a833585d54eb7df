// Package volumefile stores the volume members of one disk, each as one append-only file.
// docs/storage.md specifies the format.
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
package volumefile
