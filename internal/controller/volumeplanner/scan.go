package volumeplanner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volumestate"
)

const (
	// maxScanSize is the number of volumes in one scan. Each takes about 1 KB, but a further scan would read all parts again.
	maxScanSize = 1 << 22
	// A scan begins once no volume has been queued for scanSettleTime, or the first one has waited for maxScanWait.
	scanSettleTime = 500 * time.Millisecond
	maxScanWait    = 5 * time.Second
	// scanWaitPerVolume extends that wait in a large cluster, where a scan takes as long for few volumes as for many.
	scanWaitPerVolume = 100 * time.Microsecond
	// minComparisonWait is the least time for which a scan waits for the next of the volumes with volumeRisk.awaitsComparison.
	minComparisonWait = 30 * time.Second
	// comparisonWaitFactor bounds the sum of those waits, which volumes that are queued for other reasons extend too.
	comparisonWaitFactor = 10
	// The delay before a volume is scanned again doubles up to maxRetryDelay, or to scanIdleFactor times a scan's duration.
	minRescanDelay = time.Second
	scanIdleFactor = 4
	// slowScanTime is the duration from which a scan counts as a cause that blocks a removal.
	slowScanTime = 30 * time.Second
)

// Scanner is *referencescan.Scanner.
type Scanner interface {
	ScanVolumes(ctx context.Context, requests []referencescan.Request) (*referencescan.Report, error)
	GetProgress() string
}

// verifier runs the reference scans, one at a time, for all volumes that wait.
type verifier struct {
	scanner Scanner
	// scanQueues is indexed by volumestate.ScanNeed.
	scanQueues                  [volumestate.ScanRequired + 1][]*volume
	firstQueuedAt, lastQueuedAt time.Duration
	// isVerifying is set from scanStartedAt until the end of that scan.
	isVerifying   bool
	scanStartedAt time.Duration
	// retirementScanAt is the earliest start of a scan that only retires volumes.
	retirementScanAt time.Duration
	// holdCause is why the last scan has allowed no release, or "".
	holdCause string
	// lastQuarantinedVolumeID is that of the last scan.
	lastQuarantinedVolumeID uint64
}

// scanOutcomes has what the reference scans have found, beyond the evidence of each volume.
type scanOutcomes struct {
	// failedScans has the volumes that still needed a scan after their last one.
	failedScans map[*volume]*failedScan
	// losses has those of them with lost chunks. All volumes can be in failedScans, so a status visits only these.
	losses map[*volume]*failedScan
	// acceptedLosses has the chunks that AcceptLoss has reported and that are still lost.
	acceptedLosses map[*volume]map[lossKey]referencescan.Loss
}

type failedScan struct {
	delay, retryAt time.Duration
	// loss has the referenced chunks that the members of the current record could not supply.
	loss referencescan.Loss
	// scannedBoots has the boot ID of each disk that was online for the scan, if that has found lost chunks.
	scannedBoots map[*disk]uint64
	// verifiedDigests has, by slot, the digest of each damaged member that had every referenced chunk.
	verifiedDigests map[int]*uint64
}

// mayHaveLostMore reports whether a member that the scan has read has since stopped, failed or restarted.
func (f *failedScan) mayHaveLostMore() bool {
	for d, bootID := range f.scannedBoots {
		if d.condition != conditionOnline || d.bootID != bootID {
			return true
		}
	}
	return false
}

// scannedVolume is the state of a volume when its scan began.
type scannedVolume struct {
	*volume
	generation uint64
	disks      []*disk
	online     slotset.Set
	// bootIDs is indexed by slot, and is set for the online ones.
	bootIDs []uint64
	// isAbandoned means that every disk is silent, and that an operator has declared that none will return.
	isAbandoned bool
}

// awaitsComparison reports whether v is about to be compared, and has no complete member that would spare it a scan afterward.
func (v *volume) awaitsComparison(assessment volumestate.Assessment) bool {
	uninspectable := v.selectSlots(func(d *disk) bool { return d != nil && d.inspection == inspectionPending && d.hasInspectionFailed })
	return assessment.Usable == 0 && assessment.Uncompared&^uninspectable != 0 && assessment.Scan != volumestate.ScanRequired &&
		v.failureCount == 0 && !object.IsArchiveVolume(v.id)
}

// setFailedScan removes the entry of v if failed is nil.
func (s *state) setFailedScan(v *volume, failed *failedScan) {
	delete(s.failedScans, v)
	delete(s.losses, v)
	if failed != nil {
		s.failedScans[v] = failed
	}
	if failed != nil && failed.loss.Count > 0 {
		s.losses[v] = failed
	}
}

// queueScan queues v for the scan that it needs. It returns the time at which that is due, if it is not yet.
func (s *scheduler) queueScan(v *volume, need volumestate.ScanNeed) (dueAt time.Duration) {
	if failed := s.failedScans[v]; failed != nil && need != volumestate.ScanNotNeeded && failed.retryAt > s.now {
		return failed.retryAt
	}
	if v.isScanning || need <= v.queuedScan {
		return 0
	}
	if len(s.scanQueues[volumestate.ScanRequired]) == 0 {
		s.firstQueuedAt = s.now
	}
	v.queuedScan, s.lastQueuedAt = need, s.now
	s.scanQueues[need] = append(s.scanQueues[need], v)
	return 0
}

// retryProof ends the backoff of the comparisons and scans of v, whose members may have become complete.
func (s *scheduler) retryProof(v *volume) {
	v.getEvidence().RepeatComparisons()
	s.endProofBackoff(v)
}

func (s *scheduler) endProofBackoff(v *volume) {
	if failed := s.failedScans[v]; failed != nil {
		failed.delay, failed.retryAt = 0, 0
	}
	if skipped, exists := s.skippedChunks[v]; exists {
		skipped.retryAt = min(skipped.retryAt, s.now+minRetryDelay)
		s.skippedChunks[v] = skipped
	}
}

// needsTracking reports whether untracked volumes are to be scanned. Before cluster version 5 no record can keep the
// result, so each term would repeat the scan. It then runs only for a release that depends on it.
func (s *state) needsTracking() bool {
	return s.version >= clusterversion.Version5 || slices.ContainsFunc(s.nodeList, func(n *node) bool {
		return n.state == pb.NodeState_NODE_STATE_DECOMMISSIONING && n.mayHaveUnknownDisks() ||
			slices.ContainsFunc(n.disks, func(d *disk) bool {
				isLeaving := d.isDraining || n.state == pb.NodeState_NODE_STATE_DECOMMISSIONING
				return isLeaving && d.getAccess() == volumestate.DiskUnread
			})
	})
}

// startReferenceScan scans the queued volumes, if that is due.
func (s *scheduler) startReferenceScan() {
	maxWait := max(maxScanWait, time.Duration(s.volumes.volumeCount)*scanWaitPerVolume)
	isFull := len(s.scanQueues[volumestate.ScanRequired]) >= maxScanSize
	if s.isVerifying || !isFull && s.now < min(s.lastQueuedAt+scanSettleTime, s.firstQueuedAt+maxWait) {
		return
	}
	// These volumes would need a second scan, which takes longer than their comparisons.
	comparisonWait := max(maxWait, minComparisonWait)
	if !isFull && s.risks.comparisonWaitingCount > 0 && s.now < min(s.lastQueuedAt+comparisonWait, s.firstQueuedAt+comparisonWaitFactor*comparisonWait) {
		return
	}
	takeVolumes := func(need volumestate.ScanNeed, maxCount int) []*volume {
		queue := s.scanQueues[need]
		count := min(len(queue), maxCount)
		s.scanQueues[need] = queue[count:]
		return queue[:count]
	}
	required := takeVolumes(volumestate.ScanRequired, maxScanSize)
	var untracked []*volume
	if len(s.scanQueues[volumestate.ScanForTracking]) > 0 && s.needsTracking() {
		untracked = takeVolumes(volumestate.ScanForTracking, maxScanSize-len(required))
	}
	var empty []*volume
	if count := len(required) + len(untracked); count > 0 || s.now >= s.retirementScanAt {
		empty = takeVolumes(volumestate.ScanForRetirement, maxScanSize-count)
	}
	if len(required)+len(untracked)+len(empty) == 0 {
		return
	}
	s.isVerifying, s.scanStartedAt = true, s.now
	s.startTask(func(ctx context.Context) func() {
		s.runReferenceScan(ctx, slices.Concat(required, untracked, empty))
		return func() {
			s.isVerifying = false
			s.retirementScanAt = s.now + max(retirementAge, retirementIdleFactor*(s.now-s.scanStartedAt))
		}
	})
}

// runReferenceScan takes the mutex for maxDispatchCount volumes at a time.
func (s *scheduler) runReferenceScan(ctx context.Context, queued []*volume) {
	var scanned []scannedVolume
	var requests []referencescan.Request
	for page := range slices.Chunk(queued, maxDispatchCount) {
		s.runLocked(func() {
			for _, v := range page {
				v.queuedScan = volumestate.ScanNotNeeded
				if !v.isScanning && s.getScanNeed(v, v.assessState()) != volumestate.ScanNotNeeded {
					record := makeRecord(v.id, v.generation, int(v.dataCount), len(v.disks), v.disks)
					record.IsSealed, record.ReencodingUptimeUs = true, v.reencodingUptime
					requests = append(requests, referencescan.Request{Volume: record, OfflineSlots: v.getOfflineSlots()})
					scanned = append(scanned, v.beginScan())
				}
			}
		})
	}
	if len(scanned) == 0 {
		return
	}
	report, err := s.scanner.ScanVolumes(ctx, requests)
	var duration time.Duration
	s.runLocked(func() { duration = s.now - s.scanStartedAt })
	if ctx.Err() != nil {
		return
	}
	lostChunks := map[uint64][]referencescan.LostChunk{}
	var records []*pb.Volume
	var withdrawals map[*disk]bool
	if err != nil {
		s.logger.Warn("reference scan failed", "volume_count", len(scanned), "error", err)
	} else {
		records = s.storeRefutations(ctx, scanned, report.Results)
		withdrawals = s.withdrawRefutedComparisons(ctx, scanned, report.Results, records)
		defer s.runLocked(func() {
			for d := range withdrawals {
				d.repairCount--
			}
		})
		for _, chunk := range report.LostChunks {
			lostChunks[chunk.VolumeID] = append(lostChunks[chunk.VolumeID], chunk)
		}
	}
	for start := 0; start < len(scanned); start += maxDispatchCount {
		s.runLocked(func() {
			for index := start; index < min(start+maxDispatchCount, len(scanned)); index++ {
				v, outcome := scanned[index], &failedScan{}
				if err == nil && !report.Results[index].IsDeferred {
					s.holdCause, s.lastQuarantinedVolumeID = describeHold(report), report.LastQuarantinedVolumeID
					outcome = s.applyScanResult(v, &report.Results[index], lostChunks[v.id], records[index], withdrawals)
				}
				s.finishReferenceScan(v, outcome, duration)
			}
		})
	}
}

func describeHold(report *referencescan.Report) string {
	switch {
	case report.AreDeletionsHeld:
		return "a recovered range holds its deletions, so no disk is released before `rangestore range resume-deletions`"
	case report.IsArchiveLagging:
		return "the metadata archive lags, so a recovery could restore references to a released disk"
	default:
		return ""
	}
}

func (v *volume) beginScan() scannedVolume {
	v.isScanning = true
	v.getEvidence().BeginScan(len(v.disks))
	mayReturn := func(d *disk) bool { return d != nil && (d.condition == conditionOnline || !d.node.isEvacuating()) }
	scanned := scannedVolume{
		volume: v, generation: v.generation, disks: slices.Clone(v.disks), online: v.getSlotsIn(conditionOnline), bootIDs: make([]uint64, len(v.disks)),
		isAbandoned: !slices.ContainsFunc(v.disks, mayReturn),
	}
	for slot := range scanned.online.ListSlots() {
		scanned.bootIDs[slot] = v.disks[slot].bootID
	}
	return scanned
}

// applyScanResult returns the facts that the planner keeps if the volume needs another scan. record is the one
// that storeRefutations has written, or nil. withdrawals is the result of withdrawRefutedComparisons.
func (s *scheduler) applyScanResult(v scannedVolume, result *referencescan.Result, lost []referencescan.LostChunk, record *pb.Volume,
	withdrawals map[*disk]bool,
) *failedScan {
	outcome := &failedScan{}
	verdict := volumestate.ScanResult{
		Complete:       result.CompleteSlots & v.online,
		Incomplete:     result.IncompleteSlots & v.online,
		IsUnreferenced: result.ReferencedCount == 0 && (result.IsSealed || v.isAbandoned),
		IsProvisional:  s.holdCause != "",
		IsQuarantined:  v.id <= s.lastQuarantinedVolumeID,
		IsRecovered:    s.recovery.GetEpoch() != 0,
		FullHistory:    result.FullHistorySlots,
	}
	existing := slices.DeleteFunc(slices.Concat(v.volume.disks, v.formers), func(d *disk) bool { return d == nil || !d.mayStillExist() })
	if verdict.IsUnreferenced { // Its members are incomplete only if their files are missing.
		for slot := range verdict.Incomplete.ListSlots() {
			existing = slices.DeleteFunc(existing, func(d *disk) bool { return d == v.disks[slot] && d.condition == conditionOnline })
		}
	}
	verdict.HasTooFewDisks = len(existing) < int(v.dataCount)
	if len(v.formers) > 0 && slices.Equal(v.disks, v.volume.disks) {
		verdict.Lagging = findLaggingSlots(result.Infos)
	}
	for slot, info := range result.Infos {
		if info.GetIsDamaged() {
			verdict.Damaged |= 1 << slot
		}
	}
	// A proof could end the reason for the scan, and then no later term would find the refutation again.
	isStored := true
	for slot := range (v.getUnstoredRefutations(result) &^ slotset.Set(record.GetRefutedSlots())).ListSlots() {
		isStored = isStored && s.version < clusterversion.Version5 && withdrawals[v.disks[slot]]
	}
	if !isStored {
		verdict.Complete, verdict.IsUnreferenced = 0, false
	}
	before := v.getEvidence().GetUnprovenSlots()
	v.changeMembers(func() { v.getEvidence().RecordScan(verdict, int(v.dataCount)) })
	for slot := range (v.getEvidence().GetUnprovenSlots() &^ before).ListSlots() {
		if d := v.volume.disks[slot]; d != nil {
			d.withdrawComparison()
		}
	}
	if record != nil {
		s.allocator.applyRecord(record)
	}
	if verdict.IsProvisional || !isStored || !slices.Equal(v.disks, v.volume.disks) {
		return outcome
	}
	v.hasNoOrphans = v.wasSwept && !v.isSwept && v.generation == v.volume.generation && result.ExactSlots.GetCount() == len(v.disks)
	s.recordEmptiness(v, result)
	outcome.loss = referencescan.Loss{Count: result.LostCount, Digest: result.LostDigest, NamedChunks: lost}
	s.limitAcceptedLosses(v.volume, outcome.loss)
	if result.LostCount > 0 {
		outcome.scannedBoots = map[*disk]uint64{}
		for slot := range v.online.ListSlots() {
			outcome.scannedBoots[v.disks[slot]] = v.bootIDs[slot]
		}
	}
	outcome.verifiedDigests = map[int]*uint64{}
	for slot := range (verdict.Complete & verdict.Damaged).ListSlots() {
		outcome.verifiedDigests[slot] = &result.Infos[slot].InventoryDigest
	}
	return outcome
}

// findLaggingSlots returns the slots whose inventory differs from the largest one in infos, or none if a member has not answered.
// A damaged member is omitted, because its damage already causes a comparison.
func findLaggingSlots(infos []*pb.MemberInfo) (slots slotset.Set) {
	if len(infos) == 0 || slices.Contains(infos, nil) {
		return 0
	}
	largest := slices.MaxFunc(infos, func(a, b *pb.MemberInfo) int { return cmp.Compare(a.ShardCount, b.ShardCount) })
	for slot, info := range infos {
		if !info.IsDamaged && (info.ShardCount != largest.ShardCount || info.InventoryDigest != largest.InventoryDigest) {
			slots |= 1 << slot
		}
	}
	return slots
}

func (s *scheduler) finishReferenceScan(scanned scannedVolume, outcome *failedScan, duration time.Duration) {
	v := scanned.volume
	v.isScanning = false
	assessment := v.assessState()
	s.clearSkippedChunks(v, assessment.Usable)
	if previous := s.failedScans[v]; previous != nil {
		outcome.delay = previous.delay
	}
	if s.getScanNeed(v, assessment) == volumestate.ScanNotNeeded && assessment.Uncompared == 0 {
		s.setFailedScan(v, nil)
	} else {
		policy := backoff.Policy[time.Duration]{Min: minRescanDelay, Max: max(maxRetryDelay, scanIdleFactor*duration)}
		// A scan that a replacement has outdated has not failed. After any delay the volume could miss the next scan.
		if slices.Equal(scanned.disks, v.disks) {
			outcome.delay = policy.GetNextDelay(outcome.delay)
		}
		outcome.retryAt = s.now + outcome.delay
		s.setFailedScan(v, outcome)
	}
	if skipped, exists := s.skippedChunks[v]; exists && len(outcome.verifiedDigests) > 0 {
		skipped.retryAt = 0
		s.skippedChunks[v] = skipped
	}
	if v.getEvidence().MayRebuildWithoutSource() {
		v.retryAt = 0
	}
	if assessment.MayReleaseFormerMembers || assessment.NeedsFormerMembers {
		for _, d := range v.formers {
			member := d.staleMembers[v.id]
			member.dueAt = min(member.dueAt, s.now)
		}
	}
	s.evaluateVolume(v)
}

// findFirstLoss is findFirstVolume for the volumes that have lost chunks.
func (s *state) findFirstLoss(isSelected func(*volume) bool) *volume {
	return findFirstVolume(s.losses, isSelected)
}

// describeLoss names a lost version of v, which findFirstLoss has returned, and the nodes that may have it.
func (s *state) describeLoss(v *volume) string {
	failed := s.losses[v]
	description := fmt.Sprintf("volume %d lacks %d referenced chunks", v.id, failed.loss.Count)
	if len(failed.loss.NamedChunks) > 0 {
		description += fmt.Sprintf(", such as one of key %q", failed.loss.NamedChunks[0].Key)
	}
	var addresses []string
	for _, d := range slices.Concat(v.disks, v.formers) {
		if d != nil && d.condition != conditionOnline && !slices.Contains(addresses, d.node.address) {
			addresses = append(addresses, d.node.address)
		}
	}
	if len(addresses) == 0 {
		return description + "; rangestore verify names the affected versions"
	}
	return fmt.Sprintf("%s; their last copy may be on an absent disk of %s", description, strings.Join(addresses, ", "))
}

// describeScan returns what delays the release of former members beyond a short scan, or "".
func (s *scheduler) describeScan() string {
	switch {
	case s.holdCause != "":
		return s.holdCause
	case s.isVerifying && s.now-s.scanStartedAt >= slowScanTime:
		return s.scanner.GetProgress()
	default:
		return ""
	}
}
