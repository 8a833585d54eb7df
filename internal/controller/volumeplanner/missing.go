package volumeplanner

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// startMissingMemberCheck finds the recorded members of v whose files have vanished since the inspection of their disks, if a
// former member could take their slots. v must be sealed, so that SealMember is only a query, and not busy.
func (s *scheduler) startMissingMemberCheck(v *volume) {
	if !slices.ContainsFunc(v.formers, (*disk).isReachable) {
		return
	}
	v.isBusy = true
	disks, bootIDs := slices.Clone(v.disks), getBootIDs(v.disks)
	queried := v.getSlotsIn(conditionOnline) &^ v.missing
	s.startTask(func(ctx context.Context) func() {
		var group sync.WaitGroup
		memberErrors := make([]error, len(disks))
		for slot := range queried.ListSlots() {
			group.Go(func() {
				_, memberErrors[slot] = s.storage.SealMember(ctx, disks[slot].node.address, &pb.MemberID{DiskId: disks[slot].id, VolumeId: v.id})
			})
		}
		group.Wait()
		return func() {
			for slot := range v.getUnchangedSlots(disks, bootIDs).ListSlots() {
				if errors.Is(memberErrors[slot], object.NoSuchMember) {
					v.recordMissingMembers(1 << slot)
				}
			}
			s.finishTask(v)
			s.evaluateVolume(v)
		}
	})
}
