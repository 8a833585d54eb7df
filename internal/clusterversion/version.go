// Package clusterversion keeps the replicas of different builds identical.
//
// Invariants:
//
//  1. The cluster version is replicated in the system range. It only rises, and only to a version that every node supports.
//  2. A proposer uses a feature only from the cluster version that introduced it, and names that version in the command.
//     A leader logs nothing that the release of the cluster's version would not know; see Gate.
//  3. A replica applies a command exactly as every other build does, or stops with ErrUnsupported. It never skips
//     or rejects what it does not know, because a newer build would have executed it.
//  4. Below MinServing a node gets no configuration, so the version that it knows is 0 or at least MinServing.
package clusterversion

import (
	"errors"
	"fmt"
)

// Version numbers the commands, the stored formats and the internal protocol together.
type Version = uint32

// The versions of the releases. Logs and archives can hold commands of each; those of Version1 name no version.
const (
	Version1 Version = 1 + iota
	Version2
	Version3
	Version4
	Version5
	Version6
)

// MinServing is the version of the oldest release from which this one rolls, and the lowest at which it serves requests.
const MinServing Version = Version4

// Latest is the highest version that this build supports, and that of a new cluster.
const Latest Version = Version6

// ErrUnsupported marks a command or a record of a newer build. It is not damage.
var ErrUnsupported = errors.New("a newer release of rangestore is required")

// ErrFullStopRequired marks a cluster that an earlier release serves below MinServing.
var ErrFullStopRequired = errors.New("stop all nodes, start them with this release, and run `rangestore upgrade finalize`")

// NewFullStopError returns ErrFullStopRequired for a cluster that has version.
func NewFullStopError(version Version) error {
	return fmt.Errorf("an earlier release serves the cluster at version %d, and this one rolls only from version %d: %w",
		version, MinServing, ErrFullStopRequired)
}

// CheckServing fails unless this build can serve a cluster that has version.
func CheckServing(version Version) error {
	if version < MinServing {
		return NewFullStopError(version)
	}
	if version > Latest {
		return fmt.Errorf("%w: the cluster has version %d, and this build supports up to %d", ErrUnsupported, version, Latest)
	}
	return nil
}
