package metadata

import (
	"errors"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

// checkSpace returns object.StorageFull for a command that the fullest required disk of its range does not admit; see
// isRestrictedOnFullDisk. A retry whose token has an outcome is never refused.
// Any other error is that of the read, such as a *replica.RedirectError.
func (s *service) checkSpace(key keys.RangeKey, body []byte) error {
	if s.FindFullStore == nil || key.GetSpace() != keys.SpaceObject {
		return nil
	}
	address := s.FindFullStore(key)
	if address == "" {
		return nil
	}
	// Apply rejects a command that cannot be decoded.
	command := new(pb.Command)
	level := s.Store.GetSpaceLevel(key)
	if isRestricted := command.UnmarshalVT(body) == nil && isRestrictedOnFullDisk(command, level); !isRestricted {
		return nil
	}
	view, err := s.Store.ReadLocal(key)
	wouldOnlyAdd := false
	if err == nil {
		wouldOnlyAdd, err = objectstate.WouldOnlyAddRecords(view, key, command, level == replica.SpaceExhausted)
		err = errors.Join(err, view.Iterator.Close())
	}
	if err != nil {
		return err
	}
	if wouldOnlyAdd {
		return object.NewError(object.StorageFull, "the metadata disk of %s is full", address)
	}
	return nil
}

// isRestrictedOnFullDisk lists the commands that pass on a full disk, and leaves the last space to those that free some. Even a
// rejected request stores the outcome of its token. Deletions that remove a version pass until replica.SpaceExhausted.
func isRestrictedOnFullDisk(command *pb.Command, level replica.SpaceLevel) bool {
	switch operation := command.Operation.(type) {
	case *pb.Command_DeleteObject:
		return level >= replica.SpaceCritical
	case *pb.Command_PutTags:
		return level >= replica.SpaceLow || level == replica.SpaceCritical && len(operation.PutTags.GetTags()) > 0
	case *pb.Command_CompleteUpload, *pb.Command_PutRetention, *pb.Command_PutLegalHold, *pb.Command_CheckPrecondition,
		*pb.Command_RejectRequest, *pb.Command_InheritTokens, *pb.Command_RollBackKeys, *pb.Command_RenewToken:
		return level >= replica.SpaceLow
	case *pb.Command_AbortUpload:
		return level == replica.SpaceExhausted
	case *pb.Command_Link:
		return isLinkCommandRestricted(operation.Link, level)
	case *pb.Command_ConfigureBucket:
		// The controller has admitted the change. A refusal would keep it pending, and with it every revocation for the bucket.
		return false
	case *pb.Command_AdvanceFloor, *pb.Command_RemoveGarbage, *pb.Command_ExpireRecords, *pb.Command_ApplyLifecycle,
		*pb.Command_RaiseSequence, *pb.Command_BackfillUsage, *pb.Command_ResumeRange, *pb.Command_MoveChunk, *pb.Command_MarkRecovered,
		*pb.Command_ReconcileRange, *pb.Command_ResumeDeletions, *pb.Command_RecountUsage, *pb.Command_Feed, *pb.Command_EndQuarantine,
		*pb.Command_ChangeDelegation:
		return false
	default:
		return true
	}
}

// isLinkCommandRestricted stops a link or an import at the level that refuses delete markers. A promotion still passes.
func isLinkCommandRestricted(command *pb.LinkCommand, level replica.SpaceLevel) bool {
	switch command.GetOperation().(type) {
	case *pb.LinkCommand_ResetInbox, *pb.LinkCommand_FinishPages, *pb.LinkCommand_SkipVersion, *pb.LinkCommand_DropCopies,
		*pb.LinkCommand_ResolveDiverged, *pb.LinkCommand_ConfirmRange:
		return false
	case *pb.LinkCommand_ApplyPage:
		// Reads of the bucket wait until the released pages are applied.
		return level == replica.SpaceExhausted
	case *pb.LinkCommand_SealCopy:
		return level >= replica.SpaceLow
	default:
		return level >= replica.SpaceCritical
	}
}
