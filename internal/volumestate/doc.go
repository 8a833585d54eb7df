// Package volumestate decides whether a volume is healthy, and whether a disk may be stopped or released. It does no I/O.
//
// A disk cannot prove that it is complete, and neither can disks that agree: all of them may be old images. Only the part
// records can, through a reference scan. The rules:
//
//  1. A member is complete if it was opened in its current boot, was compared with a complete member and skipped no chunk,
//     or was found to hold every referenced chunk by a scan. It has each chunk that is or can become referenced.
//     A scan that misses a chunk refutes the slot. The record keeps that, and only another scan makes the slot complete.
//  2. A volume is healthy if every slot has a complete, undamaged member that is online. Unread blocks that only a quarantine
//     keeps, and in which no digest shows a record, are no damage.
//  3. The record names each replaced disk as a former member until a scan has verified all current members.
//  4. A scan verifies nothing while a range holds its deletions or its archive lags, because a recovery changes references.
//  5. A disk is released only if no record names it. A disk that cannot be read may hold members that no record names any
//     more, so it is also kept while any volume may lack chunks.
//  6. A volume is tracked if rule 3 has held for all its replacements, or a scan has since found its chunks readable. An
//     untracked volume may lack chunks.
//  7. A scan proves nothing about quarantined chunks. While a quarantine may cover a volume, no member is rebuilt without a source,
//     unless too few of its members exist. Cluster version 5 lacked that rule, so the unread disks of an unreferenced volume stay in
//     the record if its former members outnumber its parity. After a recovery, they also stay unless enough members have run
//     since it opened, because the others may be old images.
//  8. While a quarantine may cover an unreferenced volume, one scan must verify all members, and those that lack shards of another
//     are first compared again.
//
// The blobs of an archive volume have no part records. Its members are also complete once all have been compared with
// each other, and its record names only the disks that were replaced without a complete member.
package volumestate
