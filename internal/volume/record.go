package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// minRecordAge limits how often a failing member causes a background lookup of its volume.
const minRecordAge = time.Second

var (
	errTombstone = object.NewError(object.InternalError, "the volume record is a tombstone, which has no members")
	errNoRecord  = errors.New("it was retired or lost")
	// ErrLookupFailed marks a failed read that says nothing about the chunk, because the record of its volume was unavailable.
	ErrLookupFailed = errors.New("the lookup failed")
)

// volumeRecord is an immutable volume record with the health of its members.
type volumeRecord struct {
	*pb.Volume
	// disks is indexed by slot, and is nil for a vacant one.
	disks     []*diskHealth
	fetchedAt time.Time
	// isRefreshing is set while a background lookup runs.
	isRefreshing atomic.Bool
	// superseded is closed once that lookup has found other members, or none.
	superseded chan struct{}
}

func (c *Client) newRecord(volume *pb.Volume) (*volumeRecord, error) {
	if volume.GetIsSealed() && len(volume.Members) == 0 && volume.Code == nil {
		return nil, fmt.Errorf("volume %d: %w", volume.Id, errTombstone)
	}
	code := volume.GetCode()
	if code.GetDataCount() == 0 || len(volume.Members) != int(code.DataCount+code.ParityCount) || len(volume.Members) > maxSlotCount {
		return nil, object.NewError(object.InternalError, "volume %d has %d members for the code %d+%d",
			volume.GetId(), len(volume.GetMembers()), code.GetDataCount(), code.GetParityCount())
	}
	record := &volumeRecord{Volume: volume, disks: make([]*diskHealth, len(volume.Members)), fetchedAt: time.Now(), superseded: make(chan struct{})}
	for slot, member := range volume.Members {
		if member.GetDiskId() != 0 {
			record.disks[slot] = c.health.getDisk(member)
		}
	}
	return record, nil
}

func (r *volumeRecord) hasMember(matches func(*diskHealth) bool) bool {
	return slices.ContainsFunc(r.disks, func(disk *diskHealth) bool { return disk != nil && matches(disk) })
}

func (r *volumeRecord) getMemberID(slot int) *pb.MemberID {
	return &pb.MemberID{DiskId: r.disks[slot].diskID, VolumeId: r.Id}
}

// getRecord returns the cached record, or looks it up once for the concurrent callers that would wait in the same queue.
func (c *Client) getRecord(ctx context.Context, volumeID uint64) (*volumeRecord, error) {
	if record, ok := c.records.getValue(volumeID); ok {
		return record, nil
	}
	lookupContext, name := c.ctx, strconv.FormatUint(volumeID, 10)
	if label := admission.GetLabel(ctx); label.Class == admission.ClassInteractive {
		// The lookup then takes one round trip instead of two.
		lookupContext, name = admission.WithRequest(c.ctx, admission.GetOwner(ctx), label.Class), fmt.Sprint(volumeID, label.Tenant)
	}
	lookup := c.recordLookups.DoChan(name, func() (any, error) { return c.fetchRecord(lookupContext, volumeID) })
	select {
	case result := <-lookup:
		return result.Val.(*volumeRecord), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// fetchRecord reads the current record and caches it.
func (c *Client) fetchRecord(ctx context.Context, volumeID uint64) (*volumeRecord, error) {
	volume, err := c.options.Metadata.GetVolume(ctx, volumeID)
	if object.GetCode(err) == object.NotFound {
		return nil, fmt.Errorf("%w: %w", object.NewError(object.InternalError, "volume %d has no record", volumeID), errNoRecord)
	} else if err != nil {
		return nil, fmt.Errorf("volume %d: %w: %w", volumeID, ErrLookupFailed, err)
	}
	record, err := c.newRecord(volume)
	if err == nil {
		c.records.putValue(volumeID, record)
	}
	return record, err
}

// refreshRecordSoon looks a record up in the background, since repair may have replaced a member.
func (c *Client) refreshRecordSoon(record *volumeRecord) {
	if time.Since(record.fetchedAt) < minRecordAge || !record.isRefreshing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		switch current, err := c.fetchRecord(c.ctx, record.Id); {
		case errors.Is(err, errTombstone), err == nil && !slices.Equal(current.disks, record.disks):
			close(record.superseded)
		case err != nil:
			record.isRefreshing.Store(false)
		}
	}()
}
