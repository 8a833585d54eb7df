package rebuild

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// ReadNewestSample returns RangePlan.NewestSample for the system range. Call it once the other ranges are rebuilt: each then has a
// replica on the round's nodes, which may no longer answer when the controller reconciles the uptime.
func (r *Round) ReadNewestSample(ctx context.Context, client *rpc.Client) (*pb.TimeSample, error) {
	surveys, err := callNodes(ctx, client, SurveyStore, r.options.MetadataAddresses, &pb.Empty{}, storeTimeout)
	if err != nil {
		return nil, fmt.Errorf("read the uptime of the ranges: %w", err)
	}
	return FindNewestSample(surveys), nil
}

// FindNewestSample returns the sample with the highest uptime that an unfenced object replica has applied, or that the rebuild of
// an unfenced system replica has recorded. It returns nil if there is none. Elements of surveys may be nil.
func FindNewestSample(surveys []*pb.StoreInventory) (newest *pb.TimeSample) {
	for _, survey := range surveys {
		for _, replica := range survey.GetReplicas() {
			sample := replica.History.GetLoss().GetNewestSample()
			if keys.RangeKey(replica.Range.StartKey).GetSpace() == keys.SpaceObject {
				if state, err := objectstate.DecodeState(replica.MachineState); err == nil {
					sample = &pb.TimeSample{WallUs: state.WallUs, UptimeUs: state.UptimeUs}
				}
			}
			if !replica.IsFenced && sample.GetUptimeUs() > newest.GetUptimeUs() {
				newest = sample
			}
		}
	}
	return newest
}

// FindRecordedSample returns the sample that the rebuild of the store's unfenced system replica has recorded, or nil.
func FindRecordedSample(survey *pb.StoreInventory) *pb.TimeSample {
	for _, replica := range survey.GetReplicas() {
		if sample := replica.History.GetLoss().GetNewestSample(); sample != nil && !replica.IsFenced {
			return sample
		}
	}
	return nil
}
