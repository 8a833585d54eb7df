package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

// probedRange is the state of a range according to the metadata nodes that answer.
type probedRange struct {
	// descriptor is the newest one that a node has reported.
	descriptor *pb.RangeDescriptor
	// recoveringAddresses are the nodes whose replica is in restart recovery.
	recoveringAddresses []string
	// absences says, for each voter that cannot take part, why.
	absences []string
	// hasMajority is set if enough voters answer with their stores to elect a leader, once they have recovered.
	hasMajority bool
	// hasErasedVoter is set if the node of a voter answers with another store.
	hasErasedVoter bool
}

// describeAbsence returns why a replica cannot take part, or "".
func describeAbsence(replica *pb.ReplicaDescriptor, status *pb.LocalStatus) string {
	switch {
	case status == nil:
		return describeSilence(replica.Address).Error()
	case status.StoreId != replica.StoreId:
		return status.Name + " has lost its store"
	case status.BootBlockReason == pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK:
		return status.Name + " has a stale disk"
	case status.BootBlockReason == pb.BootBlockReason_BOOT_BLOCK_REASON_DIVERGED_DISK:
		return status.Name + " has a diverged disk"
	default:
		return ""
	}
}

// assessRanges returns every range of which a node that answers has a replica.
func assessRanges(probes []probe) []*probedRange {
	ranges, statuses := map[uint64]*probedRange{}, map[string]*pb.LocalStatus{}
	for _, result := range probes {
		statuses[result.address] = result.status
		for _, report := range result.status.GetReplicas() {
			descriptor := report.Location.Range
			assessed := cmp.Or(ranges[descriptor.RangeId], &probedRange{descriptor: descriptor})
			if ranges[descriptor.RangeId] = assessed; descriptor.Generation > assessed.descriptor.Generation {
				assessed.descriptor = descriptor
			}
			if report.IsRecovering {
				assessed.recoveringAddresses = append(assessed.recoveringAddresses, result.address)
			}
		}
	}
	for _, assessed := range ranges {
		isPresent := map[uint64]bool{}
		for _, voter := range ListVoters(assessed.descriptor) {
			absence := describeAbsence(voter, statuses[voter.Address])
			if status := statuses[voter.Address]; status != nil && status.StoreId != voter.StoreId {
				assessed.hasErasedVoter = true
			}
			if isPresent[voter.StoreId] = absence == ""; absence != "" {
				assessed.absences = append(assessed.absences, absence)
			}
		}
		assessed.hasMajority = HasMajority(assessed.descriptor, isPresent)
	}
	return slices.Collect(maps.Values(ranges))
}

// ListVoters omits the learners.
func ListVoters(descriptor *pb.RangeDescriptor) []*pb.ReplicaDescriptor {
	return slices.DeleteFunc(slices.Clone(descriptor.Replicas), func(replica *pb.ReplicaDescriptor) bool {
		return replica.Role == pb.ReplicaRole_REPLICA_ROLE_LEARNER
	})
}

// HasMajority takes the present voters by store ID.
func HasMajority(descriptor *pb.RangeDescriptor, isPresent map[uint64]bool) bool {
	// The margins count present minus absent voters, in both halves of a joint configuration.
	outgoingMargin, incomingMargin := 0, 0
	for _, voter := range ListVoters(descriptor) {
		weight := -1
		if isPresent[voter.StoreId] {
			weight = 1
		}
		if voter.Role != pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
			outgoingMargin += weight
		}
		if voter.Role != pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER {
			incomingMargin += weight
		}
	}
	return min(outgoingMargin, incomingMargin) > 0
}

func (r *probedRange) lacksMajority() bool { return !r.hasMajority }

func (r *probedRange) isBlockedByErasure() bool { return !r.hasMajority && r.hasErasedVoter }

// canResumeByConfirmation reports whether only restart recovery keeps the range from using the voters that answer.
func (r *probedRange) canResumeByConfirmation() bool {
	return r.hasMajority && len(r.recoveringAddresses) > 0
}

func selectRanges(ranges []*probedRange, isSelected func(*probedRange) bool) []*probedRange {
	return slices.DeleteFunc(slices.Clone(ranges), func(assessed *probedRange) bool { return !isSelected(assessed) })
}

// listAbsences returns the distinct absences of ranges, sorted.
func listAbsences(ranges []*probedRange) []string {
	absences := map[string]bool{}
	for _, assessed := range ranges {
		for _, absence := range assessed.absences {
			absences[absence] = true
		}
	}
	return slices.Sorted(maps.Keys(absences))
}

func describeMissingMajority(ranges []*probedRange) string {
	return fmt.Sprintf("%d ranges lack a majority of their replicas: %s", len(ranges), strings.Join(listAbsences(ranges), ", "))
}
