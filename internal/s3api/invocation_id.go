package s3api

import (
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
)

// getUniqueInvocationID returns the invocation ID of a request, or "" if another call can have the same one.
//
// The SDKs for C++ (with its CRT client) and for Rust draw the ID from a generator in process memory, whose sequence a
// forked process repeats. An equal call of that process has the bytes of a resent request, so a replayed outcome would
// acknowledge a write and drop it.
func getUniqueInvocationID(header httpserver.Fields) string {
	id := header.Get("amz-sdk-invocation-id")
	if id == "" {
		return ""
	}
	userAgent := header.Get("user-agent")
	if strings.Contains(userAgent, "aws-sdk-cpp/") || strings.Contains(userAgent, "aws-sdk-rust/") {
		return ""
	}
	return id
}
