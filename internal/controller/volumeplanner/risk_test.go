package volumeplanner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestMeasuredBytesCountForNoOtherVolume(t *testing.T) {
	d := &disk{report: &pb.DiskReport{StoredBytes: 5000}}
	d.volumes = []*volume{{memberSize: 4000, isSealed: true}, {memberSize: 400}, {}}
	var total int64
	for _, v := range d.volumes {
		v.disks = []*disk{d}
		total += v.estimateMemberSize()
	}
	require.Equal(t, d.report.StoredBytes, total)
}
