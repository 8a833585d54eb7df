package objectstate

import (
	"crypto/md5"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (t *transaction) putObject(request *pb.PutObject) *pb.Outcome {
	part := request.Part
	if err := validatePart(part); err != nil {
		return makeRejection(err)
	}
	if part.Number != 1 {
		return makeRejection(object.NewError(object.InvalidArgument, "PutObject has part number %d, expected 1", part.Number))
	}
	if request.Copy != nil {
		return t.putCopy(request.Copy, part)
	}
	writeID, token := object.WriteID(part.WriteId), getPutToken(t.command)
	bodyMD5 := part.Md5
	if token.GetAttempt().GetIsCopy() {
		bodyMD5 = nil
	}
	if outcome, found := t.findPutOutcome(writeID); found {
		// The record of a token is exact even if the version has changed since.
		if record, err := t.findToken(t.key, token, bodyMD5, t.now.uptime); record != nil && err == nil {
			return record.Outcome
		}
		return outcome
	}
	if err := t.checkFloor(writeID); err != nil {
		return makeRejection(err)
	}
	isCommitted := false
	outcome, isFinal := t.executeOnce(token, bodyMD5, func(bucket *pb.BucketConfig) (*pb.Outcome, error) {
		v, err := t.addPutVersion(bucket, request)
		if err != nil {
			return nil, err
		}
		isCommitted = true
		return &pb.Outcome{Version: v.describeOutcome(), SourceVersionId: t.command.SourceVersionId}, nil
	})
	if isFinal && !isCommitted {
		t.discardWrite(writeID, t.appendPart(nil, part, 0), outcome)
	}
	return outcome
}

// findPutOutcome looks for the write ID of a PutObject among the parts, then among the fences.
func (t *transaction) findPutOutcome(writeID object.WriteID) (outcome *pb.Outcome, found bool) {
	if t.registerWrite(writeID) {
		return nil, false
	}
	if part, found := t.openPutParts(t.key, writeID).getPart(1); found {
		if v := t.getVersion(t.key, part.sequence); v != nil {
			return &pb.Outcome{Version: v.describeOutcome(), Versioning: t.getBucket().GetVersioning()}, true
		}
	}
	fence := t.getOutcomeRecord(t.key, kindFence, writeID[:])
	return fence.GetOutcome(), fence != nil
}

func (t *transaction) addPutVersion(bucket *pb.BucketConfig, request *pb.PutObject) (*version, error) {
	if err := t.checkPutQuota(bucket, request.Part.Size); err != nil {
		return nil, err
	}
	part := request.Part
	details, err := makeDetails(bucket, request.Attributes, part.Checksum, t.now)
	if err != nil {
		return nil, err
	}
	h := t.getHead(t.key)
	consumesETag, err := evaluatePrecondition(t.command.Precondition, &h.current)
	if err != nil {
		return nil, err
	}
	if request.ExpectedSource != nil && !t.hasExpectedSource(request.ExpectedSource, request.Attributes.GetTags()) {
		return nil, errSourceChanged
	}
	var createdAt int64
	if t.version >= clusterversion.Version6 {
		createdAt = min(request.StartedAtUs, t.now.getPeriodStart())
	}
	if err := t.lockNewVersion(bucket, details, t.command.IsRetentionBounded, createdAt); err != nil {
		return nil, err
	}
	v := &version{
		summary:   summary{size: part.Size, etag: etag{digest: [md5.Size]byte(part.Md5)}},
		contentID: identifier(part.WriteId),
		details:   details,
	}
	if request.StartedAtUs != 0 && (!request.IsShortTransfer || t.now.commit.earliest-request.StartedAtUs >= microsecondsPerSecond) {
		v.initiatedAt = t.choosePutStart(&h, request.StartedAtUs)
	}
	if err := t.addVersion(bucket, &h, v, consumesETag); err != nil {
		return nil, err
	}
	t.savePutPart(part, v.sequence)
	return v, nil
}

// errSourceChanged is not recorded under the token, with which the gateway repeats the copy.
var errSourceChanged = object.NewError(object.Conflict, "the source of the copy has changed since it was read")

// hasExpectedSource reports whether a copy onto its own key would read the same version, ETag and tags now.
func (t *transaction) hasExpectedSource(expected *pb.ExpectedSource, copiedTags []*pb.Attribute) bool {
	v, err := t.findReadVersion(t.key, expected.Selector)
	return err == nil && v.sequence == expected.Sequence && v.describeOutcome().Etag.EqualVT(expected.Etag) &&
		(!expected.HasCopiedTags || slices.EqualFunc(v.details.Attributes.GetTags(), copiedTags, (*pb.Attribute).EqualVT))
}
