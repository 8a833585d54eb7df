package witness

import "github.com/rangestore/rangestore/internal/pb"

// DescribeSuspension returns the health check, without findings, that reports suspended ranges.
func DescribeSuspension(suspension pb.Suspension) *pb.HealthCheck {
	if suspension == pb.Suspension_SUSPENSION_ROLLED_BACK {
		return &pb.HealthCheck{Code: "ranges_rolled_back", Severity: pb.Severity_SEVERITY_CRITICAL,
			Summary: "Ranges that lack writes that storage nodes have witnessed: metadata disks were restored from older copies",
			Remedy: "Stop all metadata nodes, put back the newest copy of every metadata disk, and start them. " +
				"Keep all storage disks and all copies: nothing in these ranges is changed or reclaimed meanwhile."}
	}
	return &pb.HealthCheck{Code: "ranges_awaiting_witnesses", Severity: pb.Severity_SEVERITY_CRITICAL,
		Summary: "Restarted ranges that wait for the storage nodes to confirm that they have not been rolled back",
		Remedy: "Start or reconnect a majority of the storage nodes with their disks. " +
			"A node whose disks are lost counts once it runs with empty directories at its address."}
}
