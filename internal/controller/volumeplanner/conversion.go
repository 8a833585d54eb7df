package volumeplanner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// nodesPerConversion leaves each node with about half of a task's reads and writes.
	nodesPerConversion = 2
	// conversionPageCount is the number of pages of the volume table that one tick searches for sources.
	conversionPageCount = 4
	// A target takes the chunks of further sources until its members fill 1/targetCapacityDivisor of a disk, until
	// 1/targetAgeDivisor of the commit floor has passed, or until it has had no source for maxTargetIdleTime.
	targetCapacityDivisor = 256
	targetAgeDivisor      = 4
	maxTargetIdleTime     = 10 * time.Second
	// archiveConversionSweepDelay is the time between two sweeps of any of the archive volumes that are being converted.
	archiveConversionSweepDelay = time.Second
)

type volumeCode struct{ dataCount, parityCount uint8 }

// converter moves the chunks of sealed, coded volumes to the code of pb.Settings.Conversion, with the tasks of the reencoder.
// It stores nothing: a new term scans the remaining volumes again, and the emptied ones until they are retired.
type converter struct {
	// conversions has the sources that are running, await another attempt, or have undecided chunks.
	conversions map[*volume]*reencoding
	// nextPageIndex is where the search of the volume table continues.
	nextPageIndex int
	// idleTargets take further sources, so that a wider code does not multiply the number of members.
	idleTargets            []*conversionTarget
	runningConversionCount int
	convertedBytes         int64
}

type conversionTarget struct {
	*openVolume
	movedBytes int64
	idleSince  time.Duration
}

// getConvertibleCode returns the zero value for copies, archive volumes and tombstones.
func (v *volume) getConvertibleCode() volumeCode {
	if v.dataCount < 2 || object.IsArchiveVolume(v.id) {
		return volumeCode{}
	}
	return volumeCode{v.dataCount, uint8(len(v.disks)) - v.dataCount}
}

// isConversionOrdered reports whether the operator has ordered volumes with code to be converted.
func (s *state) isConversionOrdered(code volumeCode) bool {
	return object.IsConversionOrdered(s.settings.GetConversion(), uint32(code.dataCount), uint32(code.parityCount))
}

// countUnconvertedVolumes takes one of the maps of riskTotals.
func (s *state) countUnconvertedVolumes(codeCounts map[volumeCode]int) (volumeCount int) {
	for code, count := range codeCounts {
		if s.isConversionOrdered(code) {
			volumeCount += count
		}
	}
	return volumeCount
}

// getSweepDelay shortens the delay for an archive volume that the archive's collector is emptying, since its sweep retires it.
func (s *state) getSweepDelay(v *volume, delay time.Duration) time.Duration {
	if object.IsArchiveConversionOrdered(s.settings.GetConversion(), v.id) {
		return min(delay, archiveConversionSweepDelay*time.Duration(s.countUnconvertedVolumes(s.risks.archiveCodeCounts)))
	}
	return delay
}

func (s *state) listStoredCodes() (usages []*pb.CodeUsage) {
	for code, count := range s.risks.codeCounts {
		if count > 0 {
			stored := &pb.RedundancyCode{DataCount: uint32(code.dataCount), ParityCount: uint32(code.parityCount)}
			usages = append(usages, &pb.CodeUsage{Code: stored, VolumeCount: uint64(count)})
		}
	}
	slices.SortFunc(usages, func(left, right *pb.CodeUsage) int {
		return cmp.Or(cmp.Compare(left.Code.DataCount, right.Code.DataCount), cmp.Compare(left.Code.ParityCount, right.Code.ParityCount))
	})
	return usages
}

// describeConversionPause returns why no task of the conversion may start, or "".
func (s *scheduler) describeConversionPause() string {
	code := s.settings.GetConversion().GetCode()
	switch {
	case code == nil || !s.isLoaded:
		return "no conversion is ordered, or the volumes are not loaded yet"
	case !code.EqualVT(s.settings.ErasureCode):
		return fmt.Sprintf("erasure-code is no longer %d+%d", code.DataCount, code.ParityCount)
	case !s.redundancy.matchesCode(code) || !s.allocator.canOpen(poolCoded, s.listReencodingCandidates()):
		return "too few storage nodes are online and have free space for the code"
	case s.getConversionLimit() <= 0:
		return "repairs are running"
	default:
		return ""
	}
}

// getConversionLimit gives each running repair the place of one task. A large cluster nearly always has some.
func (s *scheduler) getConversionLimit() int {
	return s.space.onlineNodeCount/nodesPerConversion - (s.runningRepairCount - s.optionalRepairCount)
}

func (s *scheduler) describeConversion() *pb.ConversionProgress {
	if s.settings.GetConversion() == nil {
		return nil
	}
	remainingCount := s.countUnconvertedVolumes(s.risks.codeCounts) + s.countUnconvertedVolumes(s.risks.archiveCodeCounts)
	progress := &pb.ConversionProgress{Code: s.settings.Conversion.Code, RemainingVolumeCount: uint64(remainingCount), ConvertedBytes: s.convertedBytes}
	if progress.RemainingVolumeCount > 0 {
		progress.PauseCause = s.describeConversionPause()
	}
	return progress
}

func (s *scheduler) planConversions() {
	s.idleTargets = slices.DeleteFunc(s.idleTargets, func(target *conversionTarget) bool {
		isExpired := s.now >= target.idleSince+maxTargetIdleTime
		if isExpired {
			s.allocator.closeVolume(target.id, 0)
		}
		return isExpired
	})
	hasUnconverted := s.countUnconvertedVolumes(s.risks.codeCounts) > 0
	if !hasUnconverted && len(s.conversions) == 0 {
		return
	}
	maxCount := s.getConversionLimit()
	if s.runningConversionCount >= maxCount || s.describeConversionPause() != "" {
		maxCount = 0
	}
	visitedCount := 0
	for v, state := range s.conversions { // The iteration starts at a random volume.
		if visitedCount++; visitedCount > conversionPageCount*volumePageSize {
			break
		}
		switch {
		case state.isRunning:
		case !s.isConversionOrdered(v.getConvertibleCode()):
			delete(s.conversions, v)
			s.setConverted(v, false) // Its undecided chunks may yet be committed.
		case s.runningConversionCount < maxCount && !v.isDegraded && s.now >= state.retryAt:
			s.startConversionScan(v, state)
		}
	}
	for range min(conversionPageCount, len(s.volumes.pages)) {
		if !hasUnconverted || s.runningConversionCount >= maxCount {
			return
		}
		s.startConversionsInPage(maxCount)
	}
}

// startConversionsInPage advances to the next page unless it has reached maxCount tasks.
func (s *scheduler) startConversionsInPage(maxCount int) {
	for _, v := range s.volumes.pages[s.nextPageIndex] {
		if s.runningConversionCount >= maxCount {
			return
		}
		if v != nil && v.isSealed && !v.isDegraded && !v.isConverted && s.conversions[v] == nil && s.isConversionOrdered(v.getConvertibleCode()) {
			state := &reencoding{}
			s.conversions[v] = state
			s.startConversionScan(v, state)
		}
	}
	s.nextPageIndex = (s.nextPageIndex + 1) % len(s.volumes.pages)
}

func (s *scheduler) setConverted(v *volume, isConverted bool) {
	v.isConverted = isConverted
	s.evaluateVolume(v)
}

func (s *scheduler) startConversionScan(v *volume, state *reencoding) {
	state.isRunning = true
	s.runningConversionCount++
	finish := func(hasProgress bool) {
		state.scheduleNextTask(s.now, hasProgress)
		s.runningConversionCount--
	}
	s.startReencodingTask(v, 0, func(result *pb.VolumeTaskResult) {
		if result == nil {
			finish(false)
			return
		}
		s.setMemberSize(v, result.MemberSize) // An empty volume is retired.
		s.setConverted(v, result.CopiedBytes == 0)
		if !v.isConverted && s.isConversionOrdered(v.getConvertibleCode()) && s.describeConversionPause() == "" {
			s.startConversionMove(v, state, finish)
			return
		}
		if !v.isConverted {
			state.resetBackoff()
		}
		if finish(false); v.isConverted && !result.HasUndecidedCopies {
			delete(s.conversions, v)
		}
	})
}

func (s *scheduler) startConversionMove(v *volume, state *reencoding, finish func(hasProgress bool)) {
	moveChunks := func(target *conversionTarget) {
		s.startReencodingTask(v, target.id, func(result *pb.VolumeTaskResult) {
			s.convertedBytes += result.GetReencodedBytes()
			target.movedBytes, target.idleSince = target.movedBytes+result.GetReencodedBytes(), s.now
			if result != nil && result.ReencodedBytes == result.CopiedBytes && s.isTargetReusable(target) {
				s.idleTargets = append(s.idleTargets, target)
			} else {
				s.allocator.closeVolume(target.id, 0)
			}
			finish(result.GetReencodedBytes() > 0)
		})
	}
	if index := slices.IndexFunc(s.idleTargets, s.isTargetReusable); index >= 0 {
		target := s.idleTargets[index]
		s.idleTargets = slices.Delete(s.idleTargets, index, index+1)
		moveChunks(target)
		return
	}
	s.openReencodingTarget(func(opened *openVolume) {
		if opened == nil {
			state.resetBackoff()
			finish(false)
		} else {
			moveChunks(&conversionTarget{openVolume: opened})
		}
	})
}

// isTargetReusable only saves work: the owner ranges refuse a move to a target that the commit floor has passed.
func (s *scheduler) isTargetReusable(target *conversionTarget) bool {
	maxAge := time.Duration(s.settings.CommitFloorUs) * time.Microsecond / targetAgeDivisor
	if s.allocator.openVolumes[target.id] != target.openVolume || target.isClosing || s.now >= target.openedAt+maxAge ||
		!s.redundancy.matchesCode(target.record.Code) {
		return false
	}
	memberSize := target.movedBytes / int64(target.record.Code.DataCount)
	return !slices.ContainsFunc(target.disks, func(d *disk) bool {
		return memberSize >= d.report.GetCapacityBytes()/targetCapacityDivisor || !d.takesReencodings()
	})
}
