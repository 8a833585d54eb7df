package witness

import "github.com/rangestore/rangestore/internal/pb"

// RemedyRecover ends the remedy of every check for ranges that do not serve.
const RemedyRecover = "If the disks are lost, run `rangestore recover`, or `rangestore recover --skip-absent-nodes` if nodes cannot " +
	"return. That loses the writes that are neither archived nor on a running node: normally at most those of the last 10 s."

// DescribeBlockReason returns the health check, without findings, that reports stores with reason, or nil.
func DescribeBlockReason(reason pb.BootBlockReason) *pb.HealthCheck {
	switch reason {
	case pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, pb.BootBlockReason_BOOT_BLOCK_REASON_NO_EXEMPTION:
		return DescribeSuspension(pb.Suspension_SUSPENSION_AWAITING_WITNESSES)
	case pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK:
		return DescribeSuspension(pb.Suspension_SUSPENSION_ROLLED_BACK)
	case pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK:
		return &pb.HealthCheck{Code: "disks_stale", Severity: pb.Severity_SEVERITY_WARNING,
			Summary: "Metadata disks that are older copies or have lost writes, and whose replicas wait for the others",
			Remedy: "Start the absent metadata nodes with their data directories, or put back the newest copy of these disks. " +
				"If that is impossible, run `rangestore node confirm-disk --all`, which counts only the other disks. " + RemedyRecover}
	case pb.BootBlockReason_BOOT_BLOCK_REASON_DIVERGED_DISK:
		return &pb.HealthCheck{Code: "disks_diverged", Severity: pb.Severity_SEVERITY_WARNING,
			Summary: "Metadata disks that do not vote, because they have served another history than the storage nodes have witnessed",
			Remedy: "Restart these nodes with their newest disks or, if the cluster serves without them, with empty directories. " +
				RemedyRecover}
	default:
		return nil
	}
}

// DescribeSuspension returns the health check, without findings, that reports suspended ranges.
func DescribeSuspension(suspension pb.Suspension) *pb.HealthCheck {
	if suspension == pb.Suspension_SUSPENSION_ROLLED_BACK {
		return &pb.HealthCheck{Code: "ranges_rolled_back", Severity: pb.Severity_SEVERITY_CRITICAL,
			Summary: "Ranges that lack writes that storage nodes or another replica have witnessed: metadata disks were restored from older copies, or lost writes",
			Remedy: "Start the absent metadata nodes, and put back the newest copy of every restored disk. Keep all storage disks and all copies: " +
				"nothing in these ranges is changed or reclaimed meanwhile. " + RemedyRecover}
	}
	if suspension == pb.Suspension_SUSPENSION_UNCONFIRMED {
		return &pb.HealthCheck{Code: "ranges_unconfirmed", Severity: pb.Severity_SEVERITY_CRITICAL,
			Summary: "Ranges that serve nothing until a majority of their replicas has the same checksum",
			Remedy: "Start the dead metadata nodes with their data directories, and wait for the comparison. If one cannot return, " +
				"run `rangestore node accept-replicas NAME` for the node with the intact replicas: each logs its record_bytes, " +
				"and one that lost records usually has fewer. The records that only the other replicas hold are then lost. " +
				"If no replica is intact, run `rangestore recover`."}
	}
	return &pb.HealthCheck{Code: "ranges_awaiting_witnesses", Severity: pb.Severity_SEVERITY_CRITICAL,
		Summary: "Ranges that wait for the storage nodes to confirm that they were not rolled back, or to record that a replica is absent",
		Remedy: "Start or reconnect a majority of the witnesses, which are up to 31 storage nodes, with their disks and their state-dir. " +
			"If they cannot return, run `rangestore node confirm-disk --all --skip-absent-witnesses`, which states that no metadata disk " +
			"was restored from an image or a copy, and then decommission them. If too few storage nodes run, that command names " +
			"the absent ones, and needs the addresses of those that are destroyed."}
}
