package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

// SummarizeTraffic condenses a gateway's S3 metrics for its heartbeat. It returns nil on other nodes.
func SummarizeTraffic(s3Metrics prometheus.Gatherer, durations *s3api.DurationCounts) *pb.TrafficReport {
	families, err := s3Metrics.Gather()
	if err != nil || len(families) == 0 {
		return nil
	}
	report := &pb.TrafficReport{ErrorCounts: map[string]uint64{}}
	report.RequestCounts, report.TransferCounts = durations.ListCounts()
	for _, family := range families {
		for _, metric := range family.Metric {
			switch family.GetName() {
			case s3api.ReceivedBytesMetric:
				report.ReceivedBytes = uint64(metric.Counter.GetValue())
			case s3api.SentBytesMetric:
				report.SentBytes = uint64(metric.Counter.GetValue())
			case s3api.RequestsMetric:
				for _, label := range metric.Label {
					if label.GetName() == "result" && label.GetValue() != "OK" {
						report.ErrorCounts[label.GetValue()] += uint64(metric.Counter.GetValue())
					}
				}
			}
		}
	}
	return report
}
