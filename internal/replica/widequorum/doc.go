// Package widequorum lets a range resume after a power loss although one voter stays away. It does no I/O.
//
// After a power loss any minority of the disks may be old images. If a bare majority has committed an entry, the absent voter may
// then have its only copy. So a leader commits on a wide quorum: two voters more than the largest minority, which is 3 of 3 or
// 4 of 5. To commit on a bare majority instead, it first has the witnesses sync an exemption that names the voter that it omits.
// A resumption without voter X needs reports from all others, and no exemption of another voter than X. Every commit then had a
// majority among those that report, of which one has not forgotten it. Another exemption is harmless if recovered voters that it does
// not name meet every wide quorum.
//
// Invariants:
//
//  1. A leader whose log has an exemption epoch, applied or not, commits only on a wide quorum in each half of its configuration, or
//     on a majority that the exempt voters complete to one. The gate withholds every other acknowledgment from Raft.
//  2. An exemption takes effect after a witness set of at least that epoch has synced it, and a majority has then confirmed the
//     leader's term. A resumption reads the witnesses after it has raised the terms. So it finds the exemption, or deposes its leader.
//  3. A leader stops using an exemption before it sends the next. That one names a log position which covers all earlier commits, so
//     a witness keeps only the latest of each range.
//  4. A resumption relies only on a witness set of the epoch that the range has applied, and reads so many witnesses that one may be
//     restored; see witness.Quorum.HasEveryExemption.
//  5. Before any voter persists the term of a jump, all that report have persisted the previous term, a later query has shown the
//     witness set to be current, and that set or a later one has synced the term.
//
// Elections need only a majority. A resumption therefore cannot learn the terms in which the absent voter has led, and jumps above
// all of them instead; see TermJump. journal/decisions/wide-quorum.md has the alternatives and the costs.
package widequorum
