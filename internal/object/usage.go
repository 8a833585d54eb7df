package object

import "github.com/rangestore/rangestore/internal/pb"

// AddUsage adds term to sum.
func AddUsage(sum, term *pb.Usage) {
	sum.ObjectCount += term.ObjectCount
	sum.VersionCount += term.VersionCount
	sum.VersionBytes += term.VersionBytes
	sum.DeleteMarkerCount += term.DeleteMarkerCount
	sum.UploadCount += term.UploadCount
	sum.UploadBytes += term.UploadBytes
	sum.LastWriteUs = max(sum.LastWriteUs, term.LastWriteUs)
}

// GetUsedBytes returns the size of a bucket's versions and open uploads.
func GetUsedBytes(usage *pb.Usage) int64 { return usage.GetVersionBytes() + usage.GetUploadBytes() }
