package server

import (
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

// SummarizeTraffic condenses a gateway's S3 metrics for its heartbeat. It returns nil on other nodes.
func SummarizeTraffic(s3Metrics prometheus.Gatherer) *pb.TrafficReport {
	families, err := s3Metrics.Gather()
	if err != nil || len(families) == 0 {
		return nil
	}
	bucketCount := len(s3api.GetDurationBounds()) + 1
	report := &pb.TrafficReport{RequestCounts: make([]uint64, bucketCount), TransferCounts: make([]uint64, bucketCount),
		ErrorCounts: map[string]uint64{}}
	for _, family := range families {
		for _, metric := range family.Metric {
			switch family.GetName() {
			case s3api.ReceivedBytesMetric:
				report.ReceivedBytes = uint64(metric.Counter.GetValue())
			case s3api.SentBytesMetric:
				report.SentBytes = uint64(metric.Counter.GetValue())
			case s3api.DurationMetric:
				addHistogram(report.RequestCounts, metric.Histogram)
			case s3api.TransferMetric:
				addHistogram(report.TransferCounts, metric.Histogram)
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

// addHistogram adds the samples of each bucket to counts, whose last element has no upper bound.
func addHistogram(counts []uint64, histogram *dto.Histogram) {
	var counted uint64
	for index, bucket := range histogram.Bucket {
		counts[index] += bucket.GetCumulativeCount() - counted
		counted = bucket.GetCumulativeCount()
	}
	counts[len(histogram.Bucket)] += histogram.GetSampleCount() - counted
}
