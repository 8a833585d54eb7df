// Package term is what the services of one controller term share: its commands, its linearizable reads and its tasks.
//
// A term begins with a committed begin_term, and the system range refuses its commands after the next one. Any failure
// of a command or a read, except overload, ends the term.
package term
