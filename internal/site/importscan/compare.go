package importscan

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	// sequenceGap separates the versions of a key, because S3 dates an upload at its initiation, and can so insert it
	// beneath an imported version.
	sequenceGap = 1 << 24
	// sequenceLimit is the first sequence of epoch 1. Versions that are written after the import are newer than all imported ones.
	sequenceLimit = 1 << 54
)

// SequencedVersion is a version with its local sequence.
type SequencedVersion struct {
	Version
	Sequence uint64
}

// LocalVersion is an imported version.
type LocalVersion struct {
	SequencedVersion
	// IsLocked means that a retention or a legal hold forbids its removal.
	IsLocked bool
}

// SkipReason says why a version cannot become equal to the source.
type SkipReason string

// The reasons of a comparison.
const (
	SkipLockedAbsent   SkipReason = "it is locked here, and the source no longer lists it"
	SkipLockedChanged  SkipReason = "it is locked here, and the source lists it with another size, ETag, date or position"
	SkipNoFreeSequence SkipReason = "no sequence is free between the imported versions around it"
)

// Skip is a difference that remains after a plan.
type Skip struct {
	Version
	Reason SkipReason
}

// Plan makes the local versions of a window equal to the source's. An addition can have the ID of a removal, so removals come first.
type Plan struct {
	Removals []SequencedVersion
	// Additions are ordered by key and sequence.
	Additions []SequencedVersion
	Skips     []Skip
}

// Compare takes the versions of a Window, and the local versions of the keys that it contains, ordered by key and sequence.
func Compare(listed []Version, local []LocalVersion) (plan Plan) {
	for len(listed) > 0 || len(local) > 0 {
		var key string
		if len(local) == 0 || len(listed) > 0 && listed[0].Key < local[0].Key {
			key = listed[0].Key
		} else {
			key = local[0].Key
		}
		listedCount := countLeading(listed, func(version Version) bool { return version.Key == key })
		localCount := countLeading(local, func(version LocalVersion) bool { return version.Key == key })
		plan.compareKey(listed[:listedCount], local[:localCount])
		listed, local = listed[listedCount:], local[localCount:]
	}
	return plan
}

func countLeading[T any](values []T, matches func(T) bool) (count int) {
	for count < len(values) && matches(values[count]) {
		count++
	}
	return count
}

func (p *Plan) compareKey(listed []Version, local []LocalVersion) {
	history := matchVersions(listed, local)
	listedSequences := make(map[string]uint64, len(history))
	for _, version := range history {
		listedSequences[version.ID] = version.Sequence
	}
	isBlocked := map[string]bool{}
	for _, version := range local {
		switch sequence, isListed := listedSequences[version.ID]; {
		case sequence == version.Sequence:
		case !version.IsLocked:
			p.Removals = append(p.Removals, version.SequencedVersion)
		case isListed:
			p.Skips, isBlocked[version.ID] = append(p.Skips, Skip{version.Version, SkipLockedChanged}), true
		default:
			p.Skips = append(p.Skips, Skip{version.Version, SkipLockedAbsent})
		}
	}
	history = slices.DeleteFunc(history, func(version SequencedVersion) bool { return isBlocked[version.ID] })
	for len(history) > 0 {
		newCount := countLeading(history, func(version SequencedVersion) bool { return version.Sequence == 0 })
		upperSequence := uint64(sequenceLimit)
		if newCount < len(history) {
			upperSequence = history[newCount].Sequence
		}
		p.addVersions(history[:newCount], findSequenceBelow(local, upperSequence), upperSequence)
		history = history[min(newCount+1, len(history)):]
	}
}

// matchVersions returns the listed versions of one key, oldest first. Those that are here in that order have their local
// sequence, and the others 0. The null version is matched last, because it is the one that a write moves.
func matchVersions(listed []Version, local []LocalVersion) []SequencedVersion {
	sequences := make(map[Version]uint64, len(local))
	for _, version := range local {
		sequences[version.Version] = version.Sequence
	}
	history := make([]SequencedVersion, 0, len(listed))
	nullIndex, belowNullSequence, lastSequence := -1, uint64(0), uint64(0)
	for _, version := range slices.Backward(listed) {
		matched := SequencedVersion{Version: version}
		if version.ID == object.NullVersionID {
			nullIndex, belowNullSequence = len(history), lastSequence
		} else if sequence := sequences[version]; sequence > lastSequence {
			matched.Sequence, lastSequence = sequence, sequence
		}
		history = append(history, matched)
	}
	if nullIndex >= 0 {
		sequence := sequences[history[nullIndex].Version]
		isOlder := func(version SequencedVersion) bool { return version.Sequence != 0 && version.Sequence < sequence }
		if sequence > belowNullSequence && !slices.ContainsFunc(history[nullIndex+1:], isOlder) {
			history[nullIndex].Sequence = sequence
		}
	}
	return history
}

// findSequenceBelow returns the highest sequence of local that is below upperSequence, or 0.
func findSequenceBelow(local []LocalVersion, upperSequence uint64) uint64 {
	index, _ := slices.BinarySearchFunc(local, upperSequence, func(version LocalVersion, sequence uint64) int {
		return cmp.Compare(version.Sequence, sequence)
	})
	if index == 0 {
		return 0
	}
	return local[index-1].Sequence
}

// addVersions spaces versions evenly between two sequences, at most sequenceGap apart. It skips the newest ones that do not fit.
func (p *Plan) addVersions(versions []SequencedVersion, lowerSequence, upperSequence uint64) {
	step := max(1, min(sequenceGap, (upperSequence-lowerSequence)/uint64(len(versions)+1)))
	for index, version := range versions {
		if version.Sequence = lowerSequence + step*uint64(index+1); version.Sequence < upperSequence {
			p.Additions = append(p.Additions, version)
		} else {
			p.Skips = append(p.Skips, Skip{version.Version, SkipNoFreeSequence})
		}
	}
}
