package objectstate

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// WouldOnlyAddRecords reports whether command neither repeats a request with a recorded outcome nor deletes a version in the
// state of view. With countsDeletions, a deletion counts as an addition, of tombstones. It is a hint, and does not close the view.
func WouldOnlyAddRecords(view statemachine.View, key keys.RangeKey, command *pb.Command, countsDeletions bool) (bool, error) {
	r, err := newViewReader(view)
	if err != nil {
		return false, err
	}
	partNumber, bodyMD5 := command.GetCommitPart().GetPart().GetNumber(), command.GetPutObject().GetPart().GetMd5()
	record, _ := r.findPartToken(key, command.Token, partNumber, bodyMD5, observeTime(r.state, command.Time).uptime)
	deletion := command.GetDeleteObject()
	wouldOnlyAdd := record == nil && (deletion == nil || countsDeletions || !r.wouldRemoveVersion(key, deletion.Version))
	return wouldOnlyAdd, r.releaseView()
}

// wouldRemoveVersion reports whether a deletion of id, unless it is rejected, does more than add or replace a delete marker.
func (r *reader) wouldRemoveVersion(key keys.RangeKey, id *pb.VersionID) bool {
	if !selectsCurrent(id) {
		v, _ := r.findVersion(key, id)
		return v != nil
	}
	v := r.getVersion(key, r.getHead(key).nullSequence)
	return v != nil && !v.isDeleteMarker && r.readBucket(key).GetVersioning() != pb.Versioning_VERSIONING_ENABLED
}
