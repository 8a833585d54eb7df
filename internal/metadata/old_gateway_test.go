package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestLeaderRefusesARetentionChangeThatApplyWouldRaise(t *testing.T) {
	const day = int64(24 * time.Hour / time.Microsecond)
	const governance, compliance = pb.RetentionMode_RETENTION_MODE_GOVERNANCE, pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		const kind = pb.RequestKind_REQUEST_KIND_COMMAND
		now := &pb.CommandTime{WallUs: day, UptimeUs: day}
		config := &pb.BucketConfig{Generation: 2, IsLockEnabled: true, DefaultRetention: &pb.DefaultRetention{Mode: compliance, Days: 30}}
		configure := &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}}
		require.NoError(t, n.sendCommand(kind, keys.GetBucketSpan(testBucketID).Start, configure))
		attributes := &pb.ObjectAttributes{Retention: &pb.Retention{Mode: governance, RetainUntilUs: 3 * day}}
		require.NoError(t, n.sendCommand(kind, testKey, objectstatetest.NewPut(now, objectstatetest.NewPart(1, 0, day, 0), attributes)))

		extendRetention := func(version clusterversion.Version, mode pb.RetentionMode, retainUntil int64) error {
			change := &pb.PutRetention{Retention: &pb.Retention{Mode: mode, RetainUntilUs: retainUntil}, BypassGovernance: true}
			return n.sendCommand(kind, testKey, &pb.Command{
				Time: now, RequiredVersion: version, IsRetentionBounded: true, Operation: &pb.Command_PutRetention{PutRetention: change},
			})
		}
		require.ErrorIs(t, extendRetention(clusterversion.Version2, governance, 4*day), object.ServiceUnavailable)
		require.NoError(t, extendRetention(clusterversion.Version3, governance, 4*day))
		require.NoError(t, extendRetention(clusterversion.Version2, compliance, 40*day))
	})
}
