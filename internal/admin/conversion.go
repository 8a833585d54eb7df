package admin

import (
	"fmt"

	"github.com/rangestore/rangestore/internal/pb"
)

// ConversionStatus describes the conversion of stored volumes to one code.
type ConversionStatus struct {
	Code                 string `json:"code"`
	RemainingVolumeCount uint64 `json:"remaining_volume_count"`
	// ConvertedBytes counts from the last change of the controller.
	ConvertedBytes int64  `json:"converted_bytes"`
	PauseCause     string `json:"pause_cause,omitempty"`
}

// FormatCode returns a text such as "4+3".
func FormatCode(code *pb.RedundancyCode) string {
	return fmt.Sprintf("%d+%d", code.GetDataCount(), code.GetParityCount())
}

func (s *Status) describeCodes(volumes *pb.VolumeStatus) {
	s.VolumeCountsByCode = map[string]uint64{}
	for _, stored := range volumes.GetStoredCodes() {
		s.VolumeCountsByCode[FormatCode(stored.Code)] = stored.VolumeCount
	}
	// A controller that has not loaded the volumes would report that none remain.
	if progress := volumes.GetConversion(); progress != nil && volumes.IsLoaded {
		s.Conversion = &ConversionStatus{FormatCode(progress.Code), progress.RemainingVolumeCount, progress.ConvertedBytes, progress.PauseCause}
	}
}
