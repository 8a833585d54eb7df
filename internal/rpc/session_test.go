package rpc_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// listRotationSteps returns the secrets of a node before, during and after a rotation.
func listRotationSteps(t *testing.T, oldText string) [3][]clusterkey.Secret {
	oldSecret, err := clusterkey.ParseSecret([]byte(oldText))
	require.NoError(t, err)
	newSecret, err := clusterkey.ParseSecret([]byte(rand.Text() + rand.Text()))
	require.NoError(t, err)
	return [3][]clusterkey.Secret{{oldSecret}, {oldSecret, newSecret}, {newSecret}}
}

// startDelayedPair returns a server that answers after a minute, and its client.
func startDelayedPair(t *testing.T) (server, client *rpctest.Endpoint) {
	// A closed connection ends its goroutine after a backoff.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	network := &rpctest.MemoryNetwork{}
	server, client = network.StartEndpoint(t, ""), network.StartEndpoint(t, "")
	echoMethod.Handle(server.Server, func(_ context.Context, request *pb.Attribute) (*pb.Attribute, error) {
		time.Sleep(time.Minute)
		return request, nil
	})
	return server, client
}

func TestHandshakeNeedsACommonSecret(t *testing.T) {
	for _, oldText := range []string{rpctest.Secret, rand.Text() + rand.Text()} {
		steps := listRotationSteps(t, oldText)
		for serverStep, serverSecrets := range steps {
			for clientStep, clientSecrets := range steps {
				synctest.Test(t, func(t *testing.T) {
					server, client := startDelayedPair(t)
					require.NoError(t, server.Credentials.SetSecrets(serverSecrets...))
					require.NoError(t, client.Credentials.SetSecrets(clientSecrets...))
					_, err := echoMethod.Call(t.Context(), client.Client, server.Address, &pb.Attribute{})
					isShared := func(secret clusterkey.Secret) bool { return slices.Contains(clientSecrets, secret) }
					require.Equal(t, slices.ContainsFunc(serverSecrets, isShared), err == nil, "steps %d and %d: %v", serverStep, clientStep, err)
				})
			}
		}
	}
}

func TestCallInProgressSurvivesOnlyIfBothSidesRotate(t *testing.T) {
	for _, sides := range [][]string{{"server"}, {"client"}, {"server", "client"}, {"client", "server"}} {
		t.Run(fmt.Sprint(sides), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, client := startDelayedPair(t)
				credentials := map[string]*rpc.Credentials{"server": server.Credentials, "client": client.Credentials}
				result := make(chan error, 1)
				go func() {
					_, err := echoMethod.Call(t.Context(), client.Client, server.Address, &pb.Attribute{})
					result <- err
				}()
				for _, secrets := range listRotationSteps(t, rpctest.Secret) {
					for _, side := range sides {
						synctest.Wait()
						require.NoError(t, credentials[side].SetSecrets(secrets...))
					}
				}
				if len(sides) == 2 {
					require.NoError(t, <-result)
				} else {
					require.ErrorIs(t, <-result, rpc.ErrUnreachable)
				}
			})
		})
	}
}
