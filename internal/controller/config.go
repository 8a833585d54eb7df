package controller

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// distributionTimeout bounds the wait for nodes to report a new configuration.
	distributionTimeout = 3 * membership.HeartbeatInterval
	// configExpiryDelay is the silence after which a node has stopped using its configuration.
	configExpiryDelay = 5 * time.Second
)

// logAudit records a change that an operator asked for.
func (t *term) logAudit(message string, attributes ...any) {
	auditlog.DeriveLogger(t.logger).Info(message, attributes...)
}

// logUnknownOutcome records an operator's change during which the term has ended. It may take effect in the next term.
func (t *term) logUnknownOutcome(request *pb.ControlRequest) {
	var details []any
	switch operation := request.Operation.(type) {
	case *pb.ControlRequest_ChangeBucket:
		if change := operation.ChangeBucket; change.GetSetMaxRetention() == nil && !isQuotaChange(change) && !isTenantChange(change) {
			return
		}
		details = []any{"change", operation.ChangeBucket}
	case *pb.ControlRequest_ChangeAccessKey:
		change := operation.ChangeAccessKey.CloneVT()
		if created := change.GetCreate(); created != nil {
			created.Secret = ""
		}
		details = []any{"change", change}
	case *pb.ControlRequest_UpdateSettings, *pb.ControlRequest_SetNodeState, *pb.ControlRequest_ConfirmClock:
		details = []any{"change", operation}
	case *pb.ControlRequest_RollBackKeys:
		details = []any{"bucket", operation.RollBackKeys.GetBucketName()}
	case *pb.ControlRequest_Initialize, *pb.ControlRequest_FinalizeUpgrade, *pb.ControlRequest_RotateSecret, *pb.ControlRequest_ResumeDeletions:
	default:
		return
	}
	message := request.ProtoReflect()
	name := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")).Name()
	t.logAudit("change has an unknown outcome", append([]any{"operation", string(name)}, details...)...)
}

func (t *term) initializeCluster(ctx context.Context, request *pb.Initialize) (*pb.ControlResponse, error) {
	command := &pb.Initialize{Settings: request.GetSettings(), RootKey: request.GetRootKey().CloneVT()}
	if command.Settings == nil {
		command.Settings = systemstate.GetDefaultSettings()
	}
	if err := systemstate.ValidateParityCount(command.Settings.ErasureCode); err != nil {
		return nil, err
	}
	if command.RootKey == nil {
		command.RootKey = systemstate.NewAccessKey("root")
	}
	command.RootKey.Grants = []*pb.Grant{{Bucket: "*", Actions: []string{"*"}}}
	var err error
	if command.RootKey, err = t.sealAccessKey(command.RootKey); err != nil {
		return nil, err
	}
	if err := t.waitForEvent(ctx, t.sampled); err != nil {
		return nil, err
	}
	if err := t.compareInitialTime(request.GetCallerWallUs()); err != nil {
		return nil, err
	}
	if t.GetSettings() == nil {
		if _, err := t.raiseClusterVersion(clusterversion.Latest); err != nil {
			return nil, err
		}
	}
	result, err := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_Initialize{Initialize: command}})
	if err != nil {
		return nil, err
	}
	t.logAudit("init requested", "root_access_key", result.AccessKey.GetId(), "settings", result.State.Settings)
	response := &pb.ControlResponse{Settings: result.State.Settings}
	if result.AccessKey != nil {
		response.AccessKeys = []*pb.AccessKey{result.AccessKey}
	}
	return response, t.openAccessKeys(response.AccessKeys...)
}

func (t *term) updateSettings(ctx context.Context, settings *pb.Settings, requestID []byte) (*pb.Settings, error) {
	if err := systemstate.ValidateLifecycleDay(t.GetSettings(), settings); err != nil {
		return nil, err
	}
	result, err := t.proposeCommand(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_PutSettings{PutSettings: settings}})
	if err != nil {
		return nil, err
	}
	t.logAudit("settings changed", "settings", result.State.Settings)
	t.waitForDistribution(ctx, result.State.ConfigVersion)
	return result.State.Settings, nil
}

func (t *term) changeAccessKey(ctx context.Context, change *pb.AccessKeyChange, requestID []byte) ([]*pb.AccessKey, error) {
	logged := change
	if created := change.GetCreate(); created != nil {
		sealed, err := t.sealAccessKey(created)
		if err != nil {
			return nil, err
		}
		logged = &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: sealed}}
	}
	command := &pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_ChangeAccessKey{ChangeAccessKey: logged}}
	if change.GetGrant() != nil {
		if err := t.prepareGrant(command); err != nil {
			return nil, err
		}
	}
	if changesValidity(change) {
		if err := t.requireThirdVersion(command, "disabling or expiring a key"); err != nil {
			return nil, err
		}
	}
	result, err := t.proposeCommand(command)
	if err != nil {
		return nil, err
	}
	key := result.AccessKey
	t.logAudit("access key changed", "access_key", key.Id, "name", key.Name, "is_created", change.GetCreate() != nil,
		"granted", change.GetGrant(), "revoked", change.GetRevoke(), "is_deleted", change.GetDelete(), "is_disabled", key.IsDisabled,
		"expires_at_us", key.ExpiresAtUs)
	if created := change.GetCreate(); created != nil {
		// A node asks the controller about a key that it does not know, so there is nothing to wait for.
		key.Secret = created.Secret
	} else {
		t.waitForDistribution(ctx, result.State.ConfigVersion)
	}
	return []*pb.AccessKey{key}, nil
}

func changesValidity(change *pb.AccessKeyChange) bool {
	switch change.GetChange().(type) {
	case *pb.AccessKeyChange_SetDisabled, *pb.AccessKeyChange_SetExpiresAtUs:
		return true
	default:
		return change.GetCreate().GetExpiresAtUs() != 0 || change.GetCreate().GetIsDisabled()
	}
}

func (t *term) recordKeyUses(uses *pb.KeyUses) error {
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_RecordKeyUses{RecordKeyUses: uses}}
	err := t.requireThirdVersion(command, "the last use of a key")
	if err == nil {
		_, err = t.proposeCommand(command)
	}
	return err
}

// requireThirdVersion sets the required version of a command that uses feature, or refuses it.
func (t *term) requireThirdVersion(command *pb.SystemCommand, feature string) error {
	if version := t.confirmed.Load().config.GetClusterVersion(); version < clusterversion.Version3 {
		return object.NewError(object.InvalidRequest,
			"%s needs cluster version %d, but the cluster has version %d: run `rangestore upgrade finalize`", feature, clusterversion.Version3, version)
	}
	command.RequiredVersion = clusterversion.Version3
	return nil
}

// waitForDistribution lets the operator rely on a change as soon as the command returns.
func (t *term) waitForDistribution(ctx context.Context, version uint64) {
	t.waitForConfigReports(ctx, version, livenessTimeout, distributionTimeout)
}

// waitForConfigReports waits, for at most timeout, until every node has reported version or has been silent for maxSilence.
func (t *term) waitForConfigReports(ctx context.Context, version uint64, maxSilence, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	for !t.nodes.isConfigDistributed(version, maxSilence) && time.Now().Before(deadline) && ctx.Err() == nil {
		if !t.sleepFor(20 * time.Millisecond) {
			return
		}
	}
}
