package object

import "github.com/rangestore/rangestore/internal/pb"

// IsConversionOrdered reports whether conversion, which may be nil, moves the content of a volume with this code.
func IsConversionOrdered(conversion *pb.Conversion, dataCount, parityCount uint32) bool {
	target := conversion.GetCode()
	return target != nil && dataCount > 1 && (dataCount != target.DataCount || parityCount != target.ParityCount) &&
		(parityCount <= target.ParityCount || conversion.AllowsLessParity)
}

// IsArchiveConversionOrdered is IsConversionOrdered for an archive volume. It is false for any other.
func IsArchiveConversionOrdered(conversion *pb.Conversion, volumeID uint64) bool {
	dataCount, parityCount := GetArchiveCode(volumeID)
	return IsArchiveVolume(volumeID) && IsConversionOrdered(conversion, dataCount, parityCount)
}
