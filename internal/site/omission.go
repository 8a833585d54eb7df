package site

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxTrackedOmissionCount bounds the memory of an omissionTracker.
const maxTrackedOmissionCount = 1 << 16

// omission is a change that decides whether a cut has a version that the source could not deliver.
type omission struct {
	version versionName
	// minRound is that of a cut that certainly lacks the version, or 0 for the change that removes it.
	minRound uint64
	// isSkipped marks an addition that an import has omitted. It has no round.
	isSkipped bool
}

func getVersionName(change *pb.Change) versionName {
	return versionName{string(change.Key), change.Version.GetId().GetSequence()}
}

// listOmissions returns the additions of missing versions and all removals among changes, in their order.
func listOmissions(changes []*pb.Change, missing map[versionName]bool, minRound uint64) (omissions []omission) {
	for _, change := range changes {
		if change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED {
			omissions = append(omissions, omission{version: getVersionName(change)})
		} else if object.AddsVersion(change) && missing[getVersionName(change)] {
			omissions = append(omissions, omission{version: getVersionName(change), minRound: minRound})
		}
	}
	return omissions
}

// listSkippedAdditions returns those of changes that add one of the skipped versions of an import.
func listSkippedAdditions(changes []*pb.Change, skipped []*pb.SkippedVersion) (omissions []omission) {
	isSkipped := make(map[foreignName]bool, len(skipped))
	for _, version := range skipped {
		isSkipped[foreignName{string(version.Key), version.VersionId}] = true
	}
	for _, change := range changes {
		if object.HasContent(change) && isSkipped[foreignName{string(change.Key), object.FormatVersionID(change.Version.Id)}] {
			omissions = append(omissions, omission{version: getVersionName(change), isSkipped: true})
		}
	}
	return omissions
}

// omissionTracker follows the omitted versions through the pages of the inbox, until their removals.
type omissionTracker struct {
	rounds map[versionName]uint64
	// untrackedRound covers the omitted versions that are not in rounds.
	untrackedRound uint64
}

// addPage takes the omissions of the next page, and returns the lowest round with which a cut at its end lacks every omitted version.
func (t *omissionTracker) addPage(omissions []omission) (minRound uint64) {
	for _, omitted := range omissions {
		switch {
		case omitted.minRound == 0:
			delete(t.rounds, omitted.version)
		case len(t.rounds) < maxTrackedOmissionCount:
			t.rounds[omitted.version] = omitted.minRound
		default:
			t.untrackedRound = max(t.untrackedRound, omitted.minRound)
		}
	}
	minRound = t.untrackedRound
	for _, round := range t.rounds {
		minRound = max(minRound, round)
	}
	return minRound
}

// clearOmissions follows a cut that lacks every omitted version.
func (t *omissionTracker) clearOmissions() {
	clear(t.rounds)
	t.untrackedRound = 0
}
