// Package engine owns the directory and the Pebble instance of a metadata store. It knows no range and no Raft group.
//
// Invariants:
//
//  1. No crash looks like damage, and no damage but a lost WAL tail goes unnoticed at open; see gap_check.go and inventory.go.
//  2. A read of a table returns that table's content or a corruption error; see fingerprint.go.
//  3. A refused operation or a lack of space is never reported as damage; see observed_fs.go.
//  4. Pebble never continues after a failed write of its WAL. The engine halts instead, with its files as after a crash.
//
// Pebble's file operations pass through these wrappers, in this order:
//
//   - haltingFS halts the engine if a WAL cannot be written.
//   - observedFS reports lasting failures, and counts the running reads.
//   - compactionFS fails a compaction before it fills the disk.
//   - checkedFS classifies failed reads, verifies tables, and maintains the inventory.
//   - zeroFillingFS extends WALs ahead of their records.
//   - Engine.FS records the paths that the operating system has failed to read. Files outside Pebble use only this one.
//
// The engine only detects damage. Package replica decides on its repair, and documents the directory and the records.
package engine
