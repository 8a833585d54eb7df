package objectstate

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// RunQuery answers a marshaled pb.Query for key, which is inside the span of view, with a marshaled
// pb.QueryResult. An error is a storage failure. It does not close the view.
func RunQuery(view statemachine.View, key keys.RangeKey, query []byte) ([]byte, error) {
	r, err := newViewReader(view)
	if err != nil {
		return nil, err
	}
	result, encodedList := r.answerQuery(key, query)
	if err := r.releaseView(); err != nil {
		return nil, fmt.Errorf("run query for key %s: %w", key, err)
	}
	encoded, err := result.MarshalVT()
	if encodedList != nil {
		encoded = append(encodedList, encoded...)
	}
	return encoded, err
}

// answerQuery returns the list field of the result separately, already encoded.
func (r *reader) answerQuery(key keys.RangeKey, encodedQuery []byte) (result *pb.QueryResult, encodedList []byte) {
	var query pb.Query
	if err := query.UnmarshalVT(encodedQuery); err != nil {
		return &pb.QueryResult{Error: object.EncodeError(object.NewError(object.InvalidArgument, "decode query: %v", err))}, nil
	}
	if request := query.GetCheckChunks(); request != nil {
		return r.checkChunks(request), nil
	}
	if request := query.GetCheckGarbage(); request != nil {
		return r.checkGarbage(request), nil
	}
	if request := query.GetScanReferences(); request != nil {
		return &pb.QueryResult{ReferencePage: r.scanReferences(request)}, nil
	}
	if request := query.GetFindContentVersions(); request != nil {
		return r.findContentVersions(key, request), nil
	}
	if request := query.GetGetUsage(); request != nil {
		return r.getUsage(key, request), nil
	}
	if request := query.GetInspectRange(); request != nil {
		return &pb.QueryResult{Inspection: r.inspectRange(key, request)}, nil
	}
	if request := query.GetScanTokens(); request != nil {
		return r.scanTokens(key, request), nil
	}
	// A deleted bucket keeps its outcomes.
	if token := query.GetFindOutcome(); token != nil {
		if r.readDelegation(key) != nil {
			return &pb.QueryResult{Error: object.EncodeError(errKeyDelegated)}, nil
		}
		if record, err := r.findPartToken(key, token, anyPartNumber, nil, max(r.state.UptimeUs, token.StartedUptimeUs)); record != nil {
			return &pb.QueryResult{Outcome: record.Outcome, BodyMd5: record.BodyMd5, Error: object.EncodeError(err)}, nil
		}
	}
	// It also keeps the part records of its versions until they are reclaimed, for the reads in progress.
	if request := query.GetGetParts(); request != nil && !request.RequireUpload {
		result = &pb.QueryResult{}
		result.Error = object.EncodeError(r.getParts(result, key, request))
		return result, nil
	}
	bucket := r.readBucket(key)
	err := checkBucketExists(bucket)
	if err != nil {
		return &pb.QueryResult{Error: object.EncodeError(cmp.Or(r.checkReconciled(), err))}, nil
	}
	result = &pb.QueryResult{Versioning: bucket.Versioning, IsLockEnabled: bucket.IsLockEnabled, Replica: r.describeReplica(bucket)}
	switch operation := query.Operation.(type) {
	case *pb.Query_GetObject:
		err = r.getObject(result, key, bucket.Link, operation.GetObject)
	case *pb.Query_GetParts:
		err = r.getParts(result, key, operation.GetParts)
	case *pb.Query_List:
		if err = checkUnfenced(bucket.Link); err == nil {
			encodedList, err = r.listEntries(key, bucket, operation.List)
		}
	case *pb.Query_PlanRollback:
		result.RollbackPlan, err = r.planRollback(key, bucket, operation.PlanRollback)
	case *pb.Query_Link:
		return &pb.QueryResult{Link: r.answerLinkQuery(key, operation.Link)}, nil
	case *pb.Query_Feed:
		if result.Feed, err = r.answerFeedQuery(key, bucket, operation.Feed); object.IsFenced(bucket.Link) {
			result.Primary = &pb.PrimaryState{IsFenced: true}
		}
	case *pb.Query_FindOutcome:
	default:
		err = object.NewError(object.NotImplemented, "query has no operation that this build knows")
	}
	result.Error = object.EncodeError(err)
	return result, encodedList
}

func resolveByteRange(byteRange *pb.ByteRange, size int64) (offset, length int64, err error) {
	if byteRange == nil || byteRange.First == nil && (byteRange.Last == nil || size == 0 && *byteRange.Last > 0) {
		return 0, size, nil
	}
	first, last := byteRange.GetFirst(), size-1
	if byteRange.First == nil {
		first = size - min(size, max(0, *byteRange.Last))
	} else if byteRange.Last != nil {
		last = min(last, *byteRange.Last)
	}
	if first < 0 || first > last {
		return 0, 0, object.NewError(object.InvalidRange, "the requested range selects none of the object's %d bytes", size)
	}
	return first, last - first + 1, nil
}

func (r *reader) getObject(result *pb.QueryResult, key keys.RangeKey, link *pb.Link, request *pb.GetObject) error {
	v, err := r.findReadVersion(key, request.Version)
	// The promoted site may have another current or null version, and one that is missing here.
	if err != nil || selectsCurrent(request.Version) || request.Version.IsNull {
		err = cmp.Or(checkUnfenced(link), err)
	}
	if err != nil {
		return err
	}
	r.describeChange(result, key, request.Version, v)
	describeLinkedVersion(result, link, v)
	if result.Version = v.describeVersion(); v.isDeleteMarker {
		return nil
	}
	var first partExtent
	if request.PartNumber != 0 {
		if request.PartNumber > max(v.partCount, 1) {
			return object.NewError(object.InvalidPartNumber, "part number %d is above the object's part count %d", request.PartNumber, max(v.partCount, 1))
		}
		first = r.locatePart(key, v, request.PartNumber, 0)
		result.Offset, result.Length = first.offset, first.size
	} else if result.Offset, result.Length, err = resolveByteRange(request.Range, v.size); err != nil || result.Length == 0 {
		return err
	}
	if request.MaxParts == 0 {
		result.HasMoreParts = result.Length > 0
		return nil
	}
	if request.PartNumber == 0 {
		first = r.locatePart(key, v, 0, result.Offset)
	}
	result.FirstPartOffset = first.offset
	coveredEnd, end := first.offset, result.Offset+result.Length
	addPart := func(part *partRecord) bool {
		result.Parts, coveredEnd = append(result.Parts, part.describePart()), coveredEnd+part.size
		return coveredEnd < end && uint32(len(result.Parts)) < request.MaxParts
	}
	if parts := r.openVersionParts(key, v); first.offset+first.size < end {
		parts.scanParts(first.number, addPart)
	} else if part, found := parts.getPart(first.number); found {
		addPart(&part)
	}
	if result.HasMoreParts = coveredEnd < end; result.HasMoreParts && uint32(len(result.Parts)) < request.MaxParts {
		r.recordFailure(fmt.Errorf("version %d has no part record for offset %d", v.sequence, coveredEnd))
	}
	return nil
}

func (r *reader) getParts(result *pb.QueryResult, key keys.RangeKey, request *pb.GetParts) error {
	var upload *pb.UploadRecord
	if request.RequireUpload {
		if upload = r.getUpload(key, request.ContentId); upload == nil {
			return makeNoSuchUpload()
		}
		result.Upload = &pb.Upload{UploadId: request.ContentId, InitiatedAtUs: upload.InitiatedAtUs, Checksum: upload.Details.Checksum,
			CustomerKeyVerifier: upload.Details.Attributes.GetCustomerKeyVerifier(), Precondition: upload.Precondition,
			StorageClass: upload.Details.Attributes.GetStorageClass()}
		if request.IncludesHeaders {
			result.Upload.Headers = &pb.AttributeList{Attributes: upload.Details.Attributes.GetHeaders()}
		}
	}
	if len(request.ContentId) != object.IDSize {
		return object.NewError(object.InvalidArgument, "content ID has %d bytes, expected %d", len(request.ContentId), object.IDSize)
	}
	if request.AfterNumber >= object.MaxPartCount {
		return nil // A query for the upload alone must not pay for reading the part log.
	}
	if bytes.Equal(r.readDelegation(key).GetUploadId(), request.ContentId) {
		return errKeyDelegated
	}
	r.openParts(key, identifier(request.ContentId)).scanParts(request.AfterNumber+1, func(part *partRecord) bool {
		if result.HasMoreParts = uint32(len(result.Parts)) == request.MaxParts; result.HasMoreParts {
			return false
		}
		described := part.describePart()
		if upload != nil {
			// The write ID holds the start time, so the part record needs no timestamp.
			described.LastModifiedUs = upload.InitiatedAtUs + max(0, part.writeID.GetStartUptime()-upload.InitiatedUptimeUs)
		}
		result.Parts = append(result.Parts, described)
		return true
	})
	return nil
}
