package volume

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// formerMemberTimeout bounds the wait for former members, whose nodes are often gone.
const formerMemberTimeout = 2 * time.Second

// formerMember is a replaced disk that still has its member. The record does not store its slot.
type formerMember struct {
	disk *diskHealth
	slot int
}

func (c *Client) findFormerMembers(ctx context.Context, record *volumeRecord) []formerMember {
	ctx, cancel := context.WithTimeout(ctx, formerMemberTimeout)
	defer cancel()
	found := make([]formerMember, len(record.FormerMembers))
	var calls sync.WaitGroup
	for index, member := range record.FormerMembers {
		calls.Go(func() {
			id := &pb.MemberID{DiskId: member.DiskId, VolumeId: record.Id}
			if info, err := rpc.GetMember.Call(ctx, c.options.Client, member.Address, id); err == nil {
				found[index] = formerMember{c.health.getDisk(member), int(info.Slot)}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(found, func(former formerMember) bool { return former.disk == nil })
}

// hasShard reports whether the member in slot has returned bytes.
func (f *shardFetch) hasShard(slot int) bool {
	return slices.ContainsFunc(f.calls, func(call *shardCall) bool { return call.slot == slot && call.isAnswered && call.err == nil })
}

// readWithFormerMembers repeats a fetch that has failed, with former members in the slots that have returned nothing. It tries
// each of them once, and returns nil if they do not suffice.
func (c *Client) readWithFormerMembers(ctx context.Context, record *volumeRecord, failed *shardFetch,
	newFetch func(*volumeRecord) *shardFetch,
) []buffer.Slice {
	untried := c.findFormerMembers(ctx, record)
	for ctx.Err() == nil {
		substituted := &volumeRecord{Volume: record.Volume, disks: slices.Clone(failed.record.disks)}
		for slot := range substituted.disks {
			// Copies are the same in every slot.
			index := slices.IndexFunc(untried, func(former formerMember) bool { return former.slot == slot || record.Code.DataCount == 1 })
			if index >= 0 && !failed.hasShard(slot) {
				substituted.disks[slot] = untried[index].disk
				untried = slices.Delete(untried, index, index+1)
			}
		}
		if slices.Equal(substituted.disks, failed.record.disks) {
			break
		}
		failed = newFetch(substituted)
		if pieces, err := failed.runFetch(ctx); err == nil {
			return pieces
		}
	}
	return nil
}
