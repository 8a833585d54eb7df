package objectstate

import (
	"bytes"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// Only the gateways of the fourth release set RequestToken.attempt. This file keeps the effect of their commands.

// maxClockOffsetChange covers the whole seconds of signed dates, and the usual delay of a request.
const maxClockOffsetChange = 10 * time.Second

// isOfAnotherCall reports whether record cannot belong to the SDK call of token. The attempts of one call have the same
// parameters, and are signed in the order of their numbers. An HTTP library may send an attempt again, with its date.
func isOfAnotherCall(record *pb.OutcomeRecord, token *pb.RequestToken, bodyMD5 []byte) bool {
	own, recorded := token.Attempt, record.Attempt
	if bytes.Equal(own.Nonce, recorded.GetNonce()) {
		return false
	}
	if hasOtherParameters(record, token, bodyMD5) {
		return true
	}
	if recorded == nil {
		// A record from below cluster version 4 has no date to compare.
		return own.ClockOffsetUs == nil && own.Number == 1 && own.SignedAtUs != 0
	}
	return own.Number == recorded.Number && own.SignedAtUs != recorded.SignedAtUs ||
		own.Number < recorded.Number && isSignedAfter(own, recorded)
}

// isSignedAfter reports whether the signed dates show that attempt began after recorded. They show no order if the
// client's clock offset has changed: an SDK adjusts it to the Date header of an error response.
func isSignedAfter(attempt, recorded *pb.SDKAttempt) bool {
	offsetChange := time.Duration(attempt.GetClockOffsetUs()-recorded.GetClockOffsetUs()) * time.Microsecond
	return attempt.SignedAtUs > recorded.SignedAtUs && offsetChange.Abs() <= maxClockOffsetChange
}
