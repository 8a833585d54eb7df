package term

import (
	"errors"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// neverRefused is above every level of a disk.
	neverRefused = replica.SpaceExhausted + 1
	// maxSmallLifecycleSize bounds the rules that a critical disk accepts, because they can free space.
	maxSmallLifecycleSize = 16 << 10
	// maxSmallChangeSize bounds a bucket change together with the settings that it writes again. Larger ones could use up
	// the last space between two heartbeats.
	maxSmallChangeSize = 16 << 10
)

// SpaceSource returns the fullest metadata disk that its ranges cannot spare. A bucket change reaches ranges on any disk, and
// cannot be refused once it has begun.
type SpaceSource func() (address string, level replica.SpaceLevel)

// SetSpaceSource must precede Begin. Without a source, no command is refused for lack of space.
func (t *Term) SetSpaceSource(source SpaceSource) { t.findFullestDisk = source }

// checkSpace returns object.StorageFull for a command that the fullest disk does not admit, unless the command repeats
// an admitted request or takes rights away.
func (t *Term) checkSpace(command *pb.SystemCommand) error {
	refusalLevel := getRefusalLevel(command)
	if refusalLevel == neverRefused || t.findFullestDisk == nil {
		return nil
	}
	address, level := t.findFullestDisk()
	if level < min(refusalLevel, replica.SpaceLow) {
		return nil
	}
	var wouldOnlyAdd bool
	if err := t.ReadView(func(view statemachine.View) error {
		adjustedLevel, err := adjustRefusalLevel(view, systemstate.GetBucketChange(command), refusalLevel)
		if err != nil || level < adjustedLevel {
			return err
		}
		wouldOnlyAdd, err = systemstate.WouldOnlyAddRecords(view, command)
		return err
	}); err != nil || !wouldOnlyAdd {
		return err
	}
	return object.NewError(object.StorageFull, "the metadata disk of %s is full", address)
}

// adjustRefusalLevel lowers refusalLevel for a large change, and raises it for a stored one, whose client expects it to complete.
// change may be nil.
func adjustRefusalLevel(view statemachine.View, change *pb.BucketChange, refusalLevel replica.SpaceLevel) (replica.SpaceLevel, error) {
	if change == nil {
		return refusalLevel, nil
	}
	isStored, queueErr := systemstate.IsChangeStored(view, change)
	if isStored {
		refusalLevel = replica.SpaceExhausted
	}
	settingsSize, sizeErr := systemstate.ReadSettingsSize(view, change.Name)
	if settingsSize+change.SizeVT() > maxSmallChangeSize {
		refusalLevel = min(refusalLevel, replica.SpaceLow)
	}
	return refusalLevel, errors.Join(queueErr, sizeErr)
}

// getRefusalLevel returns the lowest level that refuses command. It lists the commands that pass on a critical disk.
// No request of a tenant is neverRefused, because each repetition stores an outcome; see systemstate.WouldOnlyAddRecords.
func getRefusalLevel(command *pb.SystemCommand) replica.SpaceLevel {
	switch operation := command.Operation.(type) {
	case *pb.SystemCommand_BeginTerm, *pb.SystemCommand_PutSample, *pb.SystemCommand_Initialize, *pb.SystemCommand_PutSettings,
		*pb.SystemCommand_ChangeAccessKey, *pb.SystemCommand_ChangeSites, *pb.SystemCommand_RaiseClusterVersion,
		*pb.SystemCommand_CreateClusterKey, *pb.SystemCommand_ReplaceWrappedKey, *pb.SystemCommand_SealAccessSecrets,
		*pb.SystemCommand_RegisterNode, *pb.SystemCommand_RemoveNode, *pb.SystemCommand_RetireNode, *pb.SystemCommand_SetNodeState,
		*pb.SystemCommand_AdvanceBucketChange, *pb.SystemCommand_DequeueBucketChange, *pb.SystemCommand_EndInheritance,
		*pb.SystemCommand_MarkRecovered, *pb.SystemCommand_AdvanceRecovery, *pb.SystemCommand_ReconcileBucket,
		*pb.SystemCommand_DeleteFindings, *pb.SystemCommand_AcknowledgeLoss, *pb.SystemCommand_PutFences,
		*pb.SystemCommand_PutWitnessSet, *pb.SystemCommand_AddGrowthSample, *pb.SystemCommand_PutUsage:
		return neverRefused
	case *pb.SystemCommand_RecordKeyUses, *pb.SystemCommand_AddBucketHistories, *pb.SystemCommand_ImportAccess:
		return replica.SpaceExhausted
	case *pb.SystemCommand_BeginBucketChange:
		return getBucketRefusalLevel(operation.BeginBucketChange.GetChange())
	case *pb.SystemCommand_QueueBucketChange:
		return getBucketRefusalLevel(operation.QueueBucketChange.GetChange())
	case *pb.SystemCommand_ChangeAccount:
		return getAccountRefusalLevel(operation.ChangeAccount)
	default:
		return replica.SpaceCritical
	}
}

func getBucketRefusalLevel(change *pb.BucketChange) replica.SpaceLevel {
	switch setting := change.GetChange().(type) {
	case *pb.BucketChange_ChangeLink, *pb.BucketChange_SetQuotaBytes, *pb.BucketChange_SetQuotaState, *pb.BucketChange_RefreshAccountLimits,
		*pb.BucketChange_SetTenant, *pb.BucketChange_SetMaxRetention:
		return neverRefused
	case *pb.BucketChange_Delete, *pb.BucketChange_SetFeatureRemoval:
		return replica.SpaceExhausted
	case *pb.BucketChange_SetVersioning, *pb.BucketChange_SetObjectLock, *pb.BucketChange_SetMinRetention:
		return replica.SpaceLow
	case *pb.BucketChange_SetPolicy:
		return replica.SpaceExhausted // The new policy may deny more.
	case *pb.BucketChange_SetLifecycle:
		if size := setting.SetLifecycle.SizeVT(); size == 0 {
			return replica.SpaceExhausted
		} else if size <= maxSmallLifecycleSize {
			return replica.SpaceLow
		}
	case *pb.BucketChange_SetFeed:
		if !setting.SetFeed {
			return neverRefused
		}
	case *pb.BucketChange_ChangeNotifications:
		if setting.ChangeNotifications.GetRemoveWebhook() != "" {
			return neverRefused
		} else if rules := setting.ChangeNotifications.GetSetRules(); rules != nil && len(rules.Rules) == 0 {
			return replica.SpaceExhausted
		}
	case *pb.BucketChange_SetTags, *pb.BucketChange_SetCors, *pb.BucketChange_SetEncryption:
		if change.GetSetTags().SizeVT()+change.GetSetCors().SizeVT()+change.GetSetEncryption().SizeVT() == 0 {
			return replica.SpaceExhausted
		}
	}
	return replica.SpaceCritical
}

func getAccountRefusalLevel(change *pb.AccountChange) replica.SpaceLevel {
	switch operation := change.GetChange().(type) {
	case *pb.AccountChange_UpdateSettings, *pb.AccountChange_SetQuotaState, *pb.AccountChange_Delete:
		return neverRefused
	case *pb.AccountChange_ChangeKey:
		if key := operation.ChangeKey; key.GetSetExpiresAtUs() != 0 {
			return neverRefused
		} else if key.GetDelete() || key.GetSetDisabled() {
			return replica.SpaceExhausted
		}
		return replica.SpaceLow // A revoked key needs a successor.
	case *pb.AccountChange_ChangeIdentities:
		if identities := operation.ChangeIdentities; identities.GetUser().GetRevision() != 0 || identities.GetPolicy().GetRevision() != 0 {
			return replica.SpaceExhausted // The user or the policy exists, and may lose rights.
		}
	}
	return replica.SpaceCritical
}
