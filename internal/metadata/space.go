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

// isRestrictedOnFullDisk leaves the last space to the requests that free some. Even a rejected request stores the outcome of its token.
// Deletions that remove a version pass until replica.SpaceExhausted.
func isRestrictedOnFullDisk(command *pb.Command, level replica.SpaceLevel) bool {
	switch operation := command.Operation.(type) {
	case *pb.Command_PutObject, *pb.Command_CreateUpload, *pb.Command_CommitPart:
		return true
	case *pb.Command_DeleteObject:
		return level >= replica.SpaceCritical
	case *pb.Command_PutTags:
		return level >= replica.SpaceLow || level == replica.SpaceCritical && len(operation.PutTags.GetTags()) > 0
	case *pb.Command_CompleteUpload, *pb.Command_PutRetention, *pb.Command_PutLegalHold, *pb.Command_CheckPrecondition,
		*pb.Command_RejectRequest, *pb.Command_InheritTokens, *pb.Command_RollBackKeys:
		return level >= replica.SpaceLow
	case *pb.Command_AbortUpload:
		return level == replica.SpaceExhausted
	default:
		return false
	}
}
