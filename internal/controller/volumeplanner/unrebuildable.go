package volumeplanner

import (
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// skippedChunks describes a volume whose repair has finished without some chunks. The members in slots stay
// unproven. Their heals take turns, one per delay and after all other repairs, so that they hold up none.
type skippedChunks struct {
	slots    slotset.Set
	lastSlot int
	cause    string
	delay    time.Duration
	retryAt  time.Duration
	// allowsRereads means that the last successful repair reported unread records, and no repeated heal has failed since.
	allowsRereads bool
}

// recordSkippedChunks notes the result of a repair of slot.
func (s *scheduler) recordSkippedChunks(v *volume, slot int, result *pb.VolumeTaskResult) {
	skipped, cause := s.skippedChunks[v], result.SkippedCause
	skipped.allowsRereads = result.HasUnreadRecords
	if cause == "" {
		skipped.slots, skipped.retryAt = skipped.slots&^(1<<slot), 0
	} else {
		if cause != skipped.cause {
			s.logger.Warn("volume repair skipped chunks", "volume_id", v.id, "slot", slot, "cause", cause)
		}
		skipped.delay = getRetryPolicy().GetNextDelay(skipped.delay)
		skipped.slots, skipped.lastSlot, skipped.cause, skipped.retryAt = skipped.slots|1<<slot, slot, cause, s.now+skipped.delay
		if result.HasUnreadRecords { // Read errors can end at any time, so every slot is healed once per delay.
			skipped.retryAt = s.now + max(skipped.delay/time.Duration(skipped.slots.GetCount()), minRetryDelay)
		}
	}
	if s.skippedChunks[v] = skipped; skipped.slots == 0 {
		delete(s.skippedChunks, v)
	}
}

// clearSkippedChunks ends the heals of slots, which a scan has found complete.
func (s *scheduler) clearSkippedChunks(v *volume, slots slotset.Set) {
	skipped := s.skippedChunks[v]
	skipped.slots &^= slots
	if s.skippedChunks[v] = skipped; skipped.slots == 0 {
		delete(s.skippedChunks, v)
	}
}

// postponeSkippedHeals removes from repairs the heals that skipped chunks, and appends the next of them if it is due.
func (s *scheduler) postponeSkippedHeals(v *volume, repairs []action, isDue func(time.Duration) bool) []action {
	skipped, exists := s.skippedChunks[v]
	if !exists {
		return repairs
	}
	var others, heals []action
	for _, repair := range repairs {
		if repair.kind == actionHeal && skipped.slots&(1<<repair.slot) != 0 {
			heals = append(heals, repair)
		} else {
			others = append(others, repair)
		}
	}
	if len(heals) == 0 || !isDue(skipped.retryAt) {
		return others
	}
	return append(others, heals[max(0, slices.IndexFunc(heals, func(heal action) bool { return heal.slot > skipped.lastSlot }))])
}

// isRereadAllowed reports whether repair is a repeated heal that may run during the backoff of v.
func (s *scheduler) isRereadAllowed(v *volume, repair action) bool {
	skipped := s.skippedChunks[v]
	return skipped.allowsRereads && repair.kind == actionHeal && skipped.slots.HasSlot(repair.slot)
}

// suspendRereads makes the heals of v wait for its backoff until a repair succeeds.
func (s *scheduler) suspendRereads(v *volume) {
	if skipped, exists := s.skippedChunks[v]; exists {
		skipped.allowsRereads = false
		s.skippedChunks[v] = skipped
	}
}

// describeSkippedChunks returns the cause for the first volume with skipped chunks, or "".
func (s *scheduler) describeSkippedChunks() string {
	first := findFirstVolume(s.skippedChunks, func(v *volume) bool { return v.isDegraded })
	if first == nil {
		return ""
	}
	return fmt.Sprintf("volume %d (1 of %d incomplete): %s", first.id, len(s.skippedChunks), s.skippedChunks[first].cause)
}
