// Package systemstate applies committed commands to the system range and the volume ranges, and
// reads their records.
//
// Invariants:
//
//  1. Results and mutations depend only on the records and the command.
//  2. Only the controller named by the last begin_term changes the system range.
//  3. Uptime never decreases. Wall time may.
//  4. A bucket has at most one pending change. A configuration is published only after the
//     controller has reported that every range of the bucket has it, and each step of a change has
//     a higher generation than the step before.
//  5. A bucket ID is used once. A bucket has the request tokens of all earlier buckets of its name, except those that
//     its predecessor_ids still have.
//  6. A request ID has one outcome, and a token ID one request, for at least outcomeEpochDuration of uptime.
//  7. The grants on a bucket's name end with the bucket, except those of keys that may create it. From cluster
//     version 3, a grant covers a later bucket of that name only if its own key creates it; see object.NamedGrant.
//  8. After a recovery, the configuration version and every generation continue above those that lost commands can have used.
//  9. An account exists while a bucket, also a pending one, or a key names it. An attached policy exists.
package systemstate

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// CommandSchema describes the commands that this build can apply to the system range and the volume ranges.
var CommandSchema = clusterversion.NewSchema(&pb.SystemCommand{})

var commandGate = clusterversion.NewGate(&pb.SystemCommand{})

// CheckCommand is replica.Options.CheckCommand for the system range and the volume ranges. rangeState may be nil.
// Only the command that raises the cluster version may require the new one.
func CheckCommand(encoded []byte, clusterVersion clusterversion.Version, rangeState []byte) error {
	if len(rangeState) > 0 {
		clusterVersion = max(clusterVersion, clusterversion.Version(rangeState[0]))
	}
	err := commandGate.CheckMessage(encoded, clusterVersion)
	if !errors.Is(err, clusterversion.ErrNotFinalized) {
		return err
	}
	command := &pb.SystemCommand{}
	if err := command.UnmarshalVT(encoded); err != nil {
		return err
	}
	return commandGate.CheckMessage(encoded, max(clusterVersion, command.GetRaiseClusterVersion()))
}

type machine struct {
	span keys.Span
	// formatVersion is the first byte of the range state: the highest version that an applied command has required.
	formatVersion clusterversion.Version
	// recoveryEpoch follows it as a varint, unless it is 0.
	recoveryEpoch uint64
	// isLossAcknowledged is one more byte, if it is set.
	isLossAcknowledged bool
}

// NewMachine is the statemachine.Factory of the system and volume key spaces. Commands are
// marshaled pb.SystemCommand, and results pb.SystemResult.
func NewMachine(span keys.Span, state []byte) (statemachine.Machine, error) {
	formatVersion := clusterversion.Version1
	if len(state) > 0 {
		formatVersion = clusterversion.Version(state[0])
	}
	if formatVersion > clusterversion.Latest {
		return nil, fmt.Errorf("%w: range at %v has format version %d, but this build reads only up to version %d",
			clusterversion.ErrUnsupported, span.Start, formatVersion, clusterversion.Latest)
	}
	return &machine{span: span, formatVersion: formatVersion, recoveryEpoch: DecodeRecoveryEpoch(state),
		isLossAcknowledged: IsLossAcknowledged(state)}, nil
}

func (m *machine) Apply(batch *pebble.Batch, key keys.RangeKey, encoded []byte, _ bool) ([]byte, error) {
	command := &pb.SystemCommand{}
	if err := CommandSchema.DecodeCommand(encoded, command); err != nil {
		return nil, fmt.Errorf("apply command for key %s: %w", key, err)
	}
	m.formatVersion = max(m.formatVersion, command.RequiredVersion)
	transaction := &transaction{batch: batch}
	if mark := command.GetMarkRecovered(); mark != nil {
		m.markRecovered(transaction, mark)
		return []byte{}, transaction.err
	}
	if epoch := command.GetAcknowledgeLoss(); epoch != 0 {
		m.isLossAcknowledged = m.isLossAcknowledged || epoch == m.recoveryEpoch
		return (&pb.SystemResult{RangeEndKey: m.span.End}).MarshalVT()
	}
	result, rejection := transaction.applyCommand(key, command)
	if transaction.err != nil {
		return nil, transaction.err
	}
	return makeResult(result, rejection).MarshalVT()
}

func (m *machine) EncodeState() []byte {
	state := []byte{byte(m.formatVersion)}
	if m.recoveryEpoch != 0 {
		state = binary.AppendUvarint(state, m.recoveryEpoch)
	}
	if m.isLossAcknowledged {
		state = append(state, 1)
	}
	return state
}

func (*machine) Split(*pebble.Batch, keys.RangeKey) error { return nil }

func (*machine) FinishEntry(*pebble.Batch) error { return nil }

func (*machine) OptimizeRecords(*pebble.DB) error { return nil }

func makeResult(result *pb.SystemResult, rejection error) *pb.SystemResult {
	if result == nil {
		result = &pb.SystemResult{}
	}
	if rejection != nil {
		result.Error = object.EncodeError(rejection)
	}
	return result
}

// applyCommand returns a result or a rejection. Storage failures are in t.err.
func (t *transaction) applyCommand(key keys.RangeKey, command *pb.SystemCommand) (*pb.SystemResult, error) {
	if key.GetSpace() == keys.SpaceVolume {
		return nil, t.putVolume(key, command.GetPutVolume())
	}

	t.state = &pb.SystemState{}
	t.getRecord(makeRecordKey(kindState, ""), t.state)
	if command.RequiredVersion != 0 && !t.state.HasBucketHeaders {
		t.buildBucketHeaders()
	}
	if command.GetBeginTerm() != nil && command.ControllerId != 0 {
		t.state.ControllerId = command.ControllerId
		return t.putState(), nil
	}
	if command.ControllerId == 0 || command.ControllerId != t.state.ControllerId {
		return &pb.SystemResult{IsDeposed: true}, object.NewError(object.Conflict,
			"command from controller %016x, but the current controller is %016x", command.ControllerId, t.state.ControllerId)
	}
	if outcome := t.getOutcome(command.RequestId); outcome != nil {
		return outcome, nil
	}
	result := makeResult(t.applyOperation(command))
	t.putOutcome(command.RequestId, result)
	return result, nil
}

func (t *transaction) applyOperation(command *pb.SystemCommand) (*pb.SystemResult, error) {
	switch operation := command.Operation.(type) {
	case *pb.SystemCommand_PutSample:
		return t.putSample(operation.PutSample), nil
	case *pb.SystemCommand_Initialize:
		return t.initializeCluster(operation.Initialize)
	case *pb.SystemCommand_PutSettings:
		return t.putSettings(operation.PutSettings)
	case *pb.SystemCommand_ChangeAccessKey:
		return t.changeAccessKey(operation.ChangeAccessKey)
	case *pb.SystemCommand_ChangeAccount:
		return t.changeAccount(operation.ChangeAccount)
	case *pb.SystemCommand_ImportAccess:
		return t.importAccess(operation.ImportAccess), nil
	case *pb.SystemCommand_PutUsage:
		t.putUsage(operation.PutUsage)
		return nil, nil
	case *pb.SystemCommand_AddBucketHistories:
		t.addBucketHistories(operation.AddBucketHistories)
		return nil, nil
	case *pb.SystemCommand_RecordKeyUses:
		t.recordKeyUses(operation.RecordKeyUses)
		return nil, nil
	case *pb.SystemCommand_RaiseClusterVersion:
		return t.raiseClusterVersion(operation.RaiseClusterVersion), nil
	case *pb.SystemCommand_CreateClusterKey:
		return t.createClusterKey(operation.CreateClusterKey), nil
	case *pb.SystemCommand_ReplaceWrappedKey:
		return t.replaceWrappedKey(operation.ReplaceWrappedKey)
	case *pb.SystemCommand_SealAccessSecrets:
		return t.sealAccessSecrets(operation.SealAccessSecrets), nil
	case *pb.SystemCommand_RegisterNode:
		return t.registerNode(operation.RegisterNode), nil
	case *pb.SystemCommand_RetireNode:
		t.retireNode(operation.RetireNode)
		return nil, nil
	case *pb.SystemCommand_RemoveNode:
		t.deleteRecord(makeRecordKey(kindNode, operation.RemoveNode))
		return nil, nil
	case *pb.SystemCommand_PutFences:
		t.state.Fences = operation.PutFences.GetFences()
		t.putState()
		return nil, nil
	case *pb.SystemCommand_AddGrowthSample:
		t.addGrowthSample(operation.AddGrowthSample)
		return nil, nil
	case *pb.SystemCommand_PutWitnessSet:
		if put := operation.PutWitnessSet; put.GetSet().GetVersion() > t.state.WitnessSet.GetVersion() {
			t.state.WitnessSet, t.state.Fences = put.Set, put.Fences
			t.putState()
		}
		return nil, nil
	case *pb.SystemCommand_ChangeSites:
		return t.changeSites(operation.ChangeSites)
	case *pb.SystemCommand_SetNodeState:
		return t.setNodeState(operation.SetNodeState)
	case *pb.SystemCommand_BeginBucketChange:
		return t.beginBucketChange(operation.BeginBucketChange)
	case *pb.SystemCommand_QueueBucketChange:
		return t.queueBucketChange(operation.QueueBucketChange)
	case *pb.SystemCommand_DequeueBucketChange:
		t.dequeueChange(operation.DequeueBucketChange)
		return nil, nil
	case *pb.SystemCommand_AdvanceBucketChange:
		return t.advanceBucketChange(operation.AdvanceBucketChange), nil
	case *pb.SystemCommand_EndInheritance:
		t.endInheritance(operation.EndInheritance)
		return nil, nil
	case *pb.SystemCommand_AdvanceRecovery:
		return t.advanceRecovery(operation.AdvanceRecovery), nil
	case *pb.SystemCommand_ReconcileBucket:
		return t.reconcileBucket(operation.ReconcileBucket), nil
	case *pb.SystemCommand_DeleteFindings:
		t.deleteFindings(operation.DeleteFindings)
		return nil, nil
	default:
		return nil, object.NewError(object.InvalidArgument, "the system range does not accept operation %T", operation)
	}
}

func (t *transaction) putState() *pb.SystemResult {
	t.putRecord(makeRecordKey(kindState, ""), t.state)
	return &pb.SystemResult{State: t.state}
}

// putSample stores absolute values, so a duplicate or reordered sample adds no uptime.
func (t *transaction) putSample(sample *pb.TimeSample) *pb.SystemResult {
	if t.state.Sample == nil || sample.GetUptimeUs() > t.state.Sample.UptimeUs {
		previousEpoch := getOutcomeEpoch(t.state)
		t.state.Sample = sample
		t.expireOutcomes(previousEpoch)
	}
	return t.putState()
}
