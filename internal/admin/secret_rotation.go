package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/health"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// readinessTimeout covers the time in which nodes read a file that has just been written, or are found dead.
	readinessTimeout = 5 * time.Second
	// keptFileTimeout covers the time in which a node notices that a file is gone.
	keptFileTimeout      = 15 * time.Second
	purgeTimeout         = 2 * time.Minute
	rotationPollInterval = 250 * time.Millisecond
)

// NewFileClient is NewClient for the content of the file at secretPath. The client works at every step of a rotation.
func NewFileClient(secret []byte, secretPath string, joinAddresses []string, addressMap map[string]string) (*Client, error) {
	client, err := NewClient(secret, joinAddresses, addressMap)
	if err == nil {
		_, _ = keyring.AddNewSecret(client.Credentials, secretPath) // Only `secret rotate` requires a usable new secret.
	}
	return client, err
}

// RotateSecret makes the secret that the request names the only one of the cluster.
func (c *Client) RotateSecret(ctx context.Context, request *pb.RotateSecret) error {
	for deadline := time.Now().Add(readinessTimeout); ; {
		_, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_RotateSecret{RotateSecret: request}})
		if !errors.Is(err, object.Conflict) || time.Now().After(deadline) || clock.WaitForDuration(ctx, rotationPollInterval) != nil {
			return err
		}
	}
}

// listFailedDisks returns "NODE: DIRECTORY" for each failed disk of a live node.
func listFailedDisks(nodes []*pb.NodeStatus) []string {
	failedDisks := []string{}
	for _, node := range nodes {
		for _, disk := range node.Report.Disks {
			if node.IsLive && disk.IsFailed {
				failedDisks = append(failedDisks, node.Report.Name+": "+disk.Path)
			}
		}
	}
	return failedDisks
}

// listKeptKeyPaths returns "NODE: PATH" for each export or quarantined store that keeps a live node from finishing its purge.
func listKeptKeyPaths(nodes []*pb.NodeStatus) (paths []string) {
	for _, node := range nodes {
		if report := node.Report; node.IsLive && report.Secret.GetHasSupersededKey() {
			for _, path := range slices.Concat(report.Integrity.GetQuarantinePaths(), report.Integrity.GetSystemExportPaths()) {
				paths = append(paths, report.Name+": "+path)
			}
		}
	}
	return paths
}

// WaitForKeyPurge returns once no working disk of a live node stores a superseded wrapped key, and the data key of the
// rotation is active, if it gets one. It returns what may still store such a key: the names of the other nodes that
// have disks, and the failed disks.
func (c *Client) WaitForKeyPurge(
	ctx context.Context, request *pb.RotateSecret,
) (absentNames, failedDisks []string, _ error) {
	for startedAt := time.Now(); ; {
		// A new controller does not know that it may skip absent nodes.
		if err := c.RotateSecret(ctx, request); err != nil {
			return nil, nil, err
		}
		status, err := GetStatus(ctx, c.Metadata)
		if err != nil {
			return nil, nil, err
		}
		absentNames = []string{}
		var pending []string
		for _, node := range status.Cluster.Nodes {
			if node.IsLive && !node.HasReported {
				pending = append(pending, node.Report.Name+": has not reported")
			} else if !node.IsLive && node.Report.Role != pb.NodeRole_NODE_ROLE_GATEWAY {
				absentNames = append(absentNames, node.Report.Name)
			}
		}
		if index := slices.IndexFunc(status.Checks, func(check Check) bool { return check.Code == health.CodeSecretPurging }); index >= 0 {
			pending = append(pending, status.Checks[index].Details...)
		}
		if len(pending) == 0 {
			return absentNames, listFailedDisks(status.Cluster.Nodes), nil
		}
		if paths := listKeptKeyPaths(status.Cluster.Nodes); len(paths) > 0 && time.Since(startedAt) > keptFileTimeout {
			return nil, nil, fmt.Errorf("these files may hold the old wrapped key, and also the last copy of lost writes:\n%s\n"+
				"Delete them, or move them off the hosts, and repeat the command", strings.Join(paths, "\n"))
		}
		if time.Since(startedAt) > purgeTimeout || clock.WaitForDuration(ctx, rotationPollInterval) != nil {
			return nil, nil, fmt.Errorf("nodes have not finished within %v:\n%s", purgeTimeout, strings.Join(pending, "\n"))
		}
	}
}

// getWrappedKey returns the wrapped cluster key of the system range.
func (c *Client) getWrappedKey(ctx context.Context) ([]byte, error) {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetWrappedClusterKey{GetWrappedClusterKey: &pb.Empty{}}}
	result, err := c.Metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
	return result.GetState().GetWrappedClusterKey(), err
}

// GetDataKeyState reports whether a former secret reveals the key of new objects.
func (c *Client) GetDataKeyState(ctx context.Context) (clusterkey.DataKeyState, error) {
	wrapped, err := c.getWrappedKey(ctx)
	return clusterkey.DescribeDataKeys(wrapped).GetState(), err
}

// GetClusterKey returns the key that encrypts objects and the archive.
func (c *Client) GetClusterKey(ctx context.Context) (*clusterkey.Key, error) {
	wrapped, err := c.getWrappedKey(ctx)
	if err != nil {
		return nil, err
	}
	return c.Credentials.UnwrapKey(wrapped)
}
