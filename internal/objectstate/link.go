package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// linkField is the field number of Command.link.
	linkField = 770
	// maxLinkListCount bounds a listing of copies or diverged versions, and so the command that follows it.
	maxLinkListCount = 1000
)

func checkRole(link *pb.Link, permitted ...pb.LinkRole) error {
	if !slices.Contains(permitted, link.GetRole()) {
		return object.NewError(object.Conflict, "the bucket has the role %s, expected one of %s", link.GetRole(), permitted)
	}
	return nil
}

// checkUnfenced refuses a read whose answer the promoted site may have changed.
func checkUnfenced(link *pb.Link) error {
	if object.IsFenced(link) {
		return object.CheckPrimary(link)
	}
	return nil
}

// getReplicaBucket returns the bucket of the command's key, and fails unless that takes versions from outside.
func (t *transaction) getReplicaBucket() (*pb.BucketConfig, error) {
	bucket := t.getBucket()
	return bucket, cmp.Or(t.checkReconciled(), checkBucketExists(bucket),
		checkRole(bucket.GetLink(), pb.LinkRole_LINK_ROLE_SECONDARY, pb.LinkRole_LINK_ROLE_PROMOTING))
}

func (t *transaction) applyLinkCommand(command *pb.LinkCommand) *pb.Outcome {
	if request := command.GetMergeRereads(); request != nil {
		return &pb.Outcome{RangeEndKey: t.span.End, Error: object.EncodeError(t.mergeRereads(request))}
	}
	bucket, err := t.getReplicaBucket()
	// The reread has no pages, but stores its cursor and its skips.
	if object.IsRereading(bucket.GetLink()) && (command.GetResetInbox() != nil || command.GetRecordSkips() != nil) {
		err = t.checkReconciled()
	}
	if err != nil {
		return makeRejection(err)
	}
	outcome := &pb.Outcome{RangeEndKey: t.span.End}
	switch operation := command.Operation.(type) {
	case *pb.LinkCommand_PreparePage:
		outcome.Link, err = t.preparePage(bucket, operation.PreparePage)
	case *pb.LinkCommand_OpenPrefetch:
		outcome.UploadId, err = t.openPrefetch(bucket, operation.OpenPrefetch)
	case *pb.LinkCommand_SealCopy:
		err = t.sealCopy(bucket, operation.SealCopy)
	case *pb.LinkCommand_ApplyPage:
		outcome.Link, err = t.applyPage(bucket, operation.ApplyPage)
	case *pb.LinkCommand_DropCopies:
		t.dropCopies(bucket.Link, operation.DropCopies)
	case *pb.LinkCommand_ResolveDiverged:
		err = t.resolveDiverged(bucket.Link, operation.ResolveDiverged)
	case *pb.LinkCommand_ConfirmRange:
		if bucket.UnconfirmedSequence == operation.ConfirmRange {
			bucket.UnconfirmedSequence = 0
			t.saveCachedBucket(bucket)
		}
	default:
		outcome.Link, err = t.changeInbox(bucket.Link, command)
	}
	outcome.Error = object.EncodeError(err)
	return outcome
}

// saveCachedBucket stores a change of the result of getBucket.
func (t *transaction) saveCachedBucket(bucket *pb.BucketConfig) {
	bucketKey, _ := t.getBucketKey(t.key)
	t.setMessage(keys.ColumnBucket, bucketKey, nil, bucket)
}

// hasPeerInbox reports whether a bucket with link, which may be nil, is the secondary of a peer.
func hasPeerInbox(link *pb.Link) bool { return object.IsReplica(link) && object.HasPeer(link) }

// markSecondariesUnconfirmed follows a possible loss of commands. The format version decides, because a resumption has a low command version.
func (t *transaction) markSecondariesUnconfirmed() {
	if !t.state.HasNonprimaryBuckets || t.state.FormatVersion < clusterversion.Version6 {
		return
	}
	t.visitBuckets(keys.ColumnBucket, func(bucketID uint64) {
		bucketKey := t.getBucketSpan(bucketID).Start
		if bucket := t.readBucket(bucketKey); hasPeerInbox(bucket.GetLink()) {
			bucket.UnconfirmedSequence = t.state.Sequence
			t.setMessage(keys.ColumnBucket, bucketKey, nil, bucket)
			delete(t.cache.buckets, bucketID)
		}
	})
}

// replaceLink precedes the storing of config for span, the keys of its bucket in this range.
func (t *transaction) replaceLink(span keys.Span, stored, config *pb.BucketConfig) {
	t.state.HasNonprimaryBuckets = t.state.HasNonprimaryBuckets || object.CheckPrimary(config.Link) != nil
	// The control record of an import stays for its reread, and its skips for the report.
	lower, upper := span.GetBounds(keys.ColumnInbox)
	link := stored.GetLink()
	if config.State == pb.BucketState_BUCKET_STATE_DELETED && link.GetImport() != nil {
		t.deleteRecords(lower, upper)
	} else if object.HasPeer(link) && !object.IsLinked(config.Link) || object.HasActiveImport(link) && !object.HasActiveImport(config.Link) {
		upper, _ = getSkipBounds(span.Start)
		t.deleteRecords(lower, upper)
	}
}

// checkPartRole refuses a client's part for an upload from before a demotion. It reads nothing in a range without such a bucket.
func (t *transaction) checkPartRole(uploadID []byte) error {
	if !t.state.HasNonprimaryBuckets || isCopyID(uploadID) {
		return nil
	}
	return object.CheckPrimary(t.getBucket().GetLink())
}

// checkPartDestination fails unless the bucket takes the parts of a client, or for the ID of a copy those of its source.
func (t *transaction) checkPartDestination(uploadID []byte) error {
	if bucket, err := t.getReplicaBucket(); err != nil || !isCopyID(uploadID) {
		return t.checkBucketWritable(bucket)
	}
	return nil
}

// describeReplica returns nil unless the bucket is a secondary.
func (r *reader) describeReplica(bucket *pb.BucketConfig) *pb.ReplicaState {
	link := bucket.Link
	if !object.IsReplica(link) {
		return nil
	}
	return &pb.ReplicaState{
		AppliedPage: bucket.AppliedPage, RecoveryNumber: link.RecoveryNumber, IsUnconfirmed: bucket.UnconfirmedSequence != 0,
		IsComplete: link.IsComplete && object.GetRecoveryNumber(r.state.Recovery.GetEpoch()) <= link.RecoveryNumber,
	}
}

func (r *reader) answerLinkQuery(key keys.RangeKey, query *pb.LinkQuery) *pb.LinkResult {
	result := &pb.LinkResult{}
	switch operation := query.Operation.(type) {
	case *pb.LinkQuery_ListCopies:
		for _, record := range r.listLinkRecords(result, keys.ColumnCopy, key, operation.ListCopies) {
			listed := &pb.ListedCopy{Version: record.version, Record: &pb.CopyRecord{}}
			r.decodeMessage(listed.Record, record.value)
			result.Copies = append(result.Copies, listed)
		}
	case *pb.LinkQuery_ListDiverged:
		for _, record := range r.listLinkRecords(result, keys.ColumnDiverged, key, operation.ListDiverged) {
			// If a recovery has lost an adoption, a client can have deleted the version since.
			if v := r.getVersion(record.key, record.version.Sequence); v != nil {
				result.DivergedVersions = append(result.DivergedVersions, r.describeDiverged(record, v))
			}
		}
	case *pb.LinkQuery_ListSkips:
		r.listSkips(result, key, operation.ListSkips)
	case *pb.LinkQuery_ListRemovedImports:
		r.listRemovedImports(result, key, operation.ListRemovedImports)
	case *pb.LinkQuery_GetAppliedState:
		bucket := r.readBucket(key)
		result.AppliedPage, result.AppliedChangeCount, result.NextKey = bucket.GetAppliedPage(), bucket.GetAppliedChangeCount(), r.span.End
		result.UnconfirmedSequence = bucket.GetUnconfirmedSequence()
	case *pb.LinkQuery_ReadPageAfter:
		result.Page = r.readPageAfter(key, operation.ReadPageAfter)
	default:
		result.Control = r.readLinkControl(key)
	}
	return result
}

// linkRecord is a record of the copy or the diverged column.
type linkRecord struct {
	key     keys.RangeKey
	version *pb.VersionKey
	value   []byte
}

// makeLinkSuffix returns the suffix of the records of a version in the copy and the diverged column.
func makeLinkSuffix(sequence, tag uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), sequence), tag)
}

// listLinkRecords also sets the position of the next page in result.
func (r *reader) listLinkRecords(
	result *pb.LinkResult, column keys.Column, startKey keys.RangeKey, request *pb.ListLinkRecords,
) (records []linkRecord) {
	result.NextKey = selectLesser(r.span.End, request.EndKey)
	for recordKey, value := range r.scanRecords(makeRecordKey(column, startKey, request.StartSuffix), makeRecordKey(column, result.NextKey, nil)) {
		key, suffix := r.parseRecordKey(nil, recordKey)
		if r.checkDecoded(len(suffix) == 16, "link", recordKey); len(records) == maxLinkListCount || r.err != nil {
			result.NextKey, result.NextSuffix = key, bytes.Clone(suffix)
			break
		}
		_, objectKey, _ := key.ParseObjectKey()
		version := &pb.VersionKey{ObjectKey: objectKey, Sequence: binary.BigEndian.Uint64(suffix), Tag: binary.BigEndian.Uint64(suffix[8:])}
		records = append(records, linkRecord{key, version, bytes.Clone(value)})
	}
	return records
}

// visitOwnVersions calls visit with the range key of each of versions that lies in the range and in the command's bucket.
func (t *transaction) visitOwnVersions(versions []*pb.VersionKey, visit func(keys.RangeKey, *pb.VersionKey)) {
	bucketID, _, _ := t.key.ParseObjectKey()
	for _, version := range versions {
		if key := keys.MakeObjectKey(bucketID, version.ObjectKey); t.span.Contains(key) {
			visit(key, version)
		}
	}
}

// describeLinkedVersion completes the answer about v in a bucket with link, which may be nil.
func describeLinkedVersion(result *pb.QueryResult, link *pb.Link, v *version) {
	lastLostDate := link.GetLostDatesUntilUs()
	if promotion := link.GetPromotion(); promotion.GetIsForced() {
		lastLostDate = max(lastLostDate, promotion.TimeUs)
	}
	// The writes that a forced promotion has lost may have had any date until then, also that of v.
	if lastLostDate != 0 && result.ChangedAtUs != 0 {
		if result.ChangedAtUs = max(result.ChangedAtUs, lastLostDate); v.lastModified/microsecondsPerSecond <= lastLostDate/microsecondsPerSecond {
			result.DateUniqueness = dateShared
		}
	}
	if object.IsLinked(link) && !object.IsReplica(link) {
		result.Primary = &pb.PrimaryState{Epoch: link.Epoch, CommitTimeUs: v.getCommitWall(), CommitUptimeUs: v.createdUptime}
	}
}
