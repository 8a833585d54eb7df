package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// ConnectTimeout bounds the wait for a metadata node.
	ConnectTimeout = 3 * time.Second
	// ControllerTimeout bounds the wait for an election.
	ControllerTimeout = 8 * time.Second
	// ReconnectInterval is the delay between calls of a node that does not answer.
	ReconnectInterval = 100 * time.Millisecond
)

// GetLocalStatus is served by package server.
var GetLocalStatus = rpc.NewMethod[pb.Empty, pb.LocalStatus](160, rpc.LaneBackground)

// WaitForNodes returns once requiredCount of the join addresses have answered. After timeout, the
// error has the cause for each of the others.
func (c *Client) WaitForNodes(ctx context.Context, requiredCount int, timeout time.Duration) error {
	_, err := c.waitForNodes(ctx, requiredCount, timeout)
	return err
}

// waitForAnyNode waits longer if a node has answered without serving, as one does that is still opening its store.
func (c *Client) waitForAnyNode(ctx context.Context) error {
	mayBeStarting, err := c.waitForNodes(ctx, 1, ConnectTimeout)
	if mayBeStarting {
		return c.WaitForNodes(ctx, 1, ControllerTimeout)
	}
	return err
}

func (c *Client) waitForNodes(ctx context.Context, requiredCount int, timeout time.Duration) (mayBeStarting bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(c.JoinAddresses))
	for _, address := range c.JoinAddresses {
		go func() { results <- c.waitForNode(ctx, address) }()
	}
	var causes []string
	for range c.JoinAddresses {
		if err := <-results; err != nil {
			causes = append(causes, err.Error())
			mayBeStarting = mayBeStarting || errors.Is(err, object.ServiceUnavailable) && !errors.Is(err, rpc.ErrUnreachable)
		} else if requiredCount--; requiredCount == 0 {
			return false, nil
		}
	}
	slices.Sort(causes)
	return mayBeStarting, fmt.Errorf("cannot reach the metadata nodes:\n%s", strings.Join(causes, "\n"))
}

func (c *Client) waitForNode(ctx context.Context, address string) error {
	for cause := describeSilence(address); ; time.Sleep(ReconnectInterval) {
		_, err := rpc.ManageStore.Call(ctx, c.Transport, address, &pb.StoreRequest{})
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return cause
		case errors.Is(err, rpc.ErrUnreachable):
			cause = err
		default:
			cause = fmt.Errorf("%s does not answer as a metadata node: %w", address, err)
		}
	}
}

func describeSilence(address string) error { return fmt.Errorf("%s does not answer", address) }

// CheckController fails within seconds, and with the cause, unless the controller answers.
func (c *Client) CheckController(ctx context.Context) error {
	if err := c.waitForAnyNode(ctx); err != nil {
		return err
	}
	controllerContext, cancel := context.WithTimeout(ctx, ControllerTimeout)
	defer cancel()
	_, err := c.GetSettings(controllerContext)
	if !errors.Is(err, object.ServiceUnavailable) {
		return err
	}
	return describeMissingController(c.probeCluster(ctx))
}

// probe is one node's answer to GetLocalStatus.
type probe struct {
	address string
	status  *pb.LocalStatus
	err     error
}

// CallConcurrently returns the result of call for each target. The calls share ConnectTimeout.
func CallConcurrently[Target, Result any](ctx context.Context, targets []Target, call func(context.Context, Target) Result) []Result {
	ctx, cancel := context.WithTimeout(ctx, ConnectTimeout)
	defer cancel()
	results := make([]Result, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() { results[index] = call(ctx, target) })
	}
	calls.Wait()
	return results
}

func (c *Client) probeNodes(ctx context.Context, addresses []string) []probe {
	return CallConcurrently(ctx, addresses, func(ctx context.Context, address string) probe {
		status, err := GetLocalStatus.Call(ctx, c.Transport, address, &pb.Empty{})
		if errors.Is(err, context.DeadlineExceeded) {
			err = describeSilence(address)
		}
		return probe{cmp.Or(status.GetAddress(), address), status, err}
	})
}

// probeCluster asks the join addresses, and then every peer that an answer names.
func (c *Client) probeCluster(ctx context.Context) []probe { return c.probeFrom(ctx, c.JoinAddresses) }

func listAddresses(probes []probe) (addresses []string) {
	for _, result := range probes {
		addresses = append(addresses, result.address)
	}
	return addresses
}

func (c *Client) probeFrom(ctx context.Context, addresses []string) []probe {
	results := map[string]probe{}
	for pending := addresses; len(pending) > 0; {
		peers := map[string]bool{}
		for _, result := range c.probeNodes(ctx, pending) {
			results[result.address] = result
			for _, address := range result.status.GetPeerAddresses() {
				peers[address] = true
			}
		}
		maps.DeleteFunc(peers, func(address string, _ bool) bool {
			return results[address].address != "" || slices.Contains(pending, address)
		})
		pending = slices.Collect(maps.Keys(peers))
	}
	return slices.SortedFunc(maps.Values(results), func(left, right probe) int { return cmp.Compare(left.address, right.address) })
}
