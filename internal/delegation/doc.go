// Package delegation has the formats and limits of upload delegation, with which the gateway that has created an upload, its
// holder, acknowledges small parts before their range has them. See journal/decisions/upload-delegation.md.
//
// A delegation is a record under the object key. It names some volumes, and MaxPartCount write IDs, which have the delegation's
// ID as their prefix. The holder stores each part's record in the header of its shards. One command ends a delegation and adds
// all of its parts. The holder sends that with a completion, an abort, or a part, which may also ask for the next delegation.
// Otherwise the range's leader recalls the delegation from the volumes, without the holder.
//
// Invariants:
//
//  1. While a key has a delegation, its range runs no command or query about the key's uploads, parts or part tokens, except
//     the holder's own parts. Its write IDs stay undecided whatever the commit floor, and no reference scan passes them.
//  2. A delegation begins with the upload of a key that has no request token, or in the command that ends its predecessor.
//     So the holder knows every part number of the upload, and acknowledges only the first write of a number.
//  3. The holder acknowledges a part itself only if every member of a named volume has synced it without a fence, and it has not
//     yet listed the delegation's parts for a command. Any other part of the delegation carries that list.
//  4. A recall fences a member and drains its queue before it reads. So it finds every acknowledged part on a member that has
//     run since the volume opened, or else on one of at least half of the members that the volume had then. volume.RecallAge says when
//     it accepts fewer. If the volume's record may have been lost, the recall asks every storage node.
//  5. A recall writes a chunk again unless every member has answered with it, or the same command aborts the upload.
//  6. A range that may have lost commands accepts only a recall, which writes every chunk again if the disks have space. A holder acknowledges nothing
//     after a recovery.
//
// A holder may forget a delegation at any time. Clocks only decide when a delegation is renewed or recalled.
package delegation
