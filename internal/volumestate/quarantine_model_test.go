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
	quarantineDiskCount = 10
	quarantineStepCount = 100
	maxModelSlotCount   = 5

	omitHolderCount  omission = "every slot counts as a holder"
	omitFillOrder    omission = "a vacant slot is filled without a source before any member is replaced"
	omitLowestCount  omission = "a record without an initial member count is assumed to have had no vacant slot"
	omitStoredCount  omission = "the initial member count is the slot count"
	omitFormerCounts omission = "slots that are filled beside a former member count as holders"
	omitAdoption     omission = "an adopted record is assumed to have had 2 members"
	omitOnlineFormer omission = "an online former member does not count although it is not compared yet"
	omitLaggingSlots omission = "an empty member is not compared with one that has returned"
)

type quarantineDisk struct{ isOnline, hasChunk bool }

// quarantineModel is a sealed, replicated volume whose only chunk is quarantined. No disk is an old image.
type quarantineModel struct {
	random   *rand.Rand
	omission omission
	disks    []*quarantineDisk
	// members has nil for a vacant slot.
	members, formers                []*quarantineDisk
	initialMemberCount, holderCount int
	isAdopted                       bool
	evidence                        Evidence
}

func newQuarantineModel(seed uint64, omitted omission) *quarantineModel {
	m := &quarantineModel{random: rand.New(rand.NewPCG(seed, 0)), omission: omitted, members: make([]*quarantineDisk, modelSlotCount)}
	memberCount := MinCopyCount + int(seed%2)
	if m.isAdopted = seed%6 >= 4; m.isAdopted {
		memberCount--
	}
	for index := range quarantineDiskCount {
		m.disks = append(m.disks, &quarantineDisk{isOnline: index >= memberCount || m.random.IntN(2) == 0, hasChunk: index < memberCount})
	}
	copy(m.members, m.disks[:memberCount])
	if seed%6 < 2 { // The other records are adopted, or of cluster version 4.
		if m.initialMemberCount = memberCount; omitted == omitStoredCount {
			m.initialMemberCount = modelSlotCount
		}
	}
	m.loadRecord()
	return m
}

func countDisks(disks []*quarantineDisk, isCounted func(*quarantineDisk) bool) (diskCount int) {
	for _, d := range disks {
		if d != nil && isCounted(d) {
			diskCount++
		}
	}
	return diskCount
}

func (d *quarantineDisk) isSource() bool  { return d.isOnline && d.hasChunk }
func (d *quarantineDisk) isPresent() bool { return d.isOnline }

func (m *quarantineModel) getMembership() Membership {
	return Membership{SlotCount: len(m.members), DataCount: 1, FormerCount: len(m.formers), InitialMemberCount: m.initialMemberCount,
		MemberCount: countDisks(m.members, func(*quarantineDisk) bool { return true }), MayBeAdopted: m.isAdopted && m.omission != omitAdoption}
}

func (m *quarantineModel) loadRecord() {
	record := m.getMembership()
	switch {
	case m.omission == omitHolderCount:
		m.holderCount = record.SlotCount
	case m.omission == omitFormerCounts:
		record.FormerCount = 0
	case m.omission == omitLowestCount && record.InitialMemberCount == 0:
		record.InitialMemberCount = record.SlotCount
	}
	m.holderCount = CountHolders(record, m.holderCount)
}

func (m *quarantineModel) selectSlots(isSelected func(*quarantineDisk) bool) (slots slotset.Set) {
	for slot, d := range m.members {
		if d != nil && isSelected(d) {
			slots |= 1 << slot
		}
	}
	return slots
}

// repairSlot copies the chunk to target only. The member of slot is compared in place if it needs that.
func (m *quarantineModel) repairSlot(slot int, target *quarantineDisk) {
	replaced := m.members[slot]
	if replaced != nil && replaced.isOnline && m.evidence.GetUnprovenSlots().HasSlot(slot) {
		replaced.hasChunk = m.selectSlots((*quarantineDisk).isSource) != 0
		m.evidence.RecordCompleteMembers(1 << slot)
		return
	}
	mayLackSource := replaced != nil || MayFillWithoutSource(m.getMembership()) || m.omission == omitFillOrder
	if !target.isOnline || slices.Contains(m.members, target) ||
		countDisks(m.members, (*quarantineDisk).isPresent) == 0 && !target.hasChunk && !mayLackSource {
		return
	}
	if replaced == nil && slices.Equal(m.formers, []*quarantineDisk{target}) {
		return // See TestKnownIssueFormerMemberInAVacantSlotHidesAnEmptyMember in package volumeplanner.
	}
	target.hasChunk = target.hasChunk || m.selectSlots((*quarantineDisk).isSource) != 0
	m.formers = slices.DeleteFunc(m.formers, func(d *quarantineDisk) bool { return d == target })
	if m.members[slot] = target; replaced != nil {
		m.formers = append(m.formers, replaced)
	}
	m.evidence.ReplaceMember(slot)
	m.evidence.RecordCompleteMembers(1 << slot)
}

func (m *quarantineModel) scanMembers() {
	result := ScanResult{Complete: m.selectSlots((*quarantineDisk).isPresent), IsUnreferenced: true, IsQuarantined: true}
	sources := m.selectSlots((*quarantineDisk).isSource)
	if result.Complete.GetCount() == len(m.members) && len(m.formers) > 0 && sources != 0 && m.omission != omitLaggingSlots {
		result.Lagging = result.Complete &^ sources
	}
	m.evidence.BeginScan(len(m.members))
	m.evidence.RecordScan(result, 1)
}

// releaseFormerMembers erases the unread former members that the assessment releases, and compared after its comparison.
func (m *quarantineModel) releaseFormerMembers(compared *quarantineDisk) (isBlocked bool) {
	volume := &Volume{SlotCount: len(m.members), DataCount: 1, IsSealed: true, HolderCount: m.holderCount, Evidence: m.evidence,
		Online:      m.selectSlots((*quarantineDisk).isPresent),
		FormerCount: len(m.formers), UnreadFormerCount: len(m.formers) - countDisks(m.formers, (*quarantineDisk).isPresent)}
	if m.omission == omitOnlineFormer {
		volume.FormerCount = volume.UnreadFormerCount
	}
	assessment := AssessVolume(volume)
	if !assessment.MayReleaseFormerMembers {
		return false
	}
	m.formers = slices.DeleteFunc(m.formers, func(d *quarantineDisk) bool {
		if d == compared && d.isSource() {
			for _, member := range m.members {
				member.hasChunk = true
			}
		}
		isReleased := d.isOnline && d == compared || !d.isOnline && !assessment.MayLackQuarantinedChunks
		d.hasChunk = d.hasChunk && !isReleased
		return isReleased
	})
	return assessment.MayLackQuarantinedChunks
}

func (m *quarantineModel) runHistory() (blockedCount int, err error) {
	for step := range quarantineStepCount {
		d := m.disks[m.random.IntN(quarantineDiskCount)]
		switch choice := m.random.IntN(20); {
		case choice < 2:
			d.isOnline = false
		case choice < 4:
			if !d.isOnline && slices.Contains(m.members, d) {
				m.evidence.RepeatComparisons()
			}
			d.isOnline = true
		case choice < 13:
			m.repairSlot(m.random.IntN(len(m.members)), d)
		case choice < 14:
			m.holderCount, m.evidence = 0, Evidence{} // A failover.
		case choice < 19:
			if choice < 17 {
				m.scanMembers()
			}
			if m.releaseFormerMembers(d) {
				blockedCount++
			}
		case len(m.members) < maxModelSlotCount && m.random.IntN(4) == 0:
			m.members = append(m.members, nil)
		}
		if m.loadRecord(); countDisks(m.disks, func(d *quarantineDisk) bool { return d.hasChunk }) == 0 {
			return blockedCount, fmt.Errorf("step %d: the last copy of the quarantined chunk was released", step)
		}
	}
	return blockedCount, nil
}

func TestNoReleaseLosesAQuarantinedChunk(t *testing.T) {
	t.Parallel()
	blockedHistoryCount := 0
	for seed := range uint64(historyCount) {
		blockedCount, err := newQuarantineModel(seed, omitNothing).runHistory()
		require.NoError(t, err, "seed %d", seed)
		blockedHistoryCount += min(blockedCount, 1)
	}
	require.Greater(t, blockedHistoryCount, historyCount/100, "too few histories reach the rule")
}

func TestQuarantineModelDetectsEachOmission(t *testing.T) {
	t.Parallel()
	for _, omitted := range []omission{omitHolderCount, omitFillOrder, omitLowestCount, omitStoredCount, omitFormerCounts,
		omitAdoption, omitOnlineFormer, omitLaggingSlots} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(historyCount) {
				if _, err := newQuarantineModel(seed, omitted).runHistory(); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no history shows the omission")
		})
	}
}
