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
	// connectTimeout bounds the wait for a metadata node, and controllerTimeout that for an election.
	connectTimeout    = 3 * time.Second
	controllerTimeout = 8 * time.Second
	reconnectInterval = 100 * time.Millisecond
)

var getLocalStatus = rpc.NewMethod[pb.Empty, pb.LocalStatus](160, rpc.LaneBackground)

// Store is the part of a metadata node's replica store that its local status describes.
type Store interface {
	GetIdentity() *pb.StoreIdentity
	ListReplicas() []*pb.RangeReport
}

// RegisterService makes a metadata node describe itself, which it can do without a quorum.
func RegisterService(server *rpc.Server, nodeName string, store Store) {
	getLocalStatus.Handle(server, func(context.Context, *pb.Empty) (*pb.LocalStatus, error) {
		identity, peers := store.GetIdentity(), map[string]bool{}
		status := &pb.LocalStatus{Name: nodeName, Address: identity.Address, IsInitialized: identity.ClusterId != 0}
		for _, report := range store.ListReplicas() {
			status.ReplicaCount++
			if report.Location.LeaderStoreId == identity.StoreId {
				status.LeaderCount++
			}
			if report.IsRecovering {
				status.RecoveringCount++
			}
			for _, replica := range report.Location.Range.Replicas {
				peers[replica.Address] = true
			}
		}
		status.SuspendedCounts = countSuspensions(store.ListReplicas())
		status.PeerAddresses = slices.Sorted(maps.Keys(peers))
		return status, nil
	})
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
	if slices.ContainsFunc(c.probeNodes(ctx, c.joinAddresses), func(result probe) bool { return result.status.GetIsInitialized() }) {
		return fmt.Errorf("no controller answered within %s: the system range has no quorum; `rangestore status` names the nodes that it lacks", controllerTimeout)
	}
	return errors.New("the metadata nodes that answer belong to no cluster; a new cluster needs `rangestore init`")
}

// probe is one node's answer to getLocalStatus.
type probe struct {
	address string
	status  *pb.LocalStatus
	err     error
}

func (c *Client) probeNodes(ctx context.Context, addresses []string) []probe {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	results := make([]probe, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			status, err := getLocalStatus.Call(ctx, c.Transport, address, &pb.Empty{})
			if errors.Is(err, context.DeadlineExceeded) {
				err = describeSilence(address)
			}
			results[index] = probe{cmp.Or(status.GetAddress(), address), status, err}
		})
	}
	calls.Wait()
	return results
}

// probeCluster asks the join addresses, and then every peer that an answer names.
func (c *Client) probeCluster(ctx context.Context) []probe {
	results := map[string]probe{}
	for pending := c.joinAddresses; len(pending) > 0; {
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

// GetPartialStatus describes the metadata nodes from their own answers, for when the controller
// does not answer. A node that does not answer has no name.
func (c *Client) GetPartialStatus(ctx context.Context) *Status {
	status := &Status{Severity: formatEnum(pb.Severity_SEVERITY_CRITICAL), Description: "Critical: no controller answers", Progress: []NodeProgress{}}
	unavailable := Check{Code: "controller_unavailable", Severity: status.Severity, Count: 1, Summary: "The system range has no leader that this command can reach",
		Remedy: "Check --join and --secret-file. Restart or reconnect the named metadata nodes with their data directories. A new cluster needs `rangestore init`."}
	recovering := Check{Code: "replicas_recovering", Severity: formatEnum(pb.Severity_SEVERITY_WARNING), Summary: "Replicas in restart recovery",
		Remedy: "Restart the nodes that do not answer. If one cannot return and the recovering node's disk was not restored from an image, run `rangestore node confirm-disk NAME`."}
	probes := c.probeCluster(ctx)
	for _, result := range probes {
		local := result.status
		status.Nodes = append(status.Nodes, NodeStatus{Name: local.GetName(), Role: formatEnum(pb.NodeRole_NODE_ROLE_METADATA), State: "unknown",
			Address: result.address, Live: result.err == nil, ReplicaCount: local.GetReplicaCount(), LeaderCount: local.GetLeaderCount(),
			RecoveringCount: local.GetRecoveringCount()})
		switch {
		case result.err != nil:
			unavailable.Details = append(unavailable.Details, result.err.Error())
		case !local.IsInitialized:
			unavailable.Details = append(unavailable.Details, local.Name+" is empty and belongs to no cluster")
		case local.RecoveringCount > 0:
			recovering.Count += uint64(local.RecoveringCount)
			recovering.Details = append(recovering.Details, fmt.Sprintf("%s: %d of %d replicas", local.Name, local.RecoveringCount, local.ReplicaCount))
		}
	}
	if status.Checks = append(diagnoseSuspensions(probes), unavailable); recovering.Count > 0 {
		status.Checks = append(status.Checks, recovering)
	}
	return status
}

// ConfirmDisk tells a metadata node, given by name or address, that its disk was not restored from
// an image. It needs no controller, because the system range may be among the blocked ones.
func (c *Client) ConfirmDisk(ctx context.Context, node string) error {
	if err := c.WaitForNodes(ctx, 1, connectTimeout); err != nil {
		return err
	}
	address, err := c.findMetadataNode(ctx, node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	_, err = rpc.ManageStore.Call(ctx, c.Transport, address, &pb.StoreRequest{ConfirmDisk: true})
	return err
}

// findMetadataNode asks the controller only about a node that the other nodes do not lead to.
func (c *Client) findMetadataNode(ctx context.Context, node string) (address string, err error) {
	for _, result := range c.probeCluster(ctx) {
		if result.address == node || result.err == nil && result.status.Name == node {
			return result.address, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return "", fmt.Errorf("neither the controller nor a metadata node named %q answers", node)
	}
	found, err := status.GetNode(node)
	if err == nil && found.Role != formatEnum(pb.NodeRole_NODE_ROLE_METADATA) {
		err = fmt.Errorf("node %q is a %s node, expected a metadata node", node, found.Role)
	}
	return found.Address, err
}
