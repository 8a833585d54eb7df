package object

import "github.com/rangestore/rangestore/internal/pb"

const (
	// FullDiskPercent is the fill at which a disk refuses client writes and gets no new volume members.
	FullDiskPercent = 95
	// ReencodingDiskPercent is the fill up to which a disk takes re-encoded or converted chunks. The rest is for clients, because
	// the former shards are deleted only after the reclaim delay.
	ReencodingDiskPercent = 90
	// FillingDiskPercent is the fill from which a disk is nearly full.
	FillingDiskPercent = 85
	// metadataReserveSize is the least space that a small metadata disk keeps for deletions and compactions.
	metadataReserveSize = 256 << 20
	// The limits of IsMetadataDiskCritical. criticalReserveSize leaves a WAL file more than a start needs.
	criticalDiskPercent = 98
	criticalReserveSize = 208 << 20
)

// IsMetadataDiskFull reports whether a metadata node with this disk refuses new objects, uploads and
// parts. It is false for a disk that is nil or has an unknown capacity.
func IsMetadataDiskFull(disk *pb.DiskReport) bool {
	return isDiskAtLimit(disk, FullDiskPercent, metadataReserveSize)
}

// IsMetadataDiskFilling is IsMetadataDiskFull with a margin.
func IsMetadataDiskFilling(disk *pb.DiskReport) bool {
	return isDiskAtLimit(disk, FillingDiskPercent, 2*metadataReserveSize)
}

// IsMetadataDiskCritical reports whether a full disk has also used the margin for writes that other leaders accept.
func IsMetadataDiskCritical(disk *pb.DiskReport) bool {
	return isDiskAtLimit(disk, criticalDiskPercent, criticalReserveSize)
}

func isDiskAtLimit(disk *pb.DiskReport, fillPercent, reserveSize int64) bool {
	capacity := disk.GetCapacityBytes()
	return capacity > 0 && disk.AvailableBytes <= max(reserveSize, capacity/100*(100-fillPercent))
}
