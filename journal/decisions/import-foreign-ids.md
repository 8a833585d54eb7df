# Version IDs that another service has issued

## Problem

A catalog stores the version IDs of its former store, so an [imported](import.md) version must answer to that text. Here an ID is a position: a sequence and a random tag. A foreign ID has no order, can be
1,024 bytes long, and can look exactly like a local one, as that of another Rangestore always does. Buckets without an import must pay nothing for this.

## Design

The sequence and a random tag stay the internal name, so pages, copies, divergence records and rollbacks did not change. `VersionDetails` holds the foreign ID, and the alias column maps it to the sequence.
`insertVersion` writes an alias and `removeVersion` deletes it. No S3 request reaches the former.

| Question | Plan | Built | Why |
|---|---|---|---|
| Which lookup comes first | The alias | The local ID; the alias only after a miss | A hit costs what it did, and the gateway sends no text for an ordinary ID: the range formats it again. A text with uppercase digits is the exception, and travels along |
| A new version whose text is an alias | Takes the next sequence | Nothing | Its tag has 56 random bits that no source can predict, which is the argument that already separates the IDs of two clusters |
| A peer that sends such a text on purpose | Not considered | `insertVersion` refuses any text that already selects a version | Otherwise a hostile primary could hide a locked version behind a delete marker with its ID |
| Who knows that a bucket has foreign IDs | The gateway | The range, from `has_foreign_ids` | The gateway's cache can name a deleted bucket, and would refuse the IDs of an import that reuses the name. `Link.import` would not do either: a second site of the bucket lacks it |
| Escaping | | IDs with a space, a character of XML or one outside of ASCII are skipped | The listing copies an ID without looking at it. No known service issues such IDs |

So a malformed ID in an ordinary bucket now reaches the range, which gives the same 400. Below cluster version 5 the gateway still answers it, because an older replica would read a selector without numbers as the current version.

**Markers.** `NextVersionIdMarker` of an imported version is `imported.SEQUENCE`, like `null.SEQUENCE`, and survives the deletion of that version. A client that sends a version's ID instead is resolved by the alias, then by the
trace of a removed version. Here the alias must come first, because a marker is only a position, and a foreign ID in local form would name a wrong one. An unknown marker in local form counts as a position only from epoch 1.

## Cost

A write in any bucket gains one test of a nil slice. A listing of versions searches the details for the ID only in a bucket with the flag. An imported version stores its key and its ID twice.
