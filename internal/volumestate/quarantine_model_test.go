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
	quarantineHistoryCount = 6 * historyCount
	quarantineDiskCount    = 10
	quarantineStepCount    = 100
	maxModelSlotCount      = 5

	omitSource   omission = "a member is rebuilt without a source"
	omitAdoption omission = "the members of an adopted record are assumed to be no old images"
	omitRestores omission = "members that have restarted after a recovery are assumed to be no old images"
)

type quarantineDisk struct{ isOnline, hasChunk, hasFullHistory bool }

// quarantineModel is a sealed, replicated volume whose only chunk is quarantined. After a recovery, a disk may return as an old image.
type quarantineModel struct {
	random   *rand.Rand
	omission omission
	disks    []*quarantineDisk
	// members has nil for a vacant slot.
	members, formers       []*quarantineDisk
	isAdopted, isRecovered bool
	evidence               Evidence
}

func newQuarantineModel(seed uint64, omitted omission) *quarantineModel {
	m := &quarantineModel{random: rand.New(rand.NewPCG(seed, 0)), omission: omitted, members: make([]*quarantineDisk, modelSlotCount)}
	memberCount := MinCopyCount + int(seed%2)
	if m.isAdopted = seed%6 >= 4; m.isAdopted {
		memberCount--
	}
	m.isRecovered = m.isAdopted || seed%12 >= 6
	for index := range quarantineDiskCount {
		m.disks = append(m.disks, &quarantineDisk{isOnline: index >= memberCount || m.random.IntN(2) == 0, hasChunk: index < memberCount})
	}
	copy(m.members, m.disks[:memberCount])
	for _, d := range m.disks[:memberCount] {
		d.hasFullHistory = m.random.IntN(4) == 0
	}
	for _, d := range m.disks[1:memberCount] {
		d.hasChunk = d.hasFullHistory || !m.isRecovered || m.random.IntN(2) == 0
	}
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
	lacksSource := m.selectSlots((*quarantineDisk).isPresent) == 0 && !target.hasChunk
	if !target.isOnline || slices.Contains(m.members, target) || lacksSource && !m.evidence.MayRebuildWithoutSource() && m.omission != omitSource {
		return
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
	result.IsRecovered = m.isRecovered && m.omission != map[bool]omission{true: omitAdoption, false: omitRestores}[m.isAdopted]
	result.FullHistory = m.selectSlots(func(d *quarantineDisk) bool { return d.hasFullHistory })
	sources := m.selectSlots((*quarantineDisk).isSource)
	if result.Complete.GetCount() == len(m.members) && len(m.formers) > 0 && sources != 0 {
		result.Lagging = result.Complete &^ sources
	}
	m.evidence.BeginScan(len(m.members))
	m.evidence.RecordScan(result, 1)
}

// releaseFormerMembers erases the unread former members that the assessment releases, and compared after its comparison.
func (m *quarantineModel) releaseFormerMembers(compared *quarantineDisk) (isBlocked bool) {
	volume := &Volume{SlotCount: len(m.members), DataCount: 1, IsSealed: true, Evidence: m.evidence,
		Online:      m.selectSlots((*quarantineDisk).isPresent),
		FormerCount: len(m.formers), UnreadFormerCount: len(m.formers) - countDisks(m.formers, (*quarantineDisk).isPresent)}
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
		d.hasChunk, d.hasFullHistory = d.hasChunk && !isReleased, d.hasFullHistory && !isReleased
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
			m.evidence = Evidence{} // A failover.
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
		if countDisks(m.disks, func(d *quarantineDisk) bool { return d.hasChunk }) == 0 {
			return blockedCount, fmt.Errorf("step %d: the last copy of the quarantined chunk was released", step)
		}
	}
	return blockedCount, nil
}

func TestNoReleaseLosesAQuarantinedChunk(t *testing.T) {
	t.Parallel()
	blockedHistoryCount := 0
	for seed := range uint64(quarantineHistoryCount) {
		blockedCount, err := newQuarantineModel(seed, omitNothing).runHistory()
		require.NoError(t, err, "seed %d", seed)
		blockedHistoryCount += min(blockedCount, 1)
	}
	require.Greater(t, blockedHistoryCount, quarantineHistoryCount/100, "too few histories reach the rule")
}

func TestQuarantineModelDetectsEachOmission(t *testing.T) {
	t.Parallel()
	for _, omitted := range []omission{omitSource, omitAdoption, omitRestores} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(quarantineHistoryCount) {
				if _, err := newQuarantineModel(seed, omitted).runHistory(); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no history shows the omission")
		})
	}
}
