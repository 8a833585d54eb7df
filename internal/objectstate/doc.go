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
//     refuses it forever, and a garbage record owns its chunks until they are deleted.
//  4. A request token has one outcome, which is stored in the batch of its mutation. A deleted
//     bucket keeps its outcomes until they expire, and records no new one.
//  5. The current version of a key never has an ETag that an If-Match write has consumed.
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
//
// docs/metadata-format.md describes the records.
package objectstate
