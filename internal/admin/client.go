// Package admin is the client behind the administrative commands. They act through typed requests only, so none can weaken
// a lock or drop the last copies. The subpackages build on it, and do not import each other.
package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	splitTimeout       = 30 * time.Second
	splitRetryInterval = 50 * time.Millisecond
)

// Client administers a cluster over the internal protocol.
type Client struct {
	Credentials *rpc.Credentials
	Transport   *rpc.Client
	Metadata    *metadataclient.Client
	Inspector
	JoinAddresses []string
}

// NewClient returns a client for the cluster with metadata nodes at joinAddresses.
func NewClient(secret []byte, joinAddresses []string, addressMap map[string]string) (*Client, error) {
	credentials, err := rpc.NewCredentials(secret)
	if err != nil {
		return nil, err
	}
	transport := rpc.NewClient(rpc.ClientOptions{Credentials: credentials, AddressMap: addressMap})
	metadata := metadataclient.New(transport, joinAddresses)
	return &Client{Credentials: credentials, Transport: transport, Metadata: metadata, Inspector: Inspector{metadata}, JoinAddresses: joinAddresses}, nil
}

// Close closes the client's connections.
func (c *Client) Close() { c.Transport.Close() }

// sendChange sends a request that takes effect once, however often it is retried.
func (c *Client) sendChange(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	request.RequestId = []byte(rand.Text())
	return c.Metadata.CallController(ctx, request)
}

// InitializeCluster creates the cluster if it does not exist, and returns its settings and its root
// key, which is nil if it has been deleted.
func (c *Client) InitializeCluster(ctx context.Context, settings *pb.Settings) (*pb.Settings, *pb.AccessKey, error) {
	if err := c.checkClusterCreation(ctx); err != nil {
		return nil, nil, err
	}
	if err := metadata.BootstrapStores(ctx, c.Transport, c.JoinAddresses); err != nil {
		return nil, nil, err
	}
	if err := c.checkErasedNodes(ctx); err != nil {
		return nil, nil, err
	}
	request := &pb.Initialize{Settings: settings, CallerWallUs: time.Now().UnixMicro()}
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Initialize{Initialize: request}})
	if err != nil || len(response.AccessKeys) == 0 {
		return response.GetSettings(), nil, err
	}
	return response.Settings, response.AccessKeys[0], nil
}

// UpdateSettings applies change to the cluster's settings, stores them if they differ, and returns them.
func (c *Client) UpdateSettings(ctx context.Context, change func(*pb.Settings)) (*pb.Settings, error) {
	return c.updateSettings(ctx, change, false)
}

// UpdateSettingsAtStart is UpdateSettings for a cluster whose nodes may still be joining. It accepts
// an erasure code that they cannot place.
func (c *Client) UpdateSettingsAtStart(ctx context.Context, change func(*pb.Settings)) (*pb.Settings, error) {
	return c.updateSettings(ctx, change, true)
}

func (c *Client) updateSettings(ctx context.Context, change func(*pb.Settings), areNodesJoining bool) (*pb.Settings, error) {
	stored, err := c.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	settings := stored.CloneVT()
	if change(settings); settings.EqualVT(stored) {
		return stored, nil
	}
	response, err := c.sendChange(ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_UpdateSettings{UpdateSettings: settings}, AreNodesJoining: areNodesJoining,
	})
	if errors.Is(err, object.Conflict) {
		// Another update came first.
		return c.updateSettings(ctx, change, areNodesJoining)
	}
	return response.GetSettings(), err
}

// ChangeAccessKey creates, changes or deletes a key, and returns it unless it was deleted.
func (c *Client) ChangeAccessKey(ctx context.Context, change *pb.AccessKeyChange) (*pb.AccessKey, error) {
	response, err := c.sendChange(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeAccessKey{ChangeAccessKey: change}})
	if err != nil || len(response.AccessKeys) == 0 {
		return nil, err
	}
	return response.AccessKeys[0], nil
}

// SetNodeState drains, decommissions or reactivates a node.
func (c *Client) SetNodeState(ctx context.Context, name string, state pb.NodeState) error {
	if state == pb.NodeState_NODE_STATE_DECOMMISSIONING {
		if err := c.checkRelease(ctx, name, 0); err != nil {
			return err
		}
	}
	_, err := c.sendChange(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: &pb.SetNodeState{Name: name, State: state}}})
	return err
}

// ConfirmClock states that now is the correct time, and sets the cluster time to the clocks of the
// metadata nodes if they agree with it.
func (c *Client) ConfirmClock(ctx context.Context, now time.Time, clearsUnverifiedOffset bool) (*pb.ClockConfirmation, error) {
	request := &pb.ControlRequest_ConfirmClock{ConfirmClock: &pb.ConfirmClock{WallUs: now.UnixMicro(), ClearsUnverifiedOffset: clearsUnverifiedOffset}}
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: request})
	return response.GetClockConfirmation(), err
}

// SplitRange makes key the start of a range. It retries, because the controller's directory lags
// behind splits and leader changes.
func (c *Client) SplitRange(ctx context.Context, key keys.RangeKey) error {
	ctx, cancel := context.WithTimeout(ctx, splitTimeout)
	defer cancel()
	for ; ; time.Sleep(splitRetryInterval) {
		err := c.trySplitRange(ctx, key)
		if err == nil || ctx.Err() != nil || errors.Is(err, object.InvalidArgument) {
			return err
		}
	}
}

func (c *Client) trySplitRange(ctx context.Context, key keys.RangeKey) error {
	reports, err := listRangeReports(ctx, c.Metadata, keys.Span{Start: key, End: append(slices.Clone(key), 0)})
	if err != nil {
		return err
	}
	for _, report := range reports {
		descriptor := report.Location.Range
		if slices.Equal(descriptor.StartKey, key) {
			return nil
		}
		for _, replica := range descriptor.Replicas {
			if replica.StoreId == report.Location.LeaderStoreId {
				_, err := rpc.ChangeRange.Call(ctx, c.Transport, replica.Address,
					&pb.ChangeRangeRequest{RangeId: descriptor.RangeId, Generation: descriptor.Generation, SplitKey: key})
				return err
			}
		}
	}
	return fmt.Errorf("the range of key %s has no known leader", key)
}
