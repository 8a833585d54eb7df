package objectstate

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The first suffix byte of a record in the token column.
const (
	kindToken byte = 1 + iota
	kindFence
	kindTombstone
	kindTokenPack
)

// tokenExpiryMargin covers the amount by which the start uptime of a retry, an upper bound, can
// exceed the true one.
const tokenExpiryMargin = int64(time.Minute / time.Microsecond)

func makeTokenSuffix(kind byte, id []byte) []byte {
	return append(append(make([]byte, 0, 1+object.IDSize), kind), id...)
}

func (r *reader) getOutcomeRecord(key keys.RangeKey, kind byte, id []byte) *pb.OutcomeRecord {
	value, found := r.getRecord(keys.ColumnToken, key, makeTokenSuffix(kind, id))
	if !found {
		return nil
	}
	record := &pb.OutcomeRecord{}
	r.decodeMessage(record, value)
	return record
}

func (t *transaction) setOutcomeRecord(key keys.RangeKey, kind byte, id []byte, record *pb.OutcomeRecord) {
	t.setMessage(keys.ColumnToken, key, makeTokenSuffix(kind, id), record)
	t.state.TokenWriteCount++
	if summary := t.cache.tokenSummaries[string(key)]; summary != nil && !summary.addRecord(id) {
		t.cache.dropTokenSummary(key)
	}
}

// getCommitDeadline returns the last uptime at which an attempt may execute.
func getCommitDeadline(token *pb.RequestToken) int64 { return token.StartedUptimeUs + token.WindowUs }

// getTokenExpiry returns the last uptime at which a retry that starts within the window of token can execute.
func getTokenExpiry(token *pb.RequestToken) int64 {
	return getCommitDeadline(token) + token.WindowUs + tokenExpiryMargin
}

// findToken returns the unexpired record of token, or nil if the command may execute. The error is
// the rejection of a token that belongs to another request, or whose record may have expired.
func (r *reader) findToken(key keys.RangeKey, token *pb.RequestToken, bodyMD5 []byte, uptime int64) (*pb.OutcomeRecord, error) {
	return r.findPartToken(key, token, noPartNumber, bodyMD5, uptime)
}

// findPartToken is findToken for a token that may be that of the part with partNumber, which may be anyPartNumber.
func (r *reader) findPartToken(key keys.RangeKey, token *pb.RequestToken, partNumber uint32, bodyMD5 []byte, uptime int64,
) (*pb.OutcomeRecord, error) {
	if token == nil {
		return nil, nil
	}
	record := r.getOutcomeRecord(key, kindToken, token.Id)
	// The state of a View may be older than its records.
	mayBePacked := partNumber != noPartNumber && (r.batch == nil || r.state.FormatVersion >= clusterversion.Version5)
	if mayBePacked && record.GetExpiryUptimeUs() < uptime {
		record = cmp.Or(r.findPackedToken(key, token.Id, partNumber), record)
	}
	if len(token.FormerId) > 0 && record.GetExpiryUptimeUs() < uptime {
		record = r.getOutcomeRecord(key, kindToken, token.FormerId)
	}
	// The other operation's record may have expired before this one's.
	if len(token.OperationId) > 0 {
		if own := r.getOutcomeRecord(key, kindToken, token.OperationId); own != nil && own.ExpiryUptimeUs >= uptime {
			record = own
		} else if isOfAnotherOperation(record, token) {
			record = nil
		}
	}
	if token.Attempt != nil && record != nil && isOfAnotherCall(record, token, bodyMD5) {
		// If this request has had an outcome, the other call has moved it.
		record = r.getOutcomeRecord(key, kindToken, token.Attempt.Nonce)
	}
	return evaluateToken(token, record, bodyMD5, uptime)
}

func isOfAnotherOperation(record *pb.OutcomeRecord, token *pb.RequestToken) bool {
	return len(record.GetOperationId()) > 0 && !bytes.Equal(record.OperationId, token.OperationId)
}

// saveTokenRecord prefers the ID that gateways of every cluster version know.
func (t *transaction) saveTokenRecord(token *pb.RequestToken, record *pb.OutcomeRecord) {
	id := token.Id
	if len(token.OperationId) > 0 && isOfAnotherOperation(t.getOutcomeRecord(t.key, kindToken, id), token) {
		id = token.OperationId
	}
	t.setOutcomeRecord(t.key, kindToken, id, record)
}

// findOwnToken is findToken for the command's key. It reads nothing for a new generated token, or if the key's summary
// excludes the token.
func (t *transaction) findOwnToken(token *pb.RequestToken, bodyMD5 []byte) (*pb.OutcomeRecord, error) {
	if t.command.GetCreateUpload() != nil && t.version >= clusterversion.Version5 {
		t.loadTokenSummary()
	}
	if token.GetIsGenerated() && len(token.Id) == object.IDSize && t.registerWrite(object.WriteID(token.Id)) {
		return evaluateToken(token, nil, bodyMD5, t.now.uptime)
	}
	partNumber := t.command.GetCommitPart().GetPart().GetNumber()
	hasOneID := token != nil && token.Attempt == nil && len(token.FormerId)+len(token.OperationId) == 0
	if hasOneID && partNumber == noPartNumber && t.cache.tokenSummaries[string(t.key)].excludesRecord(token.Id) {
		return evaluateToken(token, nil, bodyMD5, t.now.uptime)
	}
	return t.findPartToken(t.key, token, partNumber, bodyMD5, t.now.uptime)
}

func evaluateToken(token *pb.RequestToken, record *pb.OutcomeRecord, bodyMD5 []byte, uptime int64) (*pb.OutcomeRecord, error) {
	if record == nil || record.ExpiryUptimeUs < uptime {
		if getCommitDeadline(token) < uptime {
			return nil, object.NewError(object.ServiceUnavailable, "the request is older than the window of its request token, %s",
				time.Duration(token.WindowUs)*time.Microsecond)
		}
		return nil, nil
	}
	if hasOtherParameters(record, token, bodyMD5) {
		return record, object.NewError(object.IdempotentParameterMismatch, "the request token was used for a request with other parameters")
	}
	return record, nil
}

func hasOtherParameters(record *pb.OutcomeRecord, token *pb.RequestToken, bodyMD5 []byte) bool {
	hasOtherBody := len(bodyMD5) > 0 && len(record.BodyMd5) > 0 && !bytes.Equal(bodyMD5, record.BodyMd5)
	return hasOtherBody || declaresOtherBody(token.DeclaredBody, record.DeclaredBody) || !bytes.Equal(record.Fingerprint, token.Fingerprint)
}

// declaresOtherBody compares two values of declared_body if they have the same kind.
func declaresOtherBody(declared, recorded []byte) bool {
	return len(declared) > 0 && bytes.HasPrefix(recorded, declared[:1]) && !bytes.Equal(declared, recorded)
}

// recordToken stores outcome until a retry that starts within the window can no longer execute.
func (t *transaction) recordToken(token *pb.RequestToken, bodyMD5 []byte, outcome *pb.Outcome) {
	if token == nil {
		return
	}
	if token.Attempt != nil {
		// A delayed duplicate of the other call's command must still find its outcome.
		if replaced := t.getOutcomeRecord(t.key, kindToken, token.Id); replaced.GetAttempt() != nil {
			t.setOutcomeRecord(t.key, kindToken, replaced.Attempt.Nonce, replaced)
		}
	}
	t.state.HasRenumberedTokens = t.state.HasRenumberedTokens || len(token.FormerId) > 0
	t.saveTokenRecord(token, &pb.OutcomeRecord{
		ExpiryUptimeUs: getTokenExpiry(token),
		Fingerprint:    token.Fingerprint,
		DeclaredBody:   token.DeclaredBody,
		Attempt:        token.Attempt,
		OperationId:    token.OperationId,
		BodyMd5:        bodyMD5,
		Outcome:        outcome,
	})
}

// executeOnce checks the request token and the bucket state, calls execute, and records its outcome, unless that is nil.
// isFinal is false if the bucket state refused the command, which writes no record.
func (t *transaction) executeOnce(token *pb.RequestToken, bodyMD5 []byte,
	execute func(*pb.BucketConfig) (*pb.Outcome, error)) (outcome *pb.Outcome, isFinal bool) {
	record, err := t.findOwnToken(token, bodyMD5)
	if record != nil && record.ExpiryUptimeUs < getCommitDeadline(token) {
		// Otherwise a duplicate of this late retry could execute after the record has expired.
		record.ExpiryUptimeUs = getCommitDeadline(token)
		t.saveTokenRecord(token, record)
	}
	if err != nil {
		return makeRejection(err), true
	}
	if record != nil {
		return record.Outcome, true
	}
	bucket := t.getBucket()
	if err := t.checkBucketWritable(bucket); err != nil {
		return makeRejection(err), false
	}
	if t.state.HasRenumberedTokens && t.predatesVersion4() && t.command.GetDeleteObject() != nil && token != nil && !token.IsGenerated {
		// Another attempt may have its outcome under an ID that this command does not know.
		return makeRejection(object.NewError(object.SlowDown, object.VersionRaisedMessage)), false
	}
	if outcome, err = execute(bucket); err != nil {
		outcome = makeRejection(err)
	} else if outcome == nil {
		return nil, true
	}
	if outcome.Versioning = bucket.Versioning; !errors.Is(err, errSourceChanged) {
		t.recordToken(token, bodyMD5, outcome)
	}
	return outcome, true
}

// renewToken keeps the record of token, if it has one, for one window from startedUptime. A record that another attempt
// writes later lasts that long too, because the range has reached startedUptime and that attempt has not passed its deadline.
func (t *transaction) renewToken(token *pb.RequestToken, startedUptime int64) error {
	record, err := t.findPartToken(t.key, token, anyPartNumber, nil, t.now.uptime)
	if record == nil && err != nil {
		return err
	}
	// The successor of a deleted bucket would not get the longer lifetime.
	if err := t.checkBucketWritable(t.getBucket()); err != nil {
		return err
	}
	if deadline := startedUptime + token.GetWindowUs(); record != nil && record.ExpiryUptimeUs < deadline {
		record.ExpiryUptimeUs = deadline
		t.saveTokenRecord(token, record)
	}
	return nil
}

// getPutToken returns the token that PutObject and its precondition check record. A generated token
// always comes with the same write ID, whose part record or fence already holds the outcome.
func getPutToken(command *pb.Command) *pb.RequestToken {
	if command.Token.GetIsGenerated() {
		return nil
	}
	return command.Token
}
