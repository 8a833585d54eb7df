package volumeplanner

const (
	// maxEvaluationCount bounds the volumes that are evaluated in one hold of the mutex, apart from the rest of one disk or page.
	maxEvaluationCount = 2048
	// pageVisitCost is the time to visit a page without evaluating a volume, in evaluations.
	pageVisitCost = volumePageSize / 8
)

// passReason selects the volumes that a pass over all of them evaluates.
type passReason uint8

const (
	// passCopyCount follows a change of the number of copies, and passDomains one of the eligible nodes.
	passCopyCount passReason = 1 << iota
	passDomains
	// passRetry ends the backoff of failed repairs, because a disk has become available.
	passRetry
)

// backlog has the volumes whose evaluation is outdated. No decision on the evidence of a volume waits for it, because
// volume.getEvidence applies the changes of the disks first. A decision on state.volumeTotals must add countVolumes.
type backlog struct {
	volumes []*volume
	// disks have isInBacklog, and diskVolumeCount volumes as of their addition.
	disks           []*disk
	diskVolumeCount int
	// A pass visits the remainingPageCount pages after pageIndex, and wraps around at passPageCount.
	passReasons                                  passReason
	pageIndex, remainingPageCount, passPageCount int
}

func (b *backlog) addVolume(v *volume) { b.volumes = append(b.volumes, v) }

func (b *backlog) addDisk(d *disk) {
	if !d.isInBacklog {
		d.isInBacklog, b.disks, b.diskVolumeCount = true, append(b.disks, d), b.diskVolumeCount+len(d.volumes)+d.formerCount
	}
}

func (b *backlog) isEmpty() bool { return len(b.volumes)+len(b.disks)+b.remainingPageCount == 0 }

// countVolumes estimates the volumes whose health may have changed. It is 0 only if there is none.
func (b *backlog) countVolumes() int {
	volumeCount := len(b.volumes) + len(b.disks) + b.diskVolumeCount
	if b.passReasons&^passRetry != 0 {
		volumeCount += b.remainingPageCount * volumePageSize
	}
	return volumeCount
}

// requestPass has every volume visited once more. A running pass continues from its position.
func (s *state) requestPass(reason passReason) {
	if pageCount := len(s.volumes.pages); pageCount > 0 {
		s.backlog.passReasons, s.backlog.remainingPageCount = s.backlog.passReasons|reason, pageCount
		s.backlog.passPageCount = pageCount
	}
}

// evaluateBacklog takes one step, and wakes the loop if more remain.
func (s *scheduler) evaluateBacklog() {
	b := &s.backlog
	for budget := s.evaluationLimit; !b.isEmpty(); {
		switch {
		case budget <= 0:
			s.wakeLoop()
			return
		case len(b.volumes) > 0:
			v := b.volumes[0]
			b.volumes = b.volumes[1:]
			s.evaluateVolume(v)
			budget--
		case len(b.disks) > 0:
			d := b.disks[0]
			b.disks, b.diskVolumeCount = b.disks[1:], max(0, b.diskVolumeCount-len(d.volumes)-d.formerCount)
			if len(b.disks) == 0 {
				b.diskVolumeCount = 0
			}
			s.evaluateDisk(d)
			budget -= 1 + len(d.volumes) + len(d.staleMembers)
		default:
			budget -= pageVisitCost + s.evaluateNextPage()
		}
	}
}

func (s *scheduler) evaluateDisk(d *disk) {
	hasReturned, hasLeft := d.hasReturned, d.hasLeft
	d.isInBacklog, d.hasReturned, d.hasLeft = false, false, false
	for _, v := range d.volumes {
		if hasReturned {
			s.endProofBackoff(v)
		}
		if hasLeft {
			v.retryAt = 0 // The backoff of a blocked move must not delay the repair of this member.
		}
		s.evaluateVolume(v)
	}
	s.evaluateFormerVolumes(d)
}

func (s *scheduler) evaluateNextPage() (evaluatedCount int) {
	b := &s.backlog
	if b.passReasons == passRetry && len(s.blockingCauses) == 0 {
		b.passReasons, b.remainingPageCount = 0, 0
		return 0
	}
	b.pageIndex, b.remainingPageCount = (b.pageIndex+1)%b.passPageCount, b.remainingPageCount-1
	for _, v := range s.volumes.pages[b.pageIndex] {
		switch {
		case v == nil:
			continue
		case b.passReasons&passRetry != 0 && v.failureCount > 0:
			v.failureCount, v.retryAt = 1, 0
		case b.passReasons&passCopyCount != 0 && v.dataCount == 1:
		case b.passReasons&passDomains != 0 && v.dependsOnOneDomain && v.isMisplaced != (!v.isDegraded && s.canSpread(v)):
		default:
			continue
		}
		s.evaluateVolume(v)
		evaluatedCount++
	}
	if b.remainingPageCount == 0 {
		b.passReasons = 0
	}
	return evaluatedCount
}
