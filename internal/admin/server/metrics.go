package server

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
)

// clusterCollector exports the node's own gauges and, on the controller's node, the cluster status.
type clusterCollector struct{ options Options }

// Describe sends nothing, because the set of metrics depends on the node's current role.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("rangestore_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addGauge("ready", "1 if the readiness probe passes.", convertBool(c.options.checkReadiness() == nil), nil)
	addGauge("internal_connections", "Outgoing connections to other nodes.", float64(c.options.Transport.GetConnectionCount()), nil)
	if !c.options.IsController() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	status, err := admin.GetStatus(ctx, c.options.Metadata)
	if err != nil {
		c.options.Logger.Warn("collect cluster metrics", "error", err)
		return
	}
	addGauge("cluster_healthy", "1 if every range and volume has full redundancy.", convertBool(status.Healthy), nil)
	addGauge("cluster_ranges", "Metadata ranges.", float64(status.RangeCount), nil)
	addGauge("cluster_volumes", "Volumes.", float64(status.Volumes.Count), nil)
	addGauge("cluster_volumes_degraded", "Volumes without full redundancy.", float64(status.Volumes.DegradedCount), nil)
	addGauge("cluster_repairs_running", "Volume repairs and moves in progress.", float64(status.Volumes.RunningRepairCount), nil)
	addGauge("cluster_quarantined_bytes", "Unreferenced bytes that are not swept.", float64(status.Volumes.QuarantinedBytes), nil)
	addGauge("cluster_repaired_bytes", "Bytes rebuilt under the current controller.", float64(status.Volumes.RepairedBytes), nil)
	addGauge("cluster_used_bytes", "Bytes of the shards on live nodes.", float64(status.Capacity.UsedBytes), nil)
	if forecast := status.Forecast; forecast != nil {
		addGauge("cluster_usable_bytes", "Bytes of large objects that still fit with the current code.", float64(forecast.UsableBytes), nil)
	}
	addGauge("cluster_free_bytes", "Free space of the storage disks of live nodes.", float64(status.Capacity.FreeBytes), nil)
	if usages, err := admin.SampleBucketUsage(ctx, c.options.Metadata); err == nil {
		addBucketGauges(usages, addGauge)
	} else {
		c.options.Logger.Warn("collect bucket metrics", "error", err)
	}
	addGauge("cluster_volumes_reencoding", "Volumes with copies that await re-encoding.", float64(status.Volumes.ReencodingCount), nil)
	addGauge("cluster_reencoded_bytes", "Bytes re-encoded under the current controller.", float64(status.Volumes.ReencodedBytes), nil)
	if archive := status.Archive; archive != nil {
		addGauge("archive_lag_seconds", "Age from which every acknowledged write is in the metadata archive.", archive.Lag, nil)
		addGauge("archive_ranges_incomplete", "Ranges whose archive awaits a snapshot.", float64(archive.IncompleteRangeCount), nil)
	}
	for _, site := range status.Sites {
		labels := prometheus.Labels{"peer": site.Peer}
		addGauge("site_lag_seconds", "Age of the oldest change that a secondary is known to lack.", site.LagSeconds, labels)
		addGauge("site_pending_bytes", "Object bytes that the secondaries know of and lack.", float64(site.PendingBytes), labels)
		addGauge("site_diverged_versions", "Versions that the secondaries keep although their source differs.", float64(site.DivergedCount), labels)
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("rangestore_site_received_bytes_total",
			"Object bytes fetched from the peer under the current controller.", nil, labels), prometheus.CounterValue, float64(site.ReceivedBytes))
	}
	for _, running := range status.Imports {
		labels := prometheus.Labels{"bucket": running.Name}
		addGauge("import_versions", "Versions and delete markers that have been imported.", float64(running.VersionCount), labels)
		addGauge("import_skipped_versions", "Versions that the import could not make equal to the source.", float64(running.SkippedCount), labels)
		addGauge("import_lag_seconds", "Age from which the import may lack writes of its source.", running.LagSeconds, labels)
		if progress := running.Progress; progress != nil && progress.RemainingSeconds != nil {
			addGauge("import_remaining_seconds", "Estimated time until the pass or the reread ends.", *progress.RemainingSeconds, labels)
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("rangestore_import_received_bytes_total",
			"Object bytes fetched from the source under the current controller.", nil, labels), prometheus.CounterValue, float64(running.ReceivedBytes))
	}
	for _, check := range status.Cluster.Checks {
		addGauge("cluster_check_failing", "Items affected by a health check that does not pass.", float64(max(1, check.Count)),
			prometheus.Labels{"code": check.Code, "severity": admin.FormatEnum(check.Severity)})
	}
	for index, node := range status.Nodes {
		labels, reported := prometheus.Labels{"node": node.Name, "role": node.Role}, status.Cluster.Nodes[index]
		addGauge("node_live", "1 if the controller has a recent heartbeat of the node.", convertBool(node.Live), labels)
		addGauge("node_clock_skew_seconds", "The node's clock minus the cluster's wall time.", float64(reported.ClockSkewUs)/1e6, labels)
		for _, cause := range listExclusionCauses(reported) {
			addGauge("node_slow", "1 for each cause for which the node or one of its disks is avoided.", 1,
				prometheus.Labels{"node": node.Name, "role": node.Role, "cause": cause})
		}
		switch reported.Report.Role {
		case pb.NodeRole_NODE_ROLE_METADATA:
			addGauge("node_replicas", "Range replicas on the node.", float64(node.ReplicaCount), labels)
			addGauge("node_leaders", "Ranges that the node leads.", float64(node.LeaderCount), labels)
			addGauge("node_metadata_bytes", "Disk usage of the node's replicas.", float64(node.MetadataBytes), labels)
			addGauge("node_reclaim_backlog", "Garbage records that await reclaiming.", float64(reported.Report.ReclaimBacklog), labels)
			integrity := reported.Report.Integrity
			addGauge("node_replicas_damaged", "Replicas that await repair.", float64(integrity.GetDamagedReplicaCount()), labels)
			addGauge("node_replicas_repaired", "Damaged replicas repaired since the node started.",
				float64(integrity.GetRepairCount()), labels)
			addGauge("node_checksum_mismatches", "Replicas that differed from the majority since the node started.",
				float64(integrity.GetChecksumMismatchCount()), labels)
		case pb.NodeRole_NODE_ROLE_STORAGE:
			addGauge("node_stored_bytes", "Bytes of the shards on the node.", float64(node.StoredBytes), labels)
		}
		if len(reported.Report.Disks) > 0 {
			addGauge("node_disk_fill_ratio", "Used fraction of the node's fullest disk.", node.DiskFill, labels)
		}
	}
}

func listExclusionCauses(node *pb.NodeStatus) (causes []string) {
	for _, exclusion := range node.Exclusions {
		causes = append(causes, admin.FormatEnum(exclusion.Cause))
	}
	return slices.Compact(causes)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
