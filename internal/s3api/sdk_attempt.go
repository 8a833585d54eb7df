package s3api

import (
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
)

// uniqueInvocationAgents are parts of the User-Agent of the SDKs that take each invocation ID from the operating system. Others may use
// a generator in process memory, which repeats its sequence after a fork or a restored snapshot.
var uniqueInvocationAgents = [...]string{"Botocore/", "botocore/", "aws-cli/", "aws-sdk-go"}

// parseAttemptNumber returns gateway.Caller.AttemptNumber from a header such as "amz-sdk-request: attempt=1; max=3".
func parseAttemptNumber(header httpserver.Fields) uint32 {
	text := header.Get("amz-sdk-request")
	if text == "" || !header.Has("amz-sdk-invocation-id") {
		return 0
	}
	agent := header.Get("user-agent")
	for _, name := range uniqueInvocationAgents {
		if strings.Contains(agent, name) {
			return 0
		}
	}
	for parameter := range strings.SplitSeq(text, ";") {
		if value, found := strings.CutPrefix(strings.TrimSpace(parameter), "attempt="); found {
			number, _ := strconv.ParseUint(value, 10, 32) // A malformed number counts as absent.
			return uint32(number)
		}
	}
	return 0
}
