package object

import (
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// DiskStallTime is the age of an unfinished operation from which a storage disk does not count toward redundancy. Its node
// fails the disk only much later.
const DiskStallTime = 10 * time.Second

// IsDiskStalled reports whether an operation on a storage disk has been running for DiskStallTime. disk may be nil.
func IsDiskStalled(disk *pb.DiskReport) bool {
	return disk.GetSyncs().GetRunningUs() >= DiskStallTime.Microseconds()
}
