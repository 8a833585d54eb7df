package object

import (
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// maxClockOffsetChange covers the whole seconds of signed dates, and the usual delay of a request. Apply depends on it, so it must
// never change.
const maxClockOffsetChange = 10 * time.Second

// IsSignedAfter reports whether the signed dates show that attempt began after recorded. They show no order if the client's clock
// offset has changed: an SDK adjusts it to the Date header of an error response, and then signs its retry with an earlier date.
func IsSignedAfter(attempt, recorded *pb.SDKAttempt) bool {
	offsetChange := time.Duration(attempt.GetClockOffsetUs()-recorded.GetClockOffsetUs()) * time.Microsecond
	return attempt.SignedAtUs > recorded.SignedAtUs && offsetChange.Abs() <= maxClockOffsetChange
}
