package volumeplanner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetStatus describes the volumes as of the latest heartbeats. Every volume has full redundancy if
// and only if IsLoaded is true and DegradedCount is 0.
func (p *Planner) GetStatus() *pb.VolumeStatus {
	p.observeCluster()
	status := &pb.VolumeStatus{MemberCounts: map[string]uint64{}}
	p.runLocked(func() {
		p.scheduler.evaluateBacklog()
		status.IsLoaded, status.QuarantinedBytes = p.isLoaded, p.quarantinedBytes
		status.LastVolumeId, status.AreMembersAdopted = p.nextVolumeID-1, p.areComparisonsInvalid() && p.scheduler.areMembersAdopted()
		status.VolumeCount = uint64(p.volumes.volumeCount - p.tombstoneCount)
		status.DegradedCount, status.UnavailableCount = uint64(p.degradedCount+p.misplacedCount+p.narrowCount), uint64(p.unavailableCount)
		status.MisplacedCount, status.ErasureCodeProblem = uint64(p.misplacedCount), p.describeCodeProblem()
		status.ExposedCount, status.WeakCount = uint64(p.exposedCount-p.misplacedCount), uint64(p.weakCount)
		if status.ExposedCount > 0 {
			status.ExposureCauses = p.describeExposedCodes()
		}
		status.RunningRepairCount, status.RepairedBytes = uint64(p.scheduler.runningRepairCount), p.scheduler.repairedBytes
		for _, open := range p.allocator.openVolumes {
			if open.record != nil && !open.kind.isArchive() {
				status.OpenCount++
			}
		}
		for _, n := range p.nodeList {
			status.MemberCounts[n.address] = uint64(n.getMemberCount())
		}
		status.BlockingCause, status.DiskDrains = p.scheduler.getBlockingCause(), p.scheduler.listDrains()
		status.ReencodingCount, status.ReencodedBytes = p.countPendingReencodings(), p.scheduler.reencodedBytes
		outlook := p.allocator.predictWrites(nil)
		status.WriteFailure, status.Redundancy = p.allocator.describeWriteFailure(outlook), p.risks.getRedundancy()
		status.NewChunkCode, status.IsDomainLossTolerated = outlook.code, outlook.isDomainLossTolerated
		status.StoredCodes, status.Conversion = p.listStoredCodes(), p.scheduler.describeConversion()
		if p.risks.scanWaitingCount > 0 {
			status.ScanWaitingCount = uint64(p.risks.scanWaitingCount)
			status.ScanProgress = cmp.Or(p.scheduler.scanner.GetProgress(), p.scheduler.holdCause, "the next reference scan has not begun")
		}
		isCounted := map[*volume]bool{}
		for member, cause := range p.scheduler.keptMembers {
			if v := p.volumes.getVolume(member.volumeID); v != nil {
				status.DegradedCount += uint64(convertBool(!v.isDegraded && !v.isMisplaced && !v.lacksCopies && !isCounted[v]))
				status.BlockingCause, isCounted[v] = cmp.Or(status.BlockingCause, cause), true
			}
		}
		// A volume is healthy only once that is known.
		status.DegradedCount = max(status.DegradedCount, min(status.VolumeCount, uint64(p.backlog.countVolumes())))
		if p.unavailableCount > 0 {
			status.UnavailableCause = p.describeLostVolume()
		}
	})
	return status
}

func (s *scheduler) getBlockingCause() string {
	if first := findFirstVolume(s.blockingCauses, func(*volume) bool { return true }); first != nil {
		return fmt.Sprintf("volume %d (1 of %d blocked): %s", first.id, len(s.blockingCauses), s.blockingCauses[first])
	}
	if cause := s.describeSkippedChunks(); cause != "" {
		return cause
	}
	if lost := s.findFirstLoss(func(*volume) bool { return true }); lost != nil {
		return s.describeLoss(lost)
	}
	for _, n := range s.nodeList {
		if n.condition == conditionOffline && n.getMemberCount() > 0 {
			delay := time.Duration(s.settings.GetRepairDelayUs()) * time.Microsecond
			return fmt.Sprintf("storage node %s is offline; its members are rebuilt after the repair delay of %s", n.address, delay)
		}
	}
	if s.narrowCount > 0 {
		return s.wideningCause
	}
	for _, n := range s.nodeList {
		hasFormerMembers := slices.ContainsFunc(n.disks, func(d *disk) bool { return d.formerCount > 0 })
		if s.degradedCount > 0 && s.runningRepairCount == 0 && !s.isVerifying && n.condition == conditionOverdue && hasFormerMembers {
			return fmt.Sprintf("volumes may lack chunks of their replaced members on %s; "+
				"start that node, or decommission it if it will not return", n.address)
		}
	}
	if s.degradedCount > 0 && s.runningRepairCount == 0 && s.isVerifying {
		return s.scanner.GetProgress()
	}
	return ""
}

// checkCluster runs check on the current state, once all records are loaded.
func (p *Planner) checkCluster(check func() error) (err error) {
	p.observeCluster()
	p.runLocked(func() {
		p.scheduler.evaluateBacklog()
		if !p.isLoaded || p.areComparisonsInvalid() && !p.scheduler.areMembersAdopted() {
			err = object.NewError(object.ServiceUnavailable, "the volume records are not loaded yet")
		} else {
			err = check()
		}
	})
	return err
}

// checkNode runs check on the storage node at address. A node that the planner does not know passes.
func (p *Planner) checkNode(address string, check func(*node) error) error {
	return p.checkCluster(func() error {
		if n := p.nodes[address]; n != nil {
			return check(n)
		}
		return nil
	})
}

// checkEachDisk takes the mutex for one of disks at a time, and stops at the first error.
func (p *Planner) checkEachDisk(disks []*disk, check func(*disk) error) (err error) {
	for index := 0; index < len(disks) && err == nil; index++ {
		p.runLocked(func() { err = check(disks[index]) })
	}
	return err
}

// hasLostAllDisks reports whether the node of each current and former member of v runs without its disk.
func (v *volume) hasLostAllDisks() bool {
	mayExist := func(d *disk) bool { return d != nil && d.mayStillExist() }
	return !slices.ContainsFunc(v.disks, mayExist) && !slices.ContainsFunc(v.formers, mayExist)
}

// describeLostVolume returns the cause for the first volume that has lost all disks and referenced chunks, or "".
func (s *state) describeLostVolume() string {
	first := s.findFirstLoss((*volume).hasLostAllDisks)
	if first == nil {
		return ""
	}
	return fmt.Sprintf("volume %d has lost all of its disks; rangestore verify names the affected versions", first.id)
}

// maxExampleCount bounds the search for the volume that a status names.
const maxExampleCount = 4096

// findFirstVolume returns the key with the lowest ID among the first maxExampleCount that isSelected accepts, or nil.
func findFirstVolume[Value any](volumes map[*volume]Value, isSelected func(*volume) bool) (first *volume) {
	selectedCount := 0
	for v := range volumes {
		if !isSelected(v) {
			continue
		}
		if first == nil || v.id < first.id {
			first = v
		}
		if selectedCount++; selectedCount == maxExampleCount {
			break
		}
	}
	return first
}
