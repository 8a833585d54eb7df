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
	if suspension == pb.Suspension_SUSPENSION_UNCONFIRMED {
		return &pb.HealthCheck{Code: "ranges_unconfirmed", Severity: pb.Severity_SEVERITY_CRITICAL,
			Summary: "Ranges that serve nothing until a majority of their replicas has the same checksum",
			Remedy: "Start the dead metadata nodes with their data directories, and wait for the comparison. If one cannot return, " +
				"run `rangestore node accept-replicas NAME` for the node with the intact replicas: each logs its record_bytes, " +
				"and one that lost records usually has fewer. The records that only the other replicas hold are then lost."}
	}
	return &pb.HealthCheck{Code: "ranges_awaiting_witnesses", Severity: pb.Severity_SEVERITY_CRITICAL,
		Summary: "Restarted ranges that wait for the storage nodes to confirm that they have not been rolled back",
		Remedy: "Start or reconnect a majority of the storage nodes with their disks. " +
			"A node whose disks are lost counts once it runs with empty directories at its address."}
}
