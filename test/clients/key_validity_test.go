package clients_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type keyDescription struct {
	accessKey
	State      string    `json:"state"`
	CreatedAt  time.Time `json:"created_at"`
	ExpiresAt  time.Time `json:"expires_at"`
	LastUsedAt time.Time `json:"last_used_at"`
}

func (k accessKey) getDescription(t *testing.T) keyDescription {
	var keys []keyDescription
	require.NoError(t, json.Unmarshal(cluster.RunCommand(t, "key", "list", "--json"), &keys))
	return keys[slices.IndexFunc(keys, func(key keyDescription) bool { return key.ID == k.ID })]
}

func TestKeyIsDisabledAndExpiresOnEveryGateway(t *testing.T) {
	t.Parallel()
	var key accessKey
	require.NoError(t, json.Unmarshal(cluster.RunCommand(t, "key", "create", "temporary", "--expires", "30d", "--json"), &key))
	created := key.getDescription(t)
	require.WithinDuration(t, created.CreatedAt.AddDate(0, 0, 30), created.ExpiresAt, time.Minute)
	require.Zero(t, created.LastUsedAt)
	requireState := func(state, code string) {
		t.Helper()
		// A request that starts 5 s after a change has to see it.
		deadline := time.Now().Add(5 * time.Second)
		for index := 0; index < len(cluster.Endpoints); time.Sleep(10 * time.Millisecond) {
			isLate := time.Now().After(deadline)
			if actual := getErrorCode(key.newClient(index).ListBuckets(t.Context(), nil)); actual == code || isLate {
				require.Equal(t, code, actual)
				index++
			}
		}
		require.Eventually(t, func() bool { return key.getDescription(t).State == state }, time.Minute, 100*time.Millisecond)
	}
	requireState("active", "OK")
	cluster.RunCommand(t, "key", "disable", key.ID)
	requireState("disabled", "InvalidAccessKeyId")
	cluster.RunCommand(t, "key", "enable", key.ID)
	requireState("active", "OK")
	cluster.RunCommand(t, "key", "set", key.ID, "--expires", "1ms")
	requireState("expired", "InvalidAccessKeyId")
	cluster.RunCommand(t, "key", "set", key.ID, "--expires", "never")
	requireState("active", "OK")
	require.Eventually(t, func() bool { return !key.getDescription(t).LastUsedAt.Before(created.CreatedAt.Add(-time.Second)) },
		time.Minute, 200*time.Millisecond)
}
