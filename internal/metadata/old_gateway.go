package metadata

import (
	"errors"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
)

// checkOldRetentionChange returns object.ServiceUnavailable for a PutRetention of a gateway of the second release that apply would raise.
func (s *service) checkOldRetentionChange(key keys.RangeKey, body []byte) error {
	if key.GetSpace() != keys.SpaceObject {
		return nil
	}
	command := objectstate.DecodeOldRetentionChange(body)
	if command == nil {
		return nil
	}
	if _, isLeader := s.Store.LocateRange(key); !isLeader {
		return nil
	}
	view, err := s.Store.ReadLocal(key)
	wouldRaise := false
	if err == nil {
		wouldRaise, err = objectstate.WouldRaiseRetention(view, key, command)
		err = errors.Join(err, view.Iterator.Close())
	}
	if err != nil {
		return object.NewError(object.ServiceUnavailable, "read the retention of key %s: %v", key, err)
	}
	if wouldRaise {
		return object.NewError(object.ServiceUnavailable, "a retention below the bucket's default needs an upgraded gateway")
	}
	return nil
}
