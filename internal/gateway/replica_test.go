package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestAnswerOfAnUnconfirmedRangeIsHeld(t *testing.T) {
	for name, test := range map[string]struct {
		// laterState is that of the range after 3 s.
		laterState  *pb.ReplicaState
		expectedErr error
	}{
		"confirmed":   {&pb.ReplicaState{IsComplete: true}, object.NoSuchKey},
		"incomplete":  {&pb.ReplicaState{IsUnconfirmed: true}, object.NoSuchKey},
		"promoted":    {nil, object.NoSuchKey},
		"unconfirmed": {&pb.ReplicaState{IsComplete: true, IsUnconfirmed: true}, object.ServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			changesAt := time.Now().Add(3 * time.Second)
			_, err := queryConfirmedRange(t.Context(), func() (*pb.QueryResult, error) {
				result := &pb.QueryResult{Replica: test.laterState}
				if time.Now().Before(changesAt) {
					result.Replica = &pb.ReplicaState{IsComplete: true, IsUnconfirmed: true}
				}
				return result, object.NewError(object.NoSuchKey, "the key does not exist")
			})
			require.ErrorIs(t, err, test.expectedErr, name)
			require.False(t, time.Now().Before(changesAt), name)
		})
	}
}
