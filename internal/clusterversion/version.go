// Package clusterversion keeps the replicas of different builds identical.
//
// Invariants:
//
//  1. The cluster version is replicated in the system range. It only rises, and only to a version that every node supports.
//  2. A proposer uses a feature only from the cluster version that introduced it, and names that version in the command.
//  3. A replica applies a command exactly as every other build does, or stops with ErrUnsupported. It never skips
//     or rejects what it does not know, because a newer build would have executed it.
package clusterversion

import "errors"

// Version numbers the commands, the stored formats and the internal protocol together.
type Version = uint32

const (
	// First is the version of the first release. Its commands name no version, and can still be in a log.
	First Version = 1
	// Base is the lowest cluster version at which this build runs. A cluster of version First is raised to it at startup.
	Base Version = 2
	// Third is the version of the third release. A cluster of version Base reaches it through `upgrade finalize`.
	Third Version = 3
	// Fourth is the version of the fourth release, which an older cluster reaches through `upgrade finalize`.
	Fourth Version = 4
	// Latest is the highest version that this build supports, and that of a new cluster.
	Latest Version = Fourth
)

// ErrUnsupported marks a command or a record of a newer build. It is not damage.
var ErrUnsupported = errors.New("a newer release of rangestore is required")
