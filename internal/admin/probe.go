package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// connectTimeout bounds the wait for a metadata node, and controllerTimeout that for an election.
	connectTimeout    = 3 * time.Second
	controllerTimeout = 8 * time.Second
	reconnectInterval = 100 * time.Millisecond
)

// MaxForeignContactAge is how long a member of a cluster reports its contact with another cluster.
const MaxForeignContactAge = time.Minute

var getLocalStatus = rpc.NewMethod[pb.Empty, pb.LocalStatus](160, rpc.LaneBackground)

// Store is the part of a metadata node's replica store that its local status describes.
type Store interface {
	GetIdentity() *pb.StoreIdentity
	ListReplicas() []*pb.RangeReport
	ListAwaitedWitnesses() []string
	GetNewestQuarantine() string
}

// ServiceOptions are the parts of a metadata node that its local status describes.
type ServiceOptions struct {
	Server             *rpc.Server
	Credentials        *rpc.Credentials
	Metadata           *metadataclient.Client
	NodeName           string
	Store              Store
	GetBootBlockReason func() pb.BootBlockReason
}

// RegisterService makes a metadata node describe itself, which it can do without a quorum.
func RegisterService(options ServiceOptions) {
	startedAt := time.Now()
	getLocalStatus.Handle(options.Server, func(context.Context, *pb.Empty) (*pb.LocalStatus, error) {
		identity, peers := options.Store.GetIdentity(), metadataclient.ListAddresses(options.Metadata.GetContacts())
		status := &pb.LocalStatus{Name: options.NodeName, Address: identity.Address, IsInitialized: identity.ClusterId != 0,
			StoreId: identity.StoreId, UptimeUs: time.Since(startedAt).Microseconds()}
		status.ForeignClusters = options.listForeignClusters(status.IsInitialized)
		reports := options.Store.ListReplicas()
		for _, report := range reports {
			descriptor := report.Location.Range
			status.ReplicaCount++
			if report.Location.LeaderStoreId == identity.StoreId {
				status.LeaderCount++
			}
			if report.IsRecovering {
				status.RecoveringCount++
			}
			for _, replica := range descriptor.Replicas {
				peers = append(peers, replica.Address)
			}
			status.Replicas = append(status.Replicas, &pb.RangeReport{IsRecovering: report.IsRecovering, Suspension: report.Suspension,
				Location: &pb.RangeLocation{Range: descriptor}})
		}
		status.SuspendedCounts, status.BootBlockReason = countSuspensions(reports), options.GetBootBlockReason()
		if len(reports) == 0 {
			status.QuarantinePath = options.Store.GetNewestQuarantine()
		}
		status.AwaitedWitnessAddresses = options.Store.ListAwaitedWitnesses()
		status.PeerAddresses = slices.Compact(slices.Sorted(slices.Values(peers)))
		return status, nil
	})
}

func (o *ServiceOptions) listForeignClusters(isInitialized bool) []*pb.ForeignCluster {
	if isInitialized {
		return o.Credentials.ListForeignClusters(MaxForeignContactAge)
	}
	clusters := o.Credentials.ListForeignClusters(math.MaxInt64)
	// The contacts file outlives a store that was quarantined or deleted.
	if contacts := o.Metadata.GetContacts(); len(clusters) == 0 && contacts.GetClusterId() != 0 {
		clusters = append(clusters, &pb.ForeignCluster{ClusterId: contacts.ClusterId, Peers: metadataclient.ListAddresses(contacts)})
	}
	return clusters
}

// WaitForNodes returns once requiredCount of the join addresses have answered. After timeout, the
// error has the cause for each of the others.
func (c *Client) WaitForNodes(ctx context.Context, requiredCount int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(c.joinAddresses))
	for _, address := range c.joinAddresses {
		go func() { results <- c.waitForNode(ctx, address) }()
	}
	var causes []string
	for range c.joinAddresses {
		if err := <-results; err != nil {
			causes = append(causes, err.Error())
		} else if requiredCount--; requiredCount == 0 {
			return nil
		}
	}
	slices.Sort(causes)
	return fmt.Errorf("cannot reach the metadata nodes:\n%s", strings.Join(causes, "\n"))
}

func (c *Client) waitForNode(ctx context.Context, address string) error {
	for cause := describeSilence(address); ; time.Sleep(reconnectInterval) {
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
	if err := c.WaitForNodes(ctx, 1, connectTimeout); err != nil {
		return err
	}
	controllerContext, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	_, err := c.GetSettings(controllerContext)
	if !errors.Is(err, object.ServiceUnavailable) {
		return err
	}
	return describeMissingController(c.probeCluster(ctx))
}

// probe is one node's answer to getLocalStatus.
type probe struct {
	address string
	status  *pb.LocalStatus
	err     error
}

// callConcurrently returns the result of call for each target. The calls share connectTimeout.
func callConcurrently[Target, Result any](ctx context.Context, targets []Target, call func(context.Context, Target) Result) []Result {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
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
	return callConcurrently(ctx, addresses, func(ctx context.Context, address string) probe {
		status, err := getLocalStatus.Call(ctx, c.Transport, address, &pb.Empty{})
		if errors.Is(err, context.DeadlineExceeded) {
			err = describeSilence(address)
		}
		return probe{cmp.Or(status.GetAddress(), address), status, err}
	})
}

// probeCluster asks the join addresses, and then every peer that an answer names.
func (c *Client) probeCluster(ctx context.Context) []probe { return c.probeFrom(ctx, c.joinAddresses) }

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
