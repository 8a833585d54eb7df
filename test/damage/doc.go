// Package damage applies every kind of damage to every kind of file that a node writes, and then makes that node lead and serve.
//
// Each node is a process of the test binary on real directories, so that signals, exits, renames and open descriptors behave
// as in production. A wrapper around its file system adds unreadable sectors.
//
// Invariant: every file in a node's directories matches a class of listFileClasses or a pattern of unreadPatterns.
//
// # Running
//
// test/damage applies each kind of damage to each kind of file, on real directories of one metadata node and one storage node.
// A file that matches no class in files_test.go fails the suite, so a new file needs a new class.
//
//   - go test ./test/damage: The cells that once lost data, and a sample of the others. 2 minutes on 2 cores.
//   - go test ./test/damage -timeout 0 -complete -seed N: Every cell, as .ci/run does. The seed selects offsets and orders.
//   - go test ./test/damage -cells 'manifest:flipped-bit:.*:killed': The matching cells. -parallel sets the number of clusters.
//
// A cell is named CLASS:DAMAGE[:REGION]:TIMING:ORDER.
//
//   - Damage: Flipped bit, truncated, EIO, ENODATA, emptied, deleted, older copy, and replaced by rename with an intact copy, a
//     damaged copy or another file.
//   - Region: Structures of the file's format, such as the last record, the footer or a deletion record.
//   - Timing: After SIGKILL, after a clean stop, or while the node runs.
//   - Order: read: the node leads every range and serves before any scrub. scrub: it stays a follower until the scrubbers have
//     passed.
//
// The cluster must become healthy with no help but the restart of a node that exits. Then another metadata node and as many
// storage nodes as the code tolerates are killed, so that the damaged nodes lead and serve. Versions, locks, listings and
// consumed ETags must be exactly those acknowledged, also after the sweeper has run, and after the lost storage nodes are
// rebuilt on empty disks. A panic fails the cell.
package damage
