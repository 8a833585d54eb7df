package systemstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (t *transaction) putVolume(key keys.RangeKey, volume *pb.Volume) error {
	if volume == nil || !bytes.Equal(key, keys.MakeVolumeKey(volume.Id)) {
		return object.NewError(object.InvalidArgument, "the command for key %v is not a put_volume of that key", key)
	}
	recordKey, stored := keys.AppendRecordKey(nil, keys.ColumnVolume, key), &pb.Volume{}
	if t.getRecord(recordKey, stored) && stored.EqualVT(volume) {
		return nil
	}
	if volume.Generation != stored.Generation+1 {
		return object.NewError(object.Conflict, "put volume %d with generation %d: the stored generation is %d",
			volume.Id, volume.Generation, stored.Generation)
	}
	t.putRecord(recordKey, volume)
	return nil
}
