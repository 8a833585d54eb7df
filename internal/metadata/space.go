package metadata

import (
	"errors"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkSpace returns object.StorageFull for a command that adds an object, an upload or a part to a range for which FindFullStore
// names a store. If that disk is critical, it also refuses tags, and deletions that remove no version. The remaining space is for
// other deletions, completions and locks. A retry whose token has an outcome is never refused.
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
	if isRestricted := command.UnmarshalVT(body) == nil && s.isRestrictedOnFullDisk(key, command); !isRestricted {
		return nil
	}
	view, err := s.Store.ReadLocal(key)
	wouldOnlyAdd := false
	if err == nil {
		wouldOnlyAdd, err = objectstate.WouldOnlyAddRecords(view, key, command)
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

func (s *service) isRestrictedOnFullDisk(key keys.RangeKey, command *pb.Command) bool {
	return command.GetPutObject() != nil || command.GetCreateUpload() != nil || command.GetCommitPart() != nil ||
		(command.GetDeleteObject() != nil || len(command.GetPutTags().GetTags()) > 0) && s.Store.HasCriticalStore(key)
}
