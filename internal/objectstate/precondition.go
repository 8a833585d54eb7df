package objectstate

import (
	"crypto/md5"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const anyETag = "*"

// evaluatePrecondition tests precondition against target, which has sequence 0 if it is absent.
// consumesETag means that If-Match named the ETag of target.
func evaluatePrecondition(precondition *pb.Precondition, target *summary) (consumesETag bool, err error) {
	ifMatch, ifNoneMatch := precondition.GetIfMatch(), precondition.GetIfNoneMatch()
	if len(ifMatch)+len(ifNoneMatch) == 0 {
		return false, nil
	}
	if target.sequence == 0 || target.isDeleteMarker {
		if len(ifMatch) > 0 {
			return false, object.NewError(object.NoSuchKey, "If-Match is set, but the object does not exist")
		}
		return false, nil
	}
	actual := string(object.AppendETag(nil, target.etag.digest[:], target.etag.partCount))
	consumesETag = slices.Contains(ifMatch, actual)
	if len(ifMatch) > 0 && !consumesETag && !slices.Contains(ifMatch, anyETag) {
		return false, object.NewError(object.PreconditionFailed, object.IfMatchFailureMessage)
	}
	if slices.Contains(ifNoneMatch, anyETag) || slices.Contains(ifNoneMatch, actual) {
		return false, object.NewError(object.PreconditionFailed, "If-None-Match matches the existing object")
	}
	return consumesETag, nil
}

func makeETagSuffix(value etag) []byte {
	return binary.BigEndian.AppendUint16(value.digest[:], uint16(value.partCount))
}

// consumeETag marks the ETag of the current version, so that no other write wins against it.
func (t *transaction) consumeETag(h *head) {
	t.setRecord(keys.ColumnETag, h.key, makeETagSuffix(h.current.etag), nil)
	h.hasConsumedETags, h.unrecordedETag = true, h.current.etag
}

func (t *transaction) isConsumed(h *head, value etag) bool {
	return h.hasConsumedETags && t.hasRecord(keys.ColumnETag, h.key, makeETagSuffix(value))
}

// replaceConsumedETag gives a version that is becoming current a unique ETag if its own is consumed.
// The multipart form keeps clients from comparing it with an MD5.
func (t *transaction) replaceConsumedETag(h *head, v *version) (isReplaced bool) {
	for !v.isDeleteMarker && t.isConsumed(h, v.etag) {
		if v.hasUniqueETag, isReplaced = true, true; t.version >= clusterversion.Version6 {
			v.etag = t.findUnconsumedETag(h, v)
		} else {
			v.etag = deriveETag(v.etag, t.allocateSequence())
		}
	}
	return isReplaced
}

func deriveETag(base etag, number uint64) etag {
	return etag{digest: md5.Sum(binary.BigEndian.AppendUint64(makeETagSuffix(base), number)), partCount: 1}
}

// findUnconsumedETag depends only on what both sites of a link have, because a secondary may make v current on its own.
// The candidates are consumed in order, so the number of reads is logarithmic.
func (t *transaction) findUnconsumedETag(h *head, v *version) etag {
	base := deriveETag(v.etag, v.sequence)
	isUnconsumed := func(index int) bool { return !t.isConsumed(h, deriveETag(base, uint64(index))) }
	limit := 0
	for !isUnconsumed(limit) {
		limit = 2*limit + 1
	}
	return deriveETag(base, uint64(sort.Search(limit, isUnconsumed)))
}

// predictPut returns the recorded outcome or the rejection that a PutObject with the command's token
// and precondition would get now, or nil. isNew means that the precondition rejected the command.
func (r *reader) predictPut(key keys.RangeKey, command *pb.Command, bucket *pb.BucketConfig, uptime int64) (outcome *pb.Outcome, isNew bool) {
	record, err := r.findToken(key, getPutToken(command), nil, uptime)
	if err != nil {
		return makeRejection(err), false
	}
	if record != nil {
		return record.Outcome, false
	}
	if err := r.checkBucketWritable(bucket); err != nil {
		return makeRejection(err), false
	}
	h := r.getHead(key)
	if _, err := evaluatePrecondition(command.Precondition, &h.current); err != nil {
		return &pb.Outcome{Error: object.EncodeError(err), Versioning: bucket.Versioning}, true
	}
	return nil, false
}

func (t *transaction) checkPrecondition() *pb.Outcome {
	outcome, isNew := t.predictPut(t.key, t.command, t.getBucket(), t.now.uptime)
	if isNew {
		t.recordToken(getPutToken(t.command), nil, outcome)
	}
	return outcome
}

// PreviewPrecondition reports whether a check_precondition command would answer "proceed" in the
// state of view. It is a hint: only apply may reject a request. It does not close the view.
func PreviewPrecondition(view statemachine.View, key keys.RangeKey, command *pb.Command) (wouldProceed bool, err error) {
	r, err := newViewReader(view)
	if err != nil {
		return false, err
	}
	outcome, _ := r.predictPut(key, command, r.readBucket(key), observeTime(r.state, command.Time).uptime)
	return outcome.GetError() == nil, r.releaseView()
}
