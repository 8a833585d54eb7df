package controller

import (
	"context"

	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

func (t *controllerTerm) handleHeartbeat(ctx context.Context, heartbeat *pb.Heartbeat) (*pb.HeartbeatResponse, error) {
	receivedAt := t.clock.GetMonotonic()
	switch report := heartbeat.GetNode(); {
	case heartbeat.GetClusterId() == 0:
		return &pb.HeartbeatResponse{ClusterId: t.term.GetClusterID(), RegisteredDisks: t.nodes.ListRegisteredDisks(report.GetAddress())}, nil
	case heartbeat.ClusterId != t.term.GetClusterID():
		return nil, object.NewError(object.InvalidRequest, "node %q belongs to cluster %s, but the controller to cluster %s",
			report.GetName(), term.FormatID(heartbeat.ClusterId), term.FormatID(t.term.GetClusterID()))
	case report.GetName() == "":
		return nil, object.NewError(object.InvalidArgument, "the node at address %q has no name", report.GetAddress())
	}
	needsRepeat := false
	state, err := t.registrar.AdmitHeartbeat(ctx, heartbeat, func() {
		t.directory.MergeReports(heartbeat.ChangedRanges, heartbeat.Node.StoreId)
		needsRepeat = t.timeline.RecordClockReport(heartbeat)
		t.prober.ProbeIfDue(heartbeat.Node)
	})
	if err != nil {
		return nil, err
	}
	if needsRepeat {
		return &pb.HeartbeatResponse{ClusterId: t.term.GetClusterID(), ControllerId: t.term.GetID()}, nil
	}
	if heartbeat.ConfigVersion < t.term.GetState().Recovery.GetSystemEpoch() {
		if err := t.upgrader.RestoreClusterVersion(heartbeat.ClusterVersion); err != nil {
			return nil, err
		}
	}
	announcedDates := t.timeline.GetAnnouncedDates()
	confirmed, err := t.term.ConfirmState(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.timeline.CheckTimeReconciled(); err != nil && heartbeat.Node.Role != pb.NodeRole_NODE_ROLE_METADATA {
		return nil, err
	}
	if err := t.timeline.CheckContinuity(); err != nil {
		return nil, err
	}
	response := &pb.HeartbeatResponse{
		ClusterId: t.term.GetClusterID(), ControllerId: t.term.GetID(), State: state,
		Sample: confirmed.Sample, SampleAgeUs: t.timeline.GetTime(confirmed.Sample).ElapsedUs, TierLease: t.lease.ShareTierLease(),
		IsTimeUnreconciled: t.term.IsTimeUnreconciled(),
	}
	if announcedDates != nil {
		response.Sample = confirmed.Sample.CloneVT()
		response.Sample.AnnouncedDates = announcedDates
	}
	response.Contacts = t.contactPublisher.GetChangedContacts(heartbeat)
	response.NewerRanges = t.directory.ListNewerDescriptors(heartbeat.ChangedRanges)
	if heartbeat.ConfigVersion != confirmed.Config.Version {
		response.Config = confirmed.Config
		response.AccessChange = systemstate.MergeAccessChanges(confirmed.AccessChanges, heartbeat.ConfigVersion, confirmed.Config.Version)
		if config := confirmed.Config; heartbeat.Node.MaxClusterVersion < config.ClusterVersion {
			// An older release exits at this version, but serves until then, and ignores the newer restrictions of a key.
			response.Config = &pb.ClusterConfig{Version: config.Version, ClusterVersion: config.ClusterVersion, Settings: config.Settings}
		}
	}
	t.slowNodes.AddExclusions(response, heartbeat.Node, receivedAt)
	return response, nil
}
