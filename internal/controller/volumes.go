package controller

import (
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/pb"
)

func newVolumePlanner(options Options, t *controllerTerm, recovery *pb.ClusterRecovery) volumePlanner {
	majority := options.Metadata.RequireMajority()
	scanner := referencescan.New(referencescan.Options{
		SplitSpan: t.directory.SplitSpan,
		Cluster:   t, Ranges: majority, Members: referencescan.NewMemberClient(options.Client), Logger: options.Logger,
		Checkpoints: referencescan.NewCheckpointClient(options.Client, t, options.Logger), VolumeEpoch: recovery.GetVolumeEpoch(),
	})
	return volumeplanner.New(volumeplanner.Options{
		Cluster: t, Metadata: majority, Scanner: scanner, Client: options.Client,
		Clock: options.Clock, Logger: options.Logger, Meter: options.Meter, Recovery: recovery,
	})
}

// ListNodes implements referencescan.Cluster.
func (t *controllerTerm) ListNodes() []*pb.NodeStatus { return t.nodes.ListNodes() }

// GetTimeSample implements referencescan.Cluster.
func (t *controllerTerm) GetTimeSample() *pb.TimeSample { return t.term.GetState().Sample }
