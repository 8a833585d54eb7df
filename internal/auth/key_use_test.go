package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKeyUseIsReportedOncePerInterval(t *testing.T) {
	authenticator, start := NewAuthenticator(nil, nil), time.Unix(2e9, 0)
	key := &pb.AccessKey{Id: "key", ExpiresAtUs: start.Add(time.Hour).UnixMicro()}
	found := credential{principal: &authorization.Principal{Key: key}, state: authenticator.getKeyState(key.Id)}
	var reported []time.Duration
	for offset := time.Duration(0); offset < 2*time.Hour; offset += time.Second {
		require.Equal(t, offset < time.Hour, found.admitRequest(start.Add(offset), new(Identity)) == nil, offset)
		_ = authenticator.ReportKeyUses(1, func(uses *pb.KeyUses) error {
			if offset < time.Minute {
				return errors.New("no controller")
			}
			reported = append(reported, time.UnixMicro(uses.Keys[0].LastUsedAtUs).Sub(start)/time.Minute)
			return nil
		})
	}
	require.Equal(t, []time.Duration{0, 10, 20, 30, 40, 50}, reported)
}
