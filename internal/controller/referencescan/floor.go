package referencescan

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// floorMargin separates the floor from the writes in progress. A range's floor ends higher than requested if a command with
// the next time sample overtakes the one that raises it, and samples are a second apart.
const floorMargin = 1100 * time.Millisecond

var errNoTime = errors.New("the cluster has no time sample or no settings yet")

// waitForWrites chooses the floor once the volumes are sealed, and waits until it refuses no write of a live gateway.
func (s *scan) waitForWrites(ctx context.Context) error {
	s.progress.beginStep("waiting for the writes that began before it", 0)
	return s.progress.retryOperation(ctx, func() error {
		sample, settings := s.Cluster.GetTimeSample(), s.Cluster.GetSettings()
		if sample == nil || settings == nil {
			return errNoTime
		}
		if s.floorUptime == 0 {
			s.floorUptime = sample.UptimeUs + object.MaxWriteIDLead.Microseconds() + 1
			for _, request := range s.requests {
				s.floorUptime = max(s.floorUptime, request.Volume.ReencodingUptimeUs+1)
			}
		}
		return checkWritesEnded(s.floorUptime+floorMargin.Microseconds(), sample, settings, s.Cluster.ListNodes())
	})
}

// checkWritesEnded returns an error while a live gateway may run a write that began before uptime and is within its time limit.
// Safety does not depend on it: the floor refuses the writes of the gateways that it ignores.
func checkWritesEnded(uptime int64, now *pb.TimeSample, settings *pb.Settings, nodes []*pb.NodeStatus) error {
	if now.UptimeUs < uptime {
		return errors.New("the gateways have not reported since the volumes were sealed")
	}
	if now.UptimeUs-settings.CommitFloorUs >= uptime {
		return nil
	}
	for _, node := range nodes {
		report := node.Report
		switch {
		case !node.IsLive || report.Role == pb.NodeRole_NODE_ROLE_METADATA:
		case !node.HasReported:
			return fmt.Errorf("node %s has not reported to this controller", report.Name)
		case report.OldestWriteUptimeUs != 0 && report.OldestWriteUptimeUs < uptime: // With 0, the gateway has not started.
			age := clock.ConvertMicroseconds(now.UptimeUs - report.OldestWriteUptimeUs).Round(time.Second)
			return fmt.Errorf("node %s is receiving a PUT or part that began %s ago", report.Name, age)
		}
	}
	return nil
}

// raiseFloors is the only step that raises a floor. A floor that is too low later may have let a write pass a page.
func (s *scan) raiseFloors(ctx context.Context) error {
	return s.runStep(ctx, "raising the commit floors of the ranges", len(s.spans), s.callCount,
		func(ctx context.Context, index int) error {
			return s.visitRanges(ctx, s.spans[index], func(key keys.RangeKey) (keys.RangeKey, error) {
				return s.raiseFloor(ctx, s.spans[index], key)
			})
		})
}

func (s *scan) raiseFloor(ctx context.Context, covered *span, key keys.RangeKey) (rangeEnd keys.RangeKey, err error) {
	request := &pb.RaiseFloor{Time: clock.MakeCommandTime(s.Cluster.GetTimeSample(), 0), FloorUptimeUs: s.floorUptime}
	if err := s.Ranges.RaiseFloor(ctx, key, request); err != nil {
		return nil, err
	}
	// After a split, this reads the end of the left side, and the right side gets its own command.
	state, err := s.readRangeState(ctx, key)
	if err != nil {
		return nil, err
	}
	if state.FloorUptimeUs < s.floorUptime {
		return nil, fmt.Errorf("the range of key %s has yet to recall a delegated upload from before the scan", key)
	}
	return state.RangeEndKey, s.checkRangeState(covered, state)
}
