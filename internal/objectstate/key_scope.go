package objectstate

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Field numbers of operations of pb.Command, and of Query.list.
const (
	putObjectField      = 4
	createUploadField   = 5
	completeUploadField = 7
	deleteObjectField   = 9
	applyLifecycleField = 18
	rollBackKeysField   = 71
	queryListField      = 3
)

// DatesVersions reports whether the time of an encoded command can become that of a version or of its removal.
func DatesVersions(command []byte) bool {
	return hasAnyField(command, putObjectField, createUploadField, completeUploadField, deleteObjectField, linkField) || ChangesSeveralKeys(command)
}

// ChangesSeveralKeys reports whether an encoded command can change the versions of other keys than the one it is sent to.
func ChangesSeveralKeys(command []byte) bool {
	return hasAnyField(command, applyLifecycleField, rollBackKeysField)
}

// GetListedSpan returns the keys that an encoded listing or read of an outbox from startKey can return, or nil for any other query.
func GetListedSpan(startKey keys.RangeKey, encoded []byte) *keys.Span {
	bucketID, _, isObjectKey := startKey.ParseObjectKey()
	if !isObjectKey || !hasAnyField(encoded, queryListField, feedField) {
		return nil
	}
	query := &pb.Query{}
	if query.UnmarshalVT(encoded) != nil {
		return nil // RunQuery reports the error.
	}
	if request := query.GetFeed().GetReadOutbox(); request != nil {
		return &keys.Span{Start: startKey, End: request.EndKey}
	} else if query.GetList() == nil {
		return nil
	}
	prefix := keys.MakeObjectKey(bucketID, query.GetList().GetPrefix())
	return &keys.Span{Start: selectGreater(startKey, prefix), End: keys.GetPrefixEnd(prefix)}
}

// RequestsRound reports whether an encoded query is pb.FeedQuery.request_round, and the bucket of key has a feed.
func RequestsRound(view statemachine.View, key keys.RangeKey, encoded []byte) bool {
	if !hasAnyField(encoded, feedField) {
		return false
	}
	query := &pb.Query{}
	if query.UnmarshalVT(encoded) != nil || !query.GetFeed().GetRequestRound() {
		return false
	}
	r, err := newViewReader(view)
	if err != nil {
		return false // RunQuery reports the error.
	}
	feedErr := r.checkFeedEnabled(r.readBucket(key))
	return r.releaseView() == nil && feedErr == nil
}

// OmitsVersionTag reports whether an encoded query selects a version that has a tag by its sequence alone.
func OmitsVersionTag(view statemachine.View, key keys.RangeKey, encoded []byte) bool {
	query := &pb.Query{}
	if key.GetSpace() != keys.SpaceObject || query.UnmarshalVT(encoded) != nil {
		return false
	}
	id := query.GetGetObject().GetVersion()
	if id.GetSequence() == 0 || id.Tag != 0 {
		return false
	}
	r, err := newViewReader(view)
	if err != nil {
		return false // RunQuery reports the error.
	}
	v := r.getVersion(key, id.Sequence)
	return r.releaseView() == nil && v != nil && v.tag != 0
}

// hasAnyField reports whether an encoded message has one of numbers before its first malformed field.
func hasAnyField(encoded []byte, numbers ...protowire.Number) bool {
	for {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || slices.Contains(numbers, number) {
			return size >= 0
		}
		encoded = encoded[size:]
	}
}
