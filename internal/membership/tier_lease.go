package membership

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var (
	errNoTierLease = object.NewError(object.ServiceUnavailable, "too few storage nodes have confirmed the metadata tier; see `rangestore status`")
	errFencedRange = object.NewError(object.ServiceUnavailable, "the answer is from a range that a recovery has replaced")
)

func (s *snapshot) lacksTierLease() bool {
	return s.config != nil && s.tierLease.GetRemainingDuration() == 0
}

// CheckTierLease fails if a recovery may have replaced the tier that answers the node's heartbeats, or if none has answered.
func (m *Member) CheckTierLease() error {
	if latest := m.latest.Load(); latest.config == nil || latest.lacksTierLease() {
		return errNoTierLease
	}
	return nil
}

// GetTierLease returns the remainder of the node's lease, or nil.
func (m *Member) GetTierLease() *pb.TierLease { return m.latest.Load().tierLease.MakeMessage() }

// CheckAnswer fails if a recovery has replaced the range of key with that generation or, with needsLease, may have done so.
func (m *Member) CheckAnswer(key keys.RangeKey, generation uint64, needsLease bool) error {
	// In this order, a lease that expires between the two checks fails the second.
	switch latest := m.latest.Load(); {
	case latest.tierLease.IsFenced(key, generation):
		return errFencedRange
	case needsLease && latest.lacksTierLease():
		return errNoTierLease
	default:
		return nil
	}
}
