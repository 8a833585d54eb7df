// Package referencescan proves from the part records which members of sealed volumes hold every referenced chunk. A member
// cannot prove that itself: it may be an old disk image, and so may all its peers.
//
// One scan serves any number of volumes:
//
//  1. It seals their members. A chunk is committed only after every member has acknowledged it, so each chunk that can still
//     be committed there belongs to a write that has begun.
//  2. It waits until the live gateways have finished those writes, and raises the commit floor of every range above them.
//     From then on the references to the volumes only decrease, so pages that are read at different times still cover them.
//  3. It reads a digest of each volume's referenced chunks from all ranges, page by page.
//  4. A member with that digest is complete, also if it has in addition the chunks of all garbage records.
//  5. For the other members it reads the pages with their volumes again, and looks each referenced chunk up in their indexes.
//     A chunk that a member lacks counts only if its range confirms afterward that it is still referenced.
//  6. It waits up to 15 s for each range to archive its floor and its deletions, and checks that no range was recovered meanwhile.
//
// Invariants:
//
//  1. A majority of a range answers each page. A chunk is referenced if any of those replicas says so.
//  2. A complete member had, at some time during the scan, an intact shard of each chunk that is or can become referenced.
//     Intact means not known to be damaged: scrubbing verifies the bytes.
//  3. No write of a live gateway fails because of the scan, unless it is older than the commit-floor setting.
//  4. Each part is read at most three times. Memory grows with the requested volumes and the ranges, and by one entry for every
//     262,144 chunks. A failed request is repeated from its position.
//
// During step 3 the scan saves checkpoints in the memory of the metadata nodes, and the next controller resumes there. That
// equals a slow scan: a checkpoint says nothing about the content of a member, and step 6 checks the ranges.
// See journal/decisions/reference-scan.md.
package referencescan
