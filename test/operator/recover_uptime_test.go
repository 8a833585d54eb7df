package operator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
)

// readNewestSample is rebuild.FindNewestSample for the replicas in space.
func (o *failureFixture) readNewestSample(space keys.Space) *pb.TimeSample {
	var surveys []*pb.StoreInventory
	for _, name := range metadataNames {
		survey, err := rebuild.SurveyStore.Call(o.Context(), o.cluster.Admin.Transport, o.getAddress(name), &pb.Empty{})
		require.NoError(o, err)
		survey.Replicas = slices.DeleteFunc(survey.Replicas, func(replica *pb.SurvivingReplica) bool {
			return keys.RangeKey(replica.Range.StartKey).GetSpace() != space
		})
		surveys = append(surveys, survey)
	}
	return rebuild.FindNewestSample(surveys)
}

func TestRebuiltSystemRangeHasTheUptimeOfTheObjectRanges(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{})
	archived := o.readNewestSample(keys.SpaceObject)
	require.NotNil(t, archived)
	o.waitUntilArchived()
	eraseNodes(t, o.cluster, metadataNames...)
	o.runRecover()
	require.GreaterOrEqual(t, o.readNewestSample(keys.SpaceSystem).GetUptimeUs(), archived.UptimeUs)
}
