package controller

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestRollbackAuditsEveryKeyWhateverTheOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		bucket, controller, added := c.createBucket(1), c.nodes[0].controller, &pb.Version{IsDeleteMarker: true}
		request := &pb.RollbackRequest{BucketId: bucket.Id,
			Keys: &pb.RollBackKeys{Actions: []*pb.RollbackAction{{ObjectKey: []byte("a")}, {ObjectKey: []byte("b")}}}}
		listAudited := func(outcome *pb.Outcome, proposalErr error) map[string]*pb.Version {
			audited := map[string]*pb.Version{}
			controller.auditRollback = func(_ *pb.RollbackRequest, key []byte, version *pb.Version) { audited[string(key)] = version }
			controller.proposeObject = func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error) { return outcome, proposalErr }
			_, err := controller.current.Load().newBucketCoordinator(func(string) {}).RollBackKeys(t.Context(), request, clusterversion.Latest)
			require.Equal(t, proposalErr, err)
			return audited
		}
		synctest.Wait()
		require.Equal(t, map[string]*pb.Version{"a": nil, "b": added},
			listAudited(&pb.Outcome{RollbackEffects: []*pb.RollbackEffect{{ObjectKey: []byte("b"), Version: added}}}, nil))
		require.Equal(t, map[string]*pb.Version{"a": nil, "b": nil}, listAudited(nil, object.ServiceUnavailable))
	})
}
