package node

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxUsageReportInterval bounds the traffic that a stopped gateway has not reported.
const maxUsageReportInterval = 2 * time.Second

// reportUsage sends the traffic of accounts and buckets to the controller. It repeats a report until that is answered. The report
// names its controller, so a later one ignores it, and nothing is counted twice. So the traffic stays in the server's table
// while no controller answers.
func (n *Node) reportUsage(ctx context.Context, server *s3api.Server) {
	report, isPending := &pb.UsageReport{ReporterId: object.NewRandomID()}, false
	for clock.WaitForDuration(ctx, min(systemstate.GetUsageInterval(n.member.GetSettings())/2, maxUsageReportInterval)) == nil {
		if !isPending {
			if !server.HasTraffic() || n.member.ConfirmTime(ctx) != nil {
				continue
			}
			report.ControllerId, report.Sequence = n.member.GetControllerID(), report.Sequence+1
			report.Days, report.Histories = server.TakeTraffic()
		}
		if len(report.Days)+len(report.Histories) == 0 || n.member.GetClusterVersion() < clusterversion.Version5 {
			continue
		}
		_, err := n.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
		isPending = err != nil
	}
}
