package controller

import (
	"context"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// logUnknownOutcome records an operator's change during which the term has ended. It may take effect in the next term.
func (t *controllerTerm) logUnknownOutcome(request *pb.ControlRequest) {
	var details []any
	switch operation := request.Operation.(type) {
	case *pb.ControlRequest_ChangeBucket:
		if change := operation.ChangeBucket; change.GetSetMaxRetention() == nil && !buckets.IsQuotaChange(change) && !buckets.IsTenantChange(change) &&
			!buckets.IsFeedChange(change) && change.GetSetMinRetention() == nil && change.GetSetAccountId() == "" {
			return
		}
		change := operation.ChangeBucket.CloneVT()
		if added := change.GetChangeNotifications().GetAddWebhook(); added != nil {
			added.Url, added.SigningKey, added.SealedSigningKey = "", nil, nil
		}
		details = []any{"change", change}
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
	case *pb.ControlRequest_Initialize, *pb.ControlRequest_FinalizeUpgrade, *pb.ControlRequest_RotateSecret, *pb.ControlRequest_ResumeDeletions,
		*pb.ControlRequest_EndQuarantine, *pb.ControlRequest_ImportKeys:
	default:
		return
	}
	message := request.ProtoReflect()
	name := message.WhichOneof(message.Descriptor().Oneofs().ByName("operation")).Name()
	t.term.LogAudit("change has an unknown outcome", append([]any{"operation", string(name)}, details...)...)
}

func (t *controllerTerm) initializeCluster(ctx context.Context, request *pb.Initialize) (*pb.ControlResponse, error) {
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
	command.RootKey.Grants = systemstate.ListRootGrants()
	var err error
	if command.RootKey, err = t.keys.SealAccessKey(command.RootKey); err != nil {
		return nil, err
	}
	if err := t.term.WaitUntilSampled(ctx); err != nil {
		return nil, err
	}
	if err := t.timeline.CompareInitialTime(request.GetCallerWallUs()); err != nil {
		return nil, err
	}
	if t.term.GetSettings() == nil {
		if _, err := t.upgrader.RaiseClusterVersion(clusterversion.Latest); err != nil {
			return nil, err
		}
	}
	result, err := t.term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_Initialize{Initialize: command}})
	if err != nil {
		return nil, err
	}
	t.term.LogAudit("init requested", "root_access_key", result.AccessKey.GetId(), "settings", result.State.Settings)
	response := &pb.ControlResponse{Settings: result.State.Settings}
	if result.AccessKey != nil {
		response.AccessKeys = []*pb.AccessKey{result.AccessKey}
	}
	return response, t.keys.OpenAccessKeys(response.AccessKeys...)
}

func (t *controllerTerm) updateSettings(ctx context.Context, settings *pb.Settings, requestID []byte) (*pb.Settings, error) {
	if err := systemstate.ValidateLifecycleDay(t.term.GetSettings(), settings); err != nil {
		return nil, err
	}
	if settings.GetFeedRetentionUs() != 0 || settings.GetFeedMaxSize() != 0 {
		if err := object.CheckFeedsSupported(t.term.GetClusterVersion()); err != nil {
			return nil, err
		}
	}
	if err := t.checkConversion(settings); err != nil {
		return nil, err
	}
	result, err := t.term.ProposeCommand(&pb.SystemCommand{RequestId: requestID, Operation: &pb.SystemCommand_PutSettings{PutSettings: settings}})
	if err != nil {
		return nil, err
	}
	t.term.LogAudit("settings changed", "settings", result.State.Settings)
	t.configWaiter.WaitForDistribution(ctx, result.State.ConfigVersion)
	return result.State.Settings, nil
}

// checkErasureCode judges the code of an update_settings request. The stored code always passes, so
// that it cannot block the other settings.
func (t *controllerTerm) checkErasureCode(request *pb.ControlRequest, stored *pb.Settings) error {
	code := request.GetUpdateSettings().GetErasureCode()
	if code.EqualVT(stored.GetErasureCode()) {
		return nil
	}
	if err := systemstate.ValidateParityCount(code); err != nil || request.AreNodesJoining {
		return err
	}
	if name := t.nodes.FindAwaitedNode(pb.NodeRole_NODE_ROLE_STORAGE); name != "" {
		return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
	}
	return t.volumes.CheckErasureCode(code)
}
