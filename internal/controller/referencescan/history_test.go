package referencescan

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

var historyCount = flag.Uint64("history-count", 300, "the number of random histories of TestRandomHistories")

// prepareHistory stores data, and then makes members lose chunks of every kind: referenced, deleted and uncommitted.
func (m *model) prepareHistory() {
	for range 20 + m.random.IntN(100) {
		m.runEvent()
	}
	if m.random.IntN(2) == 0 {
		m.damageReplica()
	}
	var addresses []chunkAddress
	clear(m.wasReferenced)
	for _, content := range m.contents {
		for _, part := range content.listParts() {
			addresses = append(addresses, listAddresses(part)...)
		}
	}
	for _, address := range addresses {
		m.wasReferenced[address] = true
	}
	for _, write := range m.writes {
		addresses = append(addresses, listAddresses(write.part)...)
	}
	for _, removed := range m.unarchived {
		addresses = append(addresses, removed.address)
	}
	for range min(m.random.IntN(7), len(addresses)) {
		m.loseChunk(addresses[m.random.IntN(len(addresses))], 1+m.random.IntN(1<<slotCount-1))
	}
	for range m.random.IntN(4) {
		member := m.members[1+m.random.Uint64N(scannedVolumeCount)][m.random.IntN(slotCount)]
		member.isStalling = m.random.IntN(2) == 0
		member.isAbsent = !member.isStalling
	}
	m.eventCount, m.mayRecover = 1+m.random.IntN(3), m.random.IntN(4) == 0
}

// checkCompleteSlots lets everything happen that still can, and then requires the referenced chunks on the complete members.
func (m *model) checkCompleteSlots(report *Report) {
	// A write that begins now reaches one member only, which a sealed volume would not acknowledge.
	late := m.beginWrite(m.chooseKey(), nil)
	for _, address := range listAddresses(late.part) {
		m.loseChunk(address, 1<<slotCount-2)
	}
	for len(m.writes) > 0 {
		m.commitWrite(m.writes[0])
	}
	required := slices.Clone(m.restored)
	for _, removed := range m.unarchived {
		required = append(required, removed.address)
	}
	for _, content := range m.contents {
		for _, part := range content.listParts() {
			required = append(required, listAddresses(part)...)
		}
	}
	for _, address := range required {
		if address.volumeID == openVolumeID {
			continue
		}
		for slot := range report.Results[address.volumeID-1].CompleteSlots.ListSlots() {
			if member := m.members[address.volumeID][slot]; member.isAbsent || slices.Contains(member.lacked, address.chunkID) {
				m.reportViolation("slot %d is complete without chunk %x", slot, address)
			}
		}
	}
}

// checkIncompleteSlots requires a verdict on each member that answers, and a cause for each negative one.
func (m *model) checkIncompleteSlots(report *Report) {
	for index, result := range report.Results {
		volumeID := uint64(index + 1)
		for slot, member := range m.members[volumeID] {
			isComplete, isIncomplete := result.CompleteSlots.HasSlot(slot), result.IncompleteSlots.HasSlot(slot)
			hasCause := member.isAbsent || slices.ContainsFunc(member.lacked, func(id chunkID) bool {
				return m.wasReferenced[chunkAddress{id, volumeID}]
			})
			if isComplete && isIncomplete || (isComplete || isIncomplete) == member.isStalling || isIncomplete && !hasCause {
				m.reportViolation("slot %d of volume %d has the wrong verdict in %+v", slot, volumeID, result)
			}
		}
	}
}

func (m *model) isLost(address chunkAddress) bool {
	holderCount := uint32(0)
	for _, member := range m.members[address.volumeID] {
		if !member.isAbsent && !member.isStalling && !slices.Contains(member.lacked, address.chunkID) {
			holderCount++
		}
	}
	return address.volumeID != openVolumeID && holderCount < m.volumes[address.volumeID].Code.DataCount
}

// checkLostChunks requires exactly one entry, with its owner, for each lost chunk that is still referenced.
func (m *model) checkLostChunks(report *Report) {
	reported, lostCount := map[chunkAddress]LostChunk{}, 0
	for _, chunk := range report.LostChunks {
		address := chunkAddress{chunkID{chunk.WriteID, chunk.Index}, chunk.VolumeID}
		if reported[address] = chunk; !m.isLost(address) {
			m.reportViolation("chunk %x is reported as lost", address)
		}
	}
	for _, result := range report.Results {
		lostCount += int(result.LostCount)
	}
	if lostCount != len(reported) {
		m.reportViolation("%d lost chunks are counted, and %d are named", lostCount, len(reported))
	}
	for _, content := range m.contents {
		for _, part := range content.listParts() {
			for _, address := range listAddresses(part) {
				chunk := reported[address]
				hasVersion := slices.ContainsFunc(chunk.Versions, func(id *pb.VersionID) bool { return id.Sequence == content.sequence })
				mayBeOpen := !slices.Equal(content.id, part.WriteId) && len(chunk.Versions) == 0
				hasOwner := chunk.BucketID == testBucketID && chunk.Key == content.key && chunk.PartNumber == part.Number
				if m.isLost(address) && report.Results[address.volumeID-1].IsSealed && (!hasOwner || !hasVersion && !mayBeOpen) {
					m.reportViolation("lost chunk %x of key %q is reported as %+v", address, content.key, chunk)
				}
			}
		}
	}
}

// runHistory begins with up to interruptionCount scans that the end of a term interrupts.
func runHistory(t *testing.T, seed uint64, omitted omission, interruptionCount int) (violations []string) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, seed, omitted)
		m.prepareHistory()
		for range interruptionCount {
			m.interruptScan(m.listRequests(), 1+m.random.IntN(20))
			if len(m.checkpoints) > 0 { // The next controller may find only an older one.
				m.checkpoints = m.checkpoints[:1+m.random.IntN(len(m.checkpoints))]
			}
			for range m.random.IntN(20) {
				m.runEvent()
			}
		}
		scanner := m.newScanner()
		report, err := scanner.ScanVolumes(t.Context(), m.listRequests())
		if errors.Is(err, ErrRangeChanged) && m.epoch != 0 {
			m.restored = nil
			report, err = scanner.ScanVolumes(t.Context(), m.listRequests())
			require.True(t, err != nil || report.AreDeletionsHeld, "seed %d", seed)
		}
		require.NoError(t, err, "seed %d", seed)
		m.checkIncompleteSlots(report)
		m.checkLostChunks(report)
		m.checkCompleteSlots(report)
		violations = m.violations
	})
	return violations
}

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range *historyCount {
		require.Empty(t, runHistory(t, seed, omitsNothing, 0), "seed %d", seed)
	}
}

func TestRandomHistoriesDetectOmissions(t *testing.T) {
	const maxSeed = 1000
	for _, omitted := range []omission{
		omitsSeal, omitsFloor, omitsLeadBound, omitsGateways, omitsFollower, omitsRightSide, omitsPartLog, omitsDamage,
		omitsConfirmation, omitsArchive, omitsEpoch,
	} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeed) {
				if violations := runHistory(t, seed, omitted, 0); len(violations) > 0 {
					t.Logf("seed %d: %s", seed, violations[0])
					return
				}
			}
			t.Fatalf("no violation in %d histories", maxSeed)
		})
	}
}
