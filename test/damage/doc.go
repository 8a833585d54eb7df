// Package damage applies every kind of damage to every kind of file that a node writes, and then makes that node lead and serve.
//
// Each node is a process of the test binary on real directories, so that signals, exits, renames and open descriptors behave
// as in production. A wrapper around its file system adds unreadable sectors.
//
// Invariant: every file in a node's directories matches a class of listFileClasses or a pattern of unreadPatterns.
package damage
