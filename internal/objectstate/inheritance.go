package objectstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxTokenScanCount = 2048
	// maxTokenPageSize ends a TokenPage early, because it must fit into a command.
	maxTokenPageSize = 1 << 20
	// maxPartOutcomeSize bounds what expandToken adds to an entry of a token pack.
	maxPartOutcomeSize = 128
)

// scanTokens reads one page of the unexpired token outcomes in the bucket of key. It leaves out the
// fences, because a write ID is proposed under one bucket ID only.
func (r *reader) scanTokens(key keys.RangeKey, request *pb.ScanTokens) *pb.QueryResult {
	bucketID, _, ok := key.ParseObjectKey()
	if !ok {
		return &pb.QueryResult{Error: object.EncodeError(object.NewError(object.InvalidArgument, "key %s is not in a bucket", key))}
	}
	if request.Token != nil {
		return &pb.QueryResult{TokenPage: &pb.TokenPage{Records: r.listTokenRecords(key, request.Token)}}
	}
	page, span := &pb.TokenPage{}, r.getBucketSpan(bucketID)
	if !bytes.Equal(span.End, keys.GetBucketSpan(bucketID).End) {
		page.NextKey = span.End
	}
	_, upper := span.GetBounds(keys.ColumnToken)
	var records recordList
	scannedCount, pageSize := 0, 0
	for recordKey, value := range r.scanRecords(makeRecordKey(keys.ColumnToken, key, request.StartSuffix), upper) {
		owner, suffix := r.parseRecordKey(nil, recordKey)
		if scannedCount++; scannedCount > maxTokenScanCount || pageSize >= maxTokenPageSize {
			page.NextKey, page.NextSuffix = owner, bytes.Clone(suffix)
			break
		}
		_, isPack := parseTokenPackOwner(suffix)
		if (isPack || len(suffix) > 0 && suffix[0] == kindToken) && parseTokenExpiry(value) >= r.state.UptimeUs {
			records.addRecord(recordKey, value)
			pageSize += len(recordKey) + len(value)
		}
		if isPack {
			r.visitTokenPack(value, func(packedToken) { scannedCount, pageSize = scannedCount+1, pageSize+len(recordKey)+maxPartOutcomeSize })
		}
	}
	for recordKey, value := range records.iterateRecords {
		owner, suffix := r.parseRecordKey(nil, recordKey)
		_, objectKey, _ := owner.ParseObjectKey()
		addToken := func(id, record []byte) {
			page.Records = append(page.Records, &pb.TokenRecord{ObjectKey: objectKey, TokenId: id, Record: record})
		}
		if suffix[0] == kindToken {
			addToken(suffix[1:], value)
			continue
		}
		// An ordinary record of the same token sorts earlier, and so takes precedence.
		r.visitTokenPack(r.completeTokenPack(recordKey, value), func(token packedToken) {
			if token.expiry >= r.state.UptimeUs {
				record := r.expandToken(token)
				addToken(token.id, r.appendMessage(nil, record, record.SizeVT()))
			}
		})
	}
	return &pb.QueryResult{TokenPage: page}
}

// listTokenRecords returns those results of scanTokens that findPartToken can read for token.
func (r *reader) listTokenRecords(key keys.RangeKey, token *pb.RequestToken) (records []*pb.TokenRecord) {
	_, objectKey, _ := key.ParseObjectKey()
	for index, id := range [][]byte{token.Id, token.FormerId, token.OperationId, token.Attempt.GetNonce()} {
		if len(id) == 0 {
			continue
		}
		record := r.getOutcomeRecord(key, kindToken, id)
		if index == 0 && record.GetExpiryUptimeUs() < r.state.UptimeUs {
			record = r.findPackedToken(key, id, anyPartNumber)
		}
		if record != nil && record.ExpiryUptimeUs >= r.state.UptimeUs {
			records = append(records, &pb.TokenRecord{ObjectKey: objectKey, TokenId: bytes.Clone(id), Record: r.appendMessage(nil, record, record.SizeVT())})
		}
	}
	return records
}

// inheritTokens replaces no outcome, so it may be repeated while the bucket serves requests.
func (t *transaction) inheritTokens(request *pb.TokenRecords) *pb.Outcome {
	bucketID, _, ok := t.key.ParseObjectKey()
	if !ok {
		return makeRejection(object.NewError(object.InvalidArgument, "key %s is not in a bucket", t.key))
	}
	for _, inherited := range request.GetRecords() {
		record := &pb.OutcomeRecord{}
		if err := record.UnmarshalVT(inherited.Record); err != nil {
			return makeRejection(object.NewError(object.InvalidArgument, "decode the outcome of token %x: %v", inherited.TokenId, err))
		}
		key := keys.MakeObjectKey(bucketID, inherited.ObjectKey)
		if t.span.Contains(key) && t.getOutcomeRecord(key, kindToken, inherited.TokenId) == nil {
			t.setOutcomeRecord(key, kindToken, inherited.TokenId, record)
			// The version ID that a retry returns must never name a version of the new bucket.
			_, sequence := object.SplitVersionSequence(record.Outcome.GetVersion().GetId().GetSequence())
			t.state.Sequence = max(t.state.Sequence, sequence)
		}
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}
