package metadata

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// commandTimeField is the number of pb.Command.Time.
	commandTimeField = 1
	// maxSampleLead allows for monotonic clocks that differ in rate.
	maxSampleLead = time.Second
)

// checkSample refuses a time sample that the current controller cannot have committed yet. It is that of a tier that a recovery has
// replaced, and whose uptime has run on. A range adopts any higher uptime, and would keep it until the cluster has caught up.
func (s *service) checkSample(key keys.RangeKey, body []byte) error {
	if s.GetRecoveredTime == nil || key.GetSpace() != keys.SpaceObject {
		return nil
	}
	now := s.GetRecoveredTime()
	if now == nil {
		return nil
	}
	for len(body) > 0 {
		number, _, size := protowire.ConsumeField(body)
		if size < 0 {
			return nil // Apply rejects the command.
		}
		command := &pb.Command{}
		if latestUptimeUs := now.UptimeUs + now.ElapsedUs; number == commandTimeField && command.UnmarshalVT(body[:size]) == nil &&
			command.Time.GetUptimeUs() > latestUptimeUs+maxSampleLead.Microseconds() {
			return object.NewError(object.ServiceUnavailable, "the command has a sample of uptime %d µs, and the recovered cluster is at %d µs",
				command.Time.UptimeUs, latestUptimeUs)
		}
		body = body[size:]
	}
	return nil
}
