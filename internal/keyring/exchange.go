package keyring

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	exchangeTimeout = time.Second
	// successorTimeout lets the other nodes start too.
	successorTimeout      = 10 * time.Second
	successorPollInterval = 200 * time.Millisecond
	// refusalTimeout exceeds the time after which a join node exits if its own secret is the wrong one.
	refusalTimeout = successorTimeout + 5*time.Second
)

// exchangeKeys gives each side the newest wrapped key of the other. A node of cluster version 2 refuses it as unknown.
var exchangeKeys = rpc.NewMethod[pb.WrappedKey, pb.WrappedKey](230, rpc.LaneBackground)

// ServeKeys makes server take part in ExchangeKeys.
func (k *Keyring) ServeKeys(server *rpc.Server) {
	exchangeKeys.Handle(server, func(_ context.Context, offered *pb.WrappedKey) (*pb.WrappedKey, error) {
		k.receiveKey(offered)
		return &pb.WrappedKey{Content: k.GetWrappedKey()}, nil
	})
}

func (k *Keyring) receiveKey(offered *pb.WrappedKey) {
	if clusterkey.IsRewrapped(offered.GetContent()) {
		_ = k.CheckKey(offered.Content) // The key is only a hint.
	}
}

// ExchangeKeys exchanges the newest wrapped keys with the nodes at addresses. It fails only if each of them has a different secret.
func (k *Keyring) ExchangeKeys(ctx context.Context, addresses []string) error {
	failures := k.callKeyExchanges(ctx, addresses, k.receiveKey)
	if slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, rpc.ErrDifferentSecret) }) {
		return nil
	}
	return errors.Join(failures...)
}

// FetchKey is ExchangeKeys for a node without a key, which also accepts one that was never rewrapped. The caller ensures that the
// nodes at addresses belong to its cluster.
func (k *Keyring) FetchKey(ctx context.Context, addresses []string) {
	k.callKeyExchanges(ctx, addresses, func(offered *pb.WrappedKey) {
		if len(offered.GetContent()) > 0 {
			_ = k.CheckKey(offered.Content) // Another node may have a usable one.
		}
	})
}

// callKeyExchanges returns the error of the exchange with each address. receiveKey gets each response, or nil.
func (k *Keyring) callKeyExchanges(ctx context.Context, addresses []string, receiveKey func(*pb.WrappedKey)) []error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			var response *pb.WrappedKey
			response, failures[index] = exchangeKeys.Call(ctx, k.options.Client, address, &pb.WrappedKey{Content: k.GetWrappedKey()})
			receiveKey(response)
		})
	}
	calls.Wait()
	return failures
}

// IsUnfinishedRotation reports whether wrapped succeeds the node's newest key, but none of its secrets unwraps it.
func (k *Keyring) IsUnfinishedRotation(wrapped []byte) bool {
	newest := k.GetWrappedKey()
	return newest != nil && clusterkey.IsSuperseded(newest, wrapped) && k.CheckKey(wrapped) != nil
}

// RevertRotation returns a successor of wrapped, an unfinished rotation, under the secret in use. It fails if a node at
// addresses has a different secret, because that node may have retired this one.
func (k *Keyring) RevertRotation(ctx context.Context, wrapped []byte, addresses []string) ([]byte, error) {
	for _, err := range k.callKeyExchanges(ctx, addresses, k.receiveKey) {
		if errors.Is(err, rpc.ErrDifferentSecret) {
			return nil, fmt.Errorf("the cluster secret was rotated, and this node lacks the new one: %w", err)
		}
	}
	current := k.current.Load()
	return current.secret.RewrapKeyAfter(current.wrapped, wrapped, current.secret)
}

// CheckJoinNodes fails if the node has no key, and all join nodes have refused its secrets for refusalTimeout.
func (k *Keyring) CheckJoinNodes(ctx context.Context) error {
	for deadline := time.Now().Add(refusalTimeout); k.GetWrappedKey() == nil; k.ReloadFiles() {
		startTime := time.Now()
		err := k.ExchangeKeys(ctx, k.options.JoinAddresses)
		if err != nil && startTime.After(deadline) {
			return err
		}
		// An exchange that has timed out neither confirms nor ends the refusal.
		if err == nil && time.Since(startTime) < exchangeTimeout || clock.WaitForDuration(ctx, successorPollInterval) != nil {
			break
		}
	}
	return nil
}

// WaitForKey is CheckKey for a starting node, whose disk may have missed a rotation. It waits for a successor of wrapped,
// and asks the join nodes and those at storedAddresses for one.
func (k *Keyring) WaitForKey(wrapped []byte, storedAddresses ...string) error {
	err := k.CheckKey(wrapped)
	if err == nil {
		return nil
	}
	k.options.Logger.Warn("the cluster secret does not unwrap the stored cluster key; asking other nodes whether the secret was rotated")
	ctx, cancel := context.WithTimeout(context.Background(), successorTimeout)
	defer cancel()
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.options.JoinAddresses, storedAddresses))))
	for {
		// A node with a different secret decides nothing: it may be the one that is wrong.
		if _ = k.ExchangeKeys(ctx, addresses); k.current.Load().isKnownKey(wrapped) || clusterkey.MayBeSuperseded(wrapped, k.GetWrappedKey()) {
			return nil
		}
		if clock.WaitForDuration(ctx, successorPollInterval) != nil {
			return fmt.Errorf("%w. If this node has missed a rotation of the secret, start the nodes in --join first", err)
		}
	}
}
