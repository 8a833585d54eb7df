package volumeplanner

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// volumeRisk is one volume's term of riskTotals.
type volumeRisk struct {
	isCounted bool
	// awaitsScan means that a reference scan is expected to give the volume more usable members.
	awaitsScan bool
	// awaitsComparison is the result of volume.awaitsComparison.
	awaitsComparison bool
	// spareCount is the number of usable members beyond those that a read needs.
	spareCount uint8
	// code is zero unless the volume counts in riskTotals.codeCounts.
	code volumeCode
	// archiveCode is the same for riskTotals.archiveCodeCounts.
	archiveCode   volumeCode
	degradedBytes int64
}

// riskTotals is updated with each volume, so that a status does not visit all of them.
type riskTotals struct {
	// volumeCounts is indexed by volumeRisk.spareCount.
	volumeCounts [64]int
	// codeCounts has the coded object volumes that no conversion has emptied, and archiveCodeCounts the archive volumes.
	codeCounts, archiveCodeCounts map[volumeCode]int
	degradedBytes                 int64
	scanWaitingCount              int
	comparisonWaitingCount        int
}

func (t *riskTotals) updateVolume(v *volume, assessment volumestate.Assessment, awaitsScan bool) {
	t.addRisk(v.risk, -1)
	v.risk = volumeRisk{
		isCounted: len(v.disks) > 0, awaitsScan: awaitsScan, awaitsComparison: v.awaitsComparison(assessment),
		spareCount: uint8(max(0, assessment.Usable.GetCount()-int(v.dataCount))),
	}
	if !v.isConverted {
		v.risk.code = v.getConvertibleCode()
	}
	if object.IsArchiveVolume(v.id) && len(v.disks) > 0 {
		dataCount, parityCount := object.GetArchiveCode(v.id)
		v.risk.archiveCode = volumeCode{uint8(dataCount), uint8(parityCount)}
	}
	if v.isDegraded && !object.IsArchiveVolume(v.id) {
		v.risk.degradedBytes = v.estimateMemberSize() * int64(v.dataCount)
	}
	t.addRisk(v.risk, 1)
}

func (t *riskTotals) addRisk(risk volumeRisk, sign int) {
	if risk.isCounted {
		t.volumeCounts[risk.spareCount] += sign
		t.degradedBytes += int64(sign) * risk.degradedBytes
		t.scanWaitingCount += sign * convertBool(risk.awaitsScan)
		t.comparisonWaitingCount += sign * convertBool(risk.awaitsComparison)
	}
	if risk.code != (volumeCode{}) {
		t.codeCounts[risk.code] += sign
	}
	if risk.archiveCode != (volumeCode{}) {
		t.archiveCodeCounts[risk.archiveCode] += sign
	}
}

func (t *riskTotals) getRedundancy() *pb.Redundancy {
	for spareCount, volumeCount := range t.volumeCounts {
		if volumeCount > 0 {
			return &pb.Redundancy{ToleratedFailureCount: uint32(spareCount), DegradedBytes: t.degradedBytes}
		}
	}
	return nil
}

// estimateMemberSize adds a share of the unmeasured bytes of a disk for an open volume, which is measured only rarely.
func (v *volume) estimateMemberSize() int64 {
	for _, d := range v.disks {
		if d != nil && !v.isSealed {
			return v.memberSize + d.getUnmeasuredBytesPerMember()
		}
	}
	return v.memberSize
}

func (d *disk) getUnmeasuredBytesPerMember() int64 {
	unmeasuredBytes, memberCount := d.report.GetStoredBytes(), int64(0)
	for _, v := range d.volumes {
		if unmeasuredBytes -= v.memberSize; !v.isSealed || v.memberSize == 0 {
			memberCount++
		}
	}
	return max(0, unmeasuredBytes) / max(1, memberCount)
}
