package volume

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	activeRefreshInterval = time.Second
	idleRefreshInterval   = 10 * time.Second
	minRefreshInterval    = 20 * time.Millisecond
	refreshTimeout        = 3 * time.Second
	// rotationSize is how many bytes go to one volume before the next is used, and how many
	// may be in flight to it before others are preferred. Consecutive small chunks thus share batches.
	rotationSize = 4 << 20
)

// openVolume is a volume that the controller offered for writing.
type openVolume struct {
	*volumeRecord
	isLocal bool
	// isClosed means that a member refused a write permanently.
	isClosed atomic.Bool
	// hasNewCopies means that the volume has been sent a large chunk as copies, and that the controller has not been told.
	hasNewCopies atomic.Bool
	// fullDiskID is the disk that refused a write for lack of space, or 0.
	fullDiskID   atomic.Uint64
	pendingBytes atomic.Int64
}

// openVolumeSet is an immutable answer of the controller.
type openVolumeSet struct {
	replicated, coded []*openVolume
	// candidates is replicated, followed by the controller's alternatives.
	candidates []*openVolume
	// These describe the first candidates; see PinVolumes.
	pinnedIDs          []uint64
	pinnedMemberCounts []byte
	// These are the fields of pb.OpenVolumes.
	isFull, isCodedOpening, forbidsCopies bool
}

// lacksSpace reports whether the controller has no volume for a chunk, and will open none, because disks are full.
func (s *openVolumeSet) lacksSpace(isSmall bool) bool {
	return s.isFull || !isSmall && s.forbidsCopies && len(s.coded) == 0 && !s.isCodedOpening
}

// AreDisksFull reports whether the controller's last answer had no volume because the disks are full.
func (c *Client) AreDisksFull() bool { return c.openVolumes.Load().isFull }

// PinVolumes names a few volumes, to which the client keeps its small chunks for delegation.Lifetime, unless they fail or the
// controller offers others. The results are read-only.
func (c *Client) PinVolumes() (volumeIDs []uint64, memberCounts []byte) {
	c.pinnedUntil.Store(int64(time.Since(c.latencies.origin) + delegation.Lifetime))
	volumes := c.openVolumes.Load()
	return volumes.pinnedIDs, volumes.pinnedMemberCounts
}

// listCandidates returns the volumes among which a small chunk chooses by latency.
func (c *Client) listCandidates(now time.Time) []*openVolume {
	volumes := c.openVolumes.Load()
	if len(volumes.pinnedIDs) > 0 && now.Sub(c.latencies.origin) < time.Duration(c.pinnedUntil.Load()) {
		return volumes.candidates[:len(volumes.pinnedIDs)]
	}
	return volumes.candidates
}

func (c *Client) requestRefresh() { wakeup.NotifyWaiter(c.refreshRequests) }

// runRefresher keeps the open volumes current. They stay in use while the controller is unavailable.
func (c *Client) runRefresher() {
	for lastWrittenBytes := int64(0); c.ctx.Err() == nil; {
		err := c.refreshOpenVolumes()
		if err != nil {
			c.options.Logger.Debug("requesting open volumes failed", "error", err)
		}
		time.Sleep(minRefreshInterval)
		for waited, isDue := time.Duration(0), false; !isDue; {
			select {
			case <-c.ctx.Done():
				return
			case <-c.refreshRequests:
				isDue = true
			case <-time.After(activeRefreshInterval):
				waited += activeRefreshInterval
				isDue = waited >= idleRefreshInterval || c.writtenBytes.Load() != lastWrittenBytes || len(c.openVolumes.Load().replicated) == 0
			}
		}
		lastWrittenBytes = c.writtenBytes.Load()
	}
}

func (c *Client) refreshOpenVolumes() error {
	previous, stallCount := c.openVolumes.Load(), c.health.stallCount.Load()
	request := &pb.GetOpenVolumes{NodeName: c.options.NodeName, LocalAddress: c.options.LocalAddress, IsArchive: c.options.IsArchive}
	request.AvoidedAddresses, request.SlowAddresses = c.health.listStalledAddresses(c.listOpenDisks())
	known := map[uint64]*openVolume{}
	for _, volume := range slices.Concat(previous.candidates, previous.coded) {
		if known[volume.Id] = volume; volume.isClosed.Load() {
			request.ClosedVolumeIds = append(request.ClosedVolumeIds, volume.Id)
		}
		if volume.hasNewCopies.Swap(false) {
			request.CopiedVolumeIds = append(request.CopiedVolumeIds, volume.Id)
		}
		if diskID := volume.fullDiskID.Load(); diskID != 0 {
			request.FullDiskIds = append(request.FullDiskIds, diskID)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, refreshTimeout)
	defer cancel()
	go c.cancelOnStall(ctx, cancel, stallCount)
	response, err := c.options.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Volume{
		Volume: &pb.VolumeControlRequest{Operation: &pb.VolumeControlRequest_GetOpenVolumes{GetOpenVolumes: request}},
	}})
	if err != nil {
		for _, id := range request.CopiedVolumeIds {
			known[id].hasNewCopies.Store(true)
		}
		return err
	}
	offered := response.GetVolume().GetOpenVolumes()
	next := &openVolumeSet{
		replicated: c.adoptVolumes(offered.GetReplicated(), known), coded: c.adoptVolumes(offered.GetCoded(), known), isFull: offered.GetIsFull(),
		isCodedOpening: offered.GetIsCodedOpening(), forbidsCopies: offered.GetForbidsCopies(),
	}
	if len(next.replicated)+len(next.coded) == 0 && !next.isFull {
		// A new controller may have nothing to offer yet.
		next.replicated, next.coded = previous.replicated, previous.coded
	}
	if len(next.coded) == 0 && len(request.AvoidedAddresses) > 0 && !next.isFull {
		// The avoided nodes may answer again before copies are due.
		next.coded = previous.coded
	}
	next.candidates = slices.Concat(next.replicated, c.adoptVolumes(offered.GetAlternatives(), known))
	for _, volume := range next.candidates[:min(len(next.candidates), delegation.MaxVolumeCount)] {
		if volume.countMembers() < minDelegatedCopyCount {
			break
		}
		next.pinnedIDs = append(next.pinnedIDs, volume.Id)
		next.pinnedMemberCounts = append(next.pinnedMemberCounts, byte(volume.countMembers()))
	}
	if len(request.AvoidedAddresses) > 0 {
		// The controller may not have noticed the other nodes of that failure.
		c.health.startProbes(listDisks(slices.DeleteFunc(slices.Clone(next.candidates), func(volume *openVolume) bool { return known[volume.Id] != nil })))
	}
	c.openVolumes.Store(next)
	if !slices.Equal(next.replicated, previous.replicated) || !slices.Equal(next.coded, previous.coded) || next.isFull != previous.isFull {
		c.health.broadcastChange()
	}
	return nil
}

// cancelOnStall restarts a slow refresh after a further stall, because the controller may be waiting
// for a volume to open on that node.
func (c *Client) cancelOnStall(ctx context.Context, cancel context.CancelFunc, stallCount int64) {
	for clock.WaitForDuration(ctx, retryInterval) == nil {
		if c.health.stallCount.Load() != stallCount {
			c.requestRefresh()
			cancel()
		}
	}
}

func (c *Client) listOpenDisks() []*diskHealth {
	volumes := c.openVolumes.Load()
	return listDisks(slices.Concat(volumes.replicated, volumes.coded))
}

func (c *Client) listCandidateDisks() []*diskHealth {
	return listDisks(c.openVolumes.Load().candidates)
}

func listDisks(volumes []*openVolume) (disks []*diskHealth) {
	for _, volume := range volumes {
		disks = append(disks, volume.disks...)
	}
	return slices.DeleteFunc(disks, func(disk *diskHealth) bool { return disk == nil })
}

// adoptVolumes keeps the state of the volumes that are known already.
func (c *Client) adoptVolumes(offered []*pb.Volume, known map[uint64]*openVolume) (volumes []*openVolume) {
	for _, volume := range offered {
		if object.IsArchiveVolume(volume.Id) != c.options.IsArchive {
			continue
		}
		if existing := known[volume.Id]; existing != nil && existing.EqualVT(volume) {
			volumes = append(volumes, existing)
			continue
		}
		record, err := c.newRecord(volume)
		if err != nil || !record.hasRedundancy() {
			c.options.Logger.Error("ignoring an open volume without redundancy", "volume", volume.Id, "error", err)
			continue
		}
		c.records.putValue(volume.Id, record)
		isLocal := record.hasMember(func(disk *diskHealth) bool { return disk.address == c.options.LocalAddress })
		volumes = append(volumes, &openVolume{volumeRecord: record, isLocal: isLocal})
	}
	return volumes
}

// hasRedundancy reports whether a chunk written now would survive the loss of a member.
func (r *volumeRecord) hasRedundancy() bool { return r.countMembers() > int(r.Code.DataCount) }

func (r *volumeRecord) countMembers() (memberCount int) {
	for _, disk := range r.disks {
		if disk != nil {
			memberCount++
		}
	}
	return memberCount
}

// getTransferCost prefers a volume with a local member.
func (v *openVolume) getTransferCost() int64 {
	if v.isLocal {
		return 0
	}
	return 1
}

// chooseVolume returns the best usable volume that is not excluded, or nil. It prefers, in order:
// no stalled node, no slow disk, no suspect node, no recovering node, a short queue, a local member, and round-robin order.
func chooseVolume(volumes []*openVolume, rotation int64, isExcluded func(*openVolume) bool) *openVolume {
	var storage [16]*openVolume
	best, bestRank := storage[:0], [3]int64{}
	for _, volume := range volumes {
		if volume.isClosed.Load() || volume.hasMember(func(disk *diskHealth) bool { return disk.isStalled.Load() }) || isExcluded(volume) {
			continue
		}
		rank := [3]int64{0, volume.pendingBytes.Load() / rotationSize, volume.getTransferCost()}
		switch {
		case volume.hasMember((*diskHealth).isNodeStalled):
			rank[0] = 4
		case volume.hasMember((*diskHealth).isSlow):
			rank[0] = 3
		case volume.hasMember((*diskHealth).isNodeSuspect):
			rank[0] = 2
		case volume.hasMember((*diskHealth).isNodeRecovering):
			rank[0] = 1
		}
		if order := slices.Compare(rank[:], bestRank[:]); order < 0 || len(best) == 0 {
			best, bestRank = append(best[:0], volume), rank
		} else if order == 0 {
			best = append(best, volume)
		}
	}
	if len(best) == 0 {
		return nil
	}
	return best[rotation%int64(len(best))]
}
