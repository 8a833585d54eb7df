package node

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxUsageReportInterval bounds the traffic that a stopped gateway has not reported.
const maxUsageReportInterval = 2 * time.Second

// reportUsage sends the traffic of accounts to the controller. It repeats a report until that is answered. The report names
// its controller, so a later one ignores it, and nothing is counted twice.
func (n *Node) reportUsage(ctx context.Context, server *s3api.Server) {
	report := &pb.UsageReport{ReporterId: object.NewRandomID()}
	for clock.WaitForDuration(ctx, min(systemstate.GetUsageInterval(n.member.GetSettings())/2, maxUsageReportInterval)) == nil {
		if wall, _ := n.member.GetWall(); len(report.Days) == 0 {
			report.ControllerId, report.Sequence, report.Days = n.member.GetControllerID(), report.Sequence+1, server.TakeAccountTraffic(object.GetDay(wall))
		}
		if len(report.Days) == 0 {
			continue
		}
		if _, err := n.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}}); err == nil {
			report.Days = nil
		}
	}
}
