package controller

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// distributionTimeout bounds the wait for nodes to report a new configuration. A node that misses
// it stops using its old one after 5 s at the latest.
const distributionTimeout = 3 * membership.HeartbeatInterval

func (t *term) initializeCluster(ctx context.Context, request *pb.Initialize) (*pb.ControlResponse, error) {
	command := &pb.Initialize{Settings: request.GetSettings(), RootKey: request.GetRootKey().CloneVT()}
	if command.Settings == nil {
		command.Settings = systemstate.GetDefaultSettings()
	}
	if command.RootKey == nil {
		command.RootKey = systemstate.NewAccessKey("root")
	}
	command.RootKey.Grants = []*pb.Grant{{Bucket: "*", Actions: []string{"*"}}}
	if err := t.waitFor(ctx, t.sampled); err != nil {
		return nil, err
	}
	result, err := t.propose(&pb.SystemCommand{Operation: &pb.SystemCommand_Initialize{Initialize: command}})
	if err != nil {
		return nil, err
	}
	response := &pb.ControlResponse{Settings: result.State.Settings}
	if result.AccessKey != nil {
		response.AccessKeys = []*pb.AccessKey{result.AccessKey}
	}
	return response, nil
}

func (t *term) updateSettings(ctx context.Context, settings *pb.Settings, requestID []byte) (*pb.Settings, error) {
	result, err := t.propose(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_PutSettings{PutSettings: settings}})
	if err != nil {
		return nil, err
	}
	t.logger.Info("settings changed", "settings", result.State.Settings.String())
	t.waitForDistribution(ctx, result.State.ConfigVersion)
	return result.State.Settings, nil
}

func (t *term) changeAccessKey(ctx context.Context, change *pb.AccessKeyChange, requestID []byte) ([]*pb.AccessKey, error) {
	result, err := t.propose(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: change}})
	if err != nil {
		return nil, err
	}
	key := result.AccessKey
	t.logger.Info("access key changed", "id", key.Id, "name", key.Name, "grant_count", len(key.Grants), "is_deleted", change.GetDelete())
	if created := change.GetCreate(); created != nil {
		// A node asks the controller about a key that it does not know, so there is nothing to wait for.
		key.Secret = created.Secret
	} else {
		t.waitForDistribution(ctx, result.State.ConfigVersion)
	}
	return []*pb.AccessKey{key}, nil
}

// waitForDistribution lets the operator rely on a change as soon as the command returns.
func (t *term) waitForDistribution(ctx context.Context, version uint64) {
	deadline := time.Now().Add(distributionTimeout)
	for !t.nodes.isConfigDistributed(version) && time.Now().Before(deadline) && ctx.Err() == nil {
		if !t.sleep(20 * time.Millisecond) {
			return
		}
	}
}

func removeSecrets(accessKeys []*pb.AccessKey) []*pb.AccessKey {
	copies := make([]*pb.AccessKey, len(accessKeys))
	for index, key := range accessKeys {
		copies[index] = key.CloneVT()
		copies[index].Secret = ""
	}
	return copies
}
