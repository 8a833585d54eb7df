package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

func TestSampleOfAReplacedTierStaysOutOfTheLog(t *testing.T) {
	s := &service{Options: Options{GetRecoveredTime: func() *pb.CommandTime { return &pb.CommandTime{UptimeUs: 100e6, ElapsedUs: 3e6} }}}
	key := keys.MakeObjectKey(1, "key")
	encodeCommand := func(uptimeUs int64) []byte {
		encoded, err := clusterversion.EncodeCommand(objectstatetest.NewPut(&pb.CommandTime{UptimeUs: uptimeUs}, objectstatetest.NewPart(1, 1, 1, 1), nil), clusterversion.Version2)
		require.NoError(t, err)
		return encoded
	}
	require.NoError(t, s.checkSample(key, encodeCommand(103e6)))

	outcome := &pb.Outcome{}
	s.startCommand(admission.Label{}, key, encodeCommand(110e6), replica.ResultFunc(func(result []byte, err error) {
		require.NoError(t, err)
		require.NoError(t, outcome.UnmarshalVT(result))
	}))
	require.ErrorIs(t, object.DecodeError(outcome.Error), object.ServiceUnavailable)
}
