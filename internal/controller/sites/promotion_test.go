package sites

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// pendingRemovalRange is the only range of a bucket. It lists one version that the source has removed at uptime 0.
type pendingRemovalRange struct {
	Metadata
	endKey       keys.RangeKey
	commandCount int
}

func (r *pendingRemovalRange) Query(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	version := &pb.DivergedVersion{
		Version: &pb.VersionKey{ObjectKey: []byte("key")}, Record: &pb.DivergedRecord{Reason: pb.DivergenceReason_DIVERGENCE_REASON_REMOVED},
	}
	return &pb.QueryResult{Link: &pb.LinkResult{NextKey: r.endKey, DivergedVersions: []*pb.DivergedVersion{version}}}, nil
}

func (r *pendingRemovalRange) Propose(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error) {
	r.commandCount++
	return &pb.Outcome{RangeEndKey: r.endKey}, nil
}

// emptyTerm is a term whose state has no records.
type emptyTerm struct{ Term }

func (emptyTerm) GetState() *term.State { return &term.State{} }

func TestPromotionExecutesNoRemovalBeforeTheDeleteDelay(t *testing.T) {
	t.Parallel()
	const bucketID = 1
	siteKey := []byte("sealed")
	for name, test := range map[string]struct {
		peer                 *pb.Peer
		expectedCommandCount int
		expectedErr          error
	}{
		"no delay":       {&pb.Peer{SealedIssuedKey: siteKey}, 1, nil},
		"a delay":        {&pb.Peer{SealedIssuedKey: siteKey, DeleteDelayUs: time.Hour.Microseconds()}, 0, nil},
		"a removed peer": {nil, 0, object.OperationAborted},
		"no keys":        {&pb.Peer{}, 0, object.OperationAborted},
	} {
		ranges := &pendingRemovalRange{endKey: keys.GetBucketSpan(bucketID).End}
		getTime := func() *pb.CommandTime { return &pb.CommandTime{UptimeUs: time.Minute.Microseconds()} }
		a := &agent{manager: &Manager{Options: Options{Term: emptyTerm{}, Metadata: ranges, GetTime: getTime}}, bucketID: bucketID}
		err := a.settleDiverged(t.Context(), assignment{bucket: &pb.Bucket{Name: "bucket"}, peer: test.peer}, false)
		require.Equal(t, test.expectedCommandCount, ranges.commandCount, name)
		require.ErrorIs(t, err, test.expectedErr, name)
	}
}
