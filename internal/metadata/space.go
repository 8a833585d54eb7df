package metadata

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkSpace returns object.StorageFull for a command that adds an object, an upload or a part to a range
// for which FindFullStore names a store. The remaining space is for deletions, completions and locks.
func (s *service) checkSpace(key keys.RangeKey, body []byte) error {
	if s.FindFullStore == nil || key.GetSpace() != keys.SpaceObject {
		return nil
	}
	address := s.FindFullStore(key)
	if address == "" {
		return nil
	}
	// Apply rejects a command that cannot be decoded.
	if command := new(pb.Command); command.UnmarshalVT(body) == nil &&
		(command.GetPutObject() != nil || command.GetCreateUpload() != nil || command.GetCommitPart() != nil) {
		return object.NewError(object.StorageFull, "the metadata disk of %s is full", address)
	}
	return nil
}
