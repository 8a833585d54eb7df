package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

// SummarizeTraffic condenses a gateway's S3 metrics for its heartbeat. It returns nil on other nodes.
func SummarizeTraffic(s3Metrics prometheus.Gatherer) *pb.TrafficReport {
	families, err := s3Metrics.Gather()
	if err != nil || len(families) == 0 {
		return nil
	}
	report := &pb.TrafficReport{RequestCounts: make([]uint64, len(s3api.GetDurationBounds())+1)}
	for _, family := range families {
		for _, metric := range family.Metric {
			switch family.GetName() {
			case s3api.ReceivedBytesMetric:
				report.ReceivedBytes = uint64(metric.Counter.GetValue())
			case s3api.SentBytesMetric:
				report.SentBytes = uint64(metric.Counter.GetValue())
			case s3api.DurationMetric:
				var counted uint64
				for index, bucket := range metric.Histogram.Bucket {
					report.RequestCounts[index] += bucket.GetCumulativeCount() - counted
					counted = bucket.GetCumulativeCount()
				}
				report.RequestCounts[len(metric.Histogram.Bucket)] += metric.Histogram.GetSampleCount() - counted
			}
		}
	}
	return report
}
