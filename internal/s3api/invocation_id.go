package s3api

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/httpserver"
)

// The SDKs for C++ (with its CRT client) and for Rust draw the invocation ID from a generator in process memory, whose sequence a
// forked process repeats. An equal call of that process has the bytes of a resent request, so a replayed outcome would
// acknowledge a write and drop it. Both always send a User-Agent, but a program or proxy can replace it.
var (
	forkableProducts = [...]string{"aws-sdk-cpp/", "aws-sdk-rust/"}
	// forkSafeProducts take the ID from the kernel, or have a runtime that does not fork.
	forkSafeProducts = [...]string{
		"aws-sdk-go-v2/", "aws-cli/", "Boto3/", "Botocore/", "botocore/", "aws-sdk-java/", "aws-sdk-js/", "aws-sdk-dotnet",
		"aws-sdk-kotlin/", "aws-sdk-ruby3/", "aws-sdk-swift/", "rclone/",
	}
)

// getUniqueInvocationID returns the invocation ID of a request, or "" if another call may have the same one.
func getUniqueInvocationID(header httpserver.Fields) string {
	id := header.Get("amz-sdk-invocation-id")
	if id == "" {
		return ""
	}
	// In a browser, the SDK for JavaScript can name itself only in the second header.
	userAgent, sdkAgent := header.Get("user-agent"), header.Get("x-amz-user-agent")
	isNamed := func(product string) bool {
		return strings.Contains(userAgent, product) || strings.Contains(sdkAgent, product)
	}
	switch {
	case slices.ContainsFunc(forkableProducts[:], isNamed):
		return ""
	case slices.ContainsFunc(forkSafeProducts[:], isNamed):
		return id
	case userAgent != "" && !isNamed("Go-http-client/"):
		return ""
	}
	// This is a program without an SDK, or a proxy has removed the User-Agent. The SDK for Rust then still has its second header,
	// and that for C++ writes its UUID in upper case.
	const uuidLength = 36
	if len(id) == uuidLength && strings.ContainsAny(id, "ABCDEF") {
		return ""
	}
	return id
}
