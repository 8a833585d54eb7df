package volumestate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	modelDiskCount = 6
	modelSlotCount = 3
	historyCount   = 10000
	stepCount      = 250
)

// omission is a part of the rule that the model leaves out, to show that its checks need that part.
type omission string

const (
	omitNothing         omission = ""
	omitFormerMember    omission = "a replaced disk is not named"
	omitCompleteSource  omission = "a comparison of all members makes them complete"
	omitSkippedChunks   omission = "a repair that skipped a chunk makes its target complete"
	omitCommitFloor     omission = "a scan does not raise the commit floor"
	omitRestartedMember omission = "a scan result counts for a member that has restarted since"
	omitVerification    omission = "complete members suffice to release a former one"
	omitTracking        omission = "volumes of an earlier release count as tracked"
	omitUnreadDisk      omission = "a disk that cannot be read counts as empty"
	omitHeldDeletions   omission = "a scan verifies members while deletions are held"
	omitRefutedSlots    omission = "a failover forgets the refuted slots"
)

// chunkSet has bit i set for chunk i.
type chunkSet uint64

// memberFile is the content of a disk. slot is -1 if it has no member.
type memberFile struct {
	slot   int
	chunks chunkSet
}

type modelDisk struct {
	memberFile
	images   []memberFile
	isOnline bool
	// isOpen means that the member accepts writes. isRecorded means that its node tells a new controller that it is complete.
	isOpen, isRecorded bool
	// isReplaced means that the disk has left its slot since former members were last released.
	isReplaced bool
}

// model is one volume with the true content of its disks, and a controller that follows this package.
type model struct {
	random    *rand.Rand
	omission  omission
	dataCount int
	disks     []*modelDisk
	// A pending chunk was acknowledged by all members, and can still be committed. A forgotten one has lost its part record.
	referenced, pending, forgotten chunkSet
	chunkCount                     int
	areDeletionsHeld               bool

	members, formers    []*modelDisk
	isSealed, isTracked bool
	refutedSlots        slotset.Set
	// exposedSlots have lacked needed chunks ever since a scan showed that. It overrides hasFalseProofs.
	exposedSlots slotset.Set

	evidence Evidence
	// scan is the result of the running scan, or nil.
	scan *ScanResult
	// isEarlierRelease selects the rule of cluster version 4. hasFalseProofs means that its proofs may still be inherited.
	isEarlierRelease, hasFalseProofs bool
}

func newModel(seed uint64, omitted omission) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), omission: omitted, dataCount: 1 + int(seed%2)}
	for index := range modelDiskCount {
		d := &modelDisk{memberFile: memberFile{slot: -1}, isOnline: true}
		if index < modelSlotCount {
			d.slot, d.isOpen, d.isRecorded = index, true, true
			m.members = append(m.members, d)
		}
		m.disks = append(m.disks, d)
	}
	m.isEarlierRelease = seed%4 >= 2
	m.hasFalseProofs, m.isTracked = m.isEarlierRelease, !m.isEarlierRelease
	m.evidence.SetTracked(m.isTracked)
	return m
}

func (m *model) selectSlots(isSelected func(*modelDisk) bool) (slots slotset.Set) {
	for slot, d := range m.members {
		if isSelected(d) {
			slots |= 1 << slot
		}
	}
	return slots
}

func (m *model) getSlotsOn(target *modelDisk) slotset.Set {
	return m.selectSlots(func(d *modelDisk) bool { return d == target })
}

func (m *model) getOnlineSlots() slotset.Set {
	return m.selectSlots(func(d *modelDisk) bool { return d.isOnline })
}

func (m *model) assessVolume() Assessment {
	return AssessVolume(&Volume{SlotCount: modelSlotCount, DataCount: m.dataCount, IsSealed: m.isSealed,
		FormerCount: len(m.formers), Online: m.getOnlineSlots(), Evidence: m.evidence})
}

// getShards returns the chunks whose shard of slot is on d.
func (m *model) getShards(d *modelDisk, slot int) chunkSet {
	if m.dataCount > 1 && d.slot != slot {
		return 0
	}
	return d.chunks
}

// getReadableChunks returns the chunks that disks can supply together.
func (m *model) getReadableChunks(disks []*modelDisk) (readable chunkSet) {
	for _, first := range disks {
		for _, second := range disks {
			if m.dataCount == 1 || first.slot != second.slot {
				readable |= first.chunks & second.chunks
			}
		}
	}
	return readable
}

func (m *model) listOnlineMembers() []*modelDisk {
	return slices.DeleteFunc(slices.Clone(m.members), func(d *modelDisk) bool { return !d.isOnline })
}

func (m *model) chooseChunk(chunks chunkSet) chunkSet {
	return chunks & (1 << m.random.IntN(m.chunkCount+1))
}

func (m *model) writeChunk() {
	if m.selectSlots(func(d *modelDisk) bool { return d.isOpen && d.isOnline }).GetCount() < modelSlotCount {
		return
	}
	for _, d := range m.members {
		d.chunks |= 1 << m.chunkCount
	}
	m.pending |= 1 << m.chunkCount
	m.chunkCount++
}

func (m *model) commitChunk() {
	chunk := m.chooseChunk(m.pending)
	m.referenced, m.pending = m.referenced|chunk, m.pending&^chunk
}

// restartDisk brings d online with content, which may be an old image.
func (m *model) restartDisk(d *modelDisk, content memberFile) {
	d.memberFile, d.isOnline, d.isOpen, d.isRecorded = content, true, false, false
	scanning := m.evidence.scanning
	m.evidence.InvalidateMembers(m.getSlotsOn(d))
	if m.getSlotsOn(d) != 0 {
		m.evidence.RepeatComparisons()
	}
	if m.omission == omitRestartedMember {
		m.evidence.scanning = scanning
	}
}

func (m *model) failOver() {
	m.evidence, m.scan = Evidence{}, nil
	m.evidence.SetTracked(m.isTracked || m.omission == omitTracking)
	m.evidence.InvalidateMembers(getAllSlots(modelSlotCount))
	if m.omission != omitRefutedSlots {
		m.evidence.RecordRefutedMembers(m.refutedSlots)
	}
	m.evidence.RecordCompleteMembers(m.selectSlots(func(d *modelDisk) bool { return d.isRecorded }))
}

// repairSlot makes target the member of slot, with every chunk that the online members can supply.
func (m *model) repairSlot(slot int, target *modelDisk) {
	sources, replaced := m.listOnlineMembers(), m.members[slot]
	hasOtherSlot := m.dataCount > 1 && target.slot != slot && target.chunks != 0
	lacksSources := len(sources) == 0 && m.getShards(target, slot) == 0 && !m.evidence.IsUnreferenced()
	if !target.isOnline || target != replaced && m.getSlotsOn(target) != 0 || hasOtherSlot || lacksSources {
		return
	}
	usable := m.assessVolume().Usable
	m.isSealed, target.slot, target.isOpen = true, slot, false
	var listed chunkSet
	for _, d := range sources {
		d.isOpen, listed = false, listed|d.chunks
		target.chunks |= m.getShards(d, slot)
	}
	target.chunks |= m.getReadableChunks(sources)
	hasSkipped := listed&(m.referenced|m.pending)&^target.chunks != 0 && m.omission != omitSkippedChunks
	trustsPeers := m.omission == omitCompleteSource || m.isEarlierRelease
	isComplete := usable != 0 || trustsPeers && len(sources) == modelSlotCount
	if target == replaced {
		m.evidence.BeginRepair(slot)
	} else {
		m.members[slot], replaced.isReplaced = target, !m.isEarlierRelease
		m.formers = slices.DeleteFunc(m.formers, func(d *modelDisk) bool { return d == target })
		if m.omission != omitFormerMember && !m.isEarlierRelease {
			m.formers = append(m.formers, replaced)
		}
		m.evidence.ReplaceMember(slot)
	}
	if isComplete && !hasSkipped {
		m.evidence.RecordCompleteMembers(1 << slot)
	} else {
		m.evidence.RecordComparedMembers(1 << slot)
	}
}

// inspectDisk names an unrecorded member as a former one, and copies its chunks back if the volume needs them.
func (m *model) inspectDisk(d *modelDisk) {
	if !d.isOnline || d.chunks == 0 || m.getSlotsOn(d) != 0 || m.isEarlierRelease {
		return
	}
	if !slices.Contains(m.formers, d) {
		m.formers = append(m.formers, d)
	}
	if !m.assessVolume().NeedsFormerMembers {
		return
	}
	readable := m.getReadableChunks(append(m.listOnlineMembers(), d))
	for slot := range m.getOnlineSlots().ListSlots() {
		if member := m.members[slot]; member.slot == slot || m.dataCount == 1 {
			member.chunks |= (m.getShards(d, slot) | readable&d.chunks) & (m.referenced | m.pending)
		}
	}
}

func (m *model) beginScan() {
	if m.scan != nil || m.isEarlierRelease || m.assessVolume().Scan == ScanNotNeeded {
		return
	}
	m.evidence.BeginScan(modelSlotCount)
	if m.omission != omitCommitFloor {
		m.pending = 0
	}
	m.scan = &ScanResult{IsUnreferenced: m.referenced == 0}
	m.scan.IsProvisional = m.areDeletionsHeld && m.omission != omitHeldDeletions
	for slot := range m.getOnlineSlots().ListSlots() {
		if m.referenced&^m.getShards(m.members[slot], slot) == 0 {
			m.scan.Complete |= 1 << slot
		} else {
			m.scan.Incomplete |= 1 << slot
		}
	}
}

func (m *model) finishScan() {
	if m.scan != nil {
		m.exposedSlots |= m.scan.Incomplete & m.evidence.scanning
		m.evidence.RecordScan(*m.scan, m.dataCount)
		m.scan, m.refutedSlots = nil, m.evidence.GetRefutedSlots()
	}
}

// recordComparisons has each node remember whether its member is complete. No node learns the result of a scan.
func (m *model) recordComparisons() {
	for slot, d := range m.members {
		d.isRecorded = !m.evidence.GetUnprovenSlots().HasSlot(slot) || d.isRecorded && m.refutedSlots.HasSlot(slot)
	}
}

func (m *model) releaseFormerMembers() error {
	assessment := m.assessVolume()
	isReleasable := assessment.MayReleaseFormerMembers || m.omission == omitVerification && !assessment.IsDegraded
	if !isReleasable || len(m.formers) == 0 {
		return nil
	}
	for _, d := range m.formers {
		for slot, member := range m.members {
			if lacked := d.chunks & (m.referenced | m.pending | m.forgotten) &^ m.getShards(member, slot); lacked != 0 {
				return fmt.Errorf("a former member was released, although slot %d lacks its chunks %b", slot, lacked)
			}
		}
		if d.isReplaced = false; d.isOnline {
			d.memberFile = memberFile{slot: -1}
		}
	}
	m.formers, m.isTracked = nil, true
	return nil
}

// checkDecisions compares every decision of the package with the content of the disks.
func (m *model) checkDecisions() error {
	assessment, needed := m.assessVolume(), m.referenced|m.pending
	for slot, d := range m.members {
		lacked := needed &^ m.getShards(d, slot)
		if lacked == 0 {
			m.exposedSlots &^= 1 << slot
		} else if assessment.Usable.HasSlot(slot) && (!m.hasFalseProofs || m.exposedSlots.HasSlot(slot)) {
			return fmt.Errorf("slot %d counts toward health and stop safety, and lacks chunks %b", slot, lacked)
		}
	}
	readable, incompleteVolumeCount := m.getReadableChunks(m.members), 0
	if assessment.MayLackChunks {
		incompleteVolumeCount = 1
	}
	for index, d := range m.disks {
		state := Disk{Access: DiskUnread, MemberCount: m.getSlotsOn(d).GetCount()}
		if d.isOnline || m.omission == omitUnreadDisk {
			state.Access = DiskInspected
		}
		if d.isOnline && d.chunks != 0 {
			state.StaleCount = 1
		}
		if slices.Contains(m.formers, d) {
			state.FormerCount = 1
		}
		isReleased := CheckRelease(state, incompleteVolumeCount) == BlockerNone
		if lost := d.chunks & needed &^ readable; isReleased && lost != 0 && !m.isEarlierRelease {
			return fmt.Errorf("disk %d may be released, and has chunks %b that the members cannot supply", index, lost)
		}
		lacking := m.selectSlots(func(member *modelDisk) bool { return d.chunks&needed&^member.chunks != 0 })
		if isReleased && d.isReplaced && lacking != 0 {
			return fmt.Errorf("the replaced disk %d may be released, although slots %b lack its chunks", index, lacking)
		}
	}
	return nil
}

func (m *model) runStep() (err error) {
	d, slot := m.disks[m.random.IntN(modelDiskCount)], m.random.IntN(modelSlotCount)
	switch choice := m.random.IntN(40); {
	case choice < 2:
		m.commitChunk()
	case choice < 4:
		d.isOnline = false
	case choice < 7:
		m.restartDisk(d, d.memberFile)
	case choice < 9 && len(d.images) > 0:
		m.restartDisk(d, d.images[m.random.IntN(len(d.images))])
	case choice < 10:
		d.images = append(d.images, d.memberFile)
	case choice < 11:
		m.failOver()
	case choice < 20:
		m.repairSlot(slot, m.members[slot])
	case choice < 24:
		m.repairSlot(slot, d)
	case choice < 26:
		m.inspectDisk(d)
	case choice < 31:
		m.beginScan()
	case choice < 35:
		m.finishScan()
	case choice < 39:
		err = m.releaseFormerMembers()
	case m.random.IntN(4) == 0 && !m.areDeletionsHeld:
		m.referenced &^= m.chooseChunk(m.referenced)
	case m.random.IntN(4) == 0:
		// A recovery loses a part record, and ends the term. An operator later gives the chunk up.
		m.areDeletionsHeld, m.forgotten = !m.areDeletionsHeld, 0
		if m.areDeletionsHeld {
			m.forgotten = m.chooseChunk(m.referenced)
			m.referenced &^= m.forgotten
			m.failOver()
		}
	}
	m.recordComparisons()
	if err != nil {
		return err
	}
	return m.checkDecisions()
}

func (m *model) runHistory() error {
	for range 4 {
		for _, d := range m.members {
			d.images = append(d.images, d.memberFile)
		}
		m.writeChunk()
		m.commitChunk()
		m.commitChunk()
	}
	for step := range stepCount {
		if step == stepCount/4 && m.isEarlierRelease {
			m.isEarlierRelease = false
			m.failOver()
		}
		if err := m.runStep(); err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	return nil
}

// settleVolume ends all faults, and runs only the tasks that the assessment asks for.
func (m *model) settleVolume() error {
	m.areDeletionsHeld, m.forgotten = false, 0
	for _, d := range m.disks {
		m.restartDisk(d, d.memberFile)
	}
	for range 8 {
		for slot := range m.assessVolume().Uncompared.ListSlots() {
			m.repairSlot(slot, m.members[slot])
		}
		for _, d := range m.disks {
			m.inspectDisk(d)
		}
		m.beginScan()
		m.finishScan()
		if err := m.releaseFormerMembers(); err != nil {
			return err
		}
	}
	return nil
}

func TestNoDecisionContradictsTheDisks(t *testing.T) {
	t.Parallel()
	healthyCount := 0
	for seed := range uint64(historyCount) {
		m := newModel(seed, omitNothing)
		require.NoError(t, m.runHistory(), "seed %d", seed)
		isRecoverable := m.dataCount == 1 && m.referenced&^m.getReadableChunks(m.disks) == 0
		require.NoError(t, m.settleVolume(), "seed %d", seed)
		assessment := m.assessVolume()
		if isRecoverable {
			require.False(t, assessment.IsDegraded || assessment.MayLackChunks, "seed %d: %+v", seed, assessment)
			require.Empty(t, m.formers, "seed %d", seed)
		}
		if !assessment.IsDegraded {
			healthyCount++
			require.Zero(t, m.referenced&^m.getReadableChunks(m.members), "seed %d", seed)
		}
	}
	require.Greater(t, healthyCount, historyCount/4, "too few histories end without a loss")
	require.Less(t, healthyCount, historyCount*9/10, "too few histories end with a loss")
}

func TestModelDetectsEachOmission(t *testing.T) {
	t.Parallel()
	for _, omitted := range []omission{
		omitFormerMember, omitCompleteSource, omitSkippedChunks, omitCommitFloor, omitRestartedMember, omitVerification,
		omitTracking, omitUnreadDisk, omitHeldDeletions, omitRefutedSlots,
	} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(historyCount) {
				if err := newModel(seed, omitted).runHistory(); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no history shows the omission")
		})
	}
}
