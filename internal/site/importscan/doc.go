// Package importscan compares the version listing of a foreign S3 bucket with the versions that were imported from it.
// Package site applies the result.
//
// # Protocol of a pass
//
//  1. A Scanner joins listing pages into a Window of whole keys. A Walker runs one for each of several spans of keys.
//  2. Compare returns the Plan for that window and the local versions of its keys.
//  3. The caller applies the removals, then the additions, and only then subtracts the window from the intervals that remain.
//  4. After any failure it drops the plan, and walks those intervals again.
//
// Invariants:
//
//  1. After a pass during which the source did not change, every source version is here in its order, and no other one is,
//     except those that the plans of that pass have skipped. This holds whatever earlier passes have left.
//  2. A plan removes no locked version, and adds none at a sequence that a local version has, even one that it removes.
//  3. Only the position in the listing orders versions. Dates can be equal.
package importscan
