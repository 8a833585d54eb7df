package s3api

import (
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
)

// mayRepeatInvocationIDs reports whether userAgent is that of the SDK for C++, whose generator repeats its sequence after a fork.
// The S3 client of the Common Runtime is excluded: it signs each retry again, and keeps the attempt number.
func mayRepeatInvocationIDs(userAgent string) bool {
	return strings.Contains(userAgent, "aws-sdk-cpp/") && !strings.Contains(userAgent, "CRTS3NativeClient/")
}

// parseAttemptNumber returns gateway.Caller.AttemptNumber from a header such as "amz-sdk-request: attempt=1; max=3".
func parseAttemptNumber(header httpserver.Fields) uint32 {
	text := header.Get("amz-sdk-request")
	if text == "" || !header.HasField("amz-sdk-invocation-id") || !mayRepeatInvocationIDs(header.Get("user-agent")) {
		return 0
	}
	for parameter := range strings.SplitSeq(text, ";") {
		if value, found := strings.CutPrefix(strings.TrimSpace(parameter), "attempt="); found {
			number, _ := strconv.ParseUint(value, 10, 32) // A malformed number counts as absent.
			return uint32(number)
		}
	}
	return 0
}
