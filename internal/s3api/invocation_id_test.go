package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
)

func TestInvocationIDThatAForkCanRepeatIsIgnored(t *testing.T) {
	for userAgent, expectedID := range map[string]string{
		"aws-sdk-cpp/1.11.833":                         "",
		"aws-sdk-cpp/1.11.833 CRTS3NativeClient/0.1.x": "",
		"backup-agent/2 aws-sdk-cpp/1.11.833":          "",
		"aws-sdk-rust/1.3.0 os/linux lang/rust/1.85.0": "",
		"backup-agent/7":                               "",
		"rclone/v1.73.0":                               "id",
		"":                                             "id",
		"aws-sdk-ruby3/3.168.1":                        "id",
		"aws-sdk-js/3.700.0":                           "id",
		"aws-sdk-java/2.31.0":                          "id",
		"aws-sdk-go-v2/1.41.0":                         "id",
		"Boto3/1.43.107 Botocore/1.43.107 CRTS3NativeClient/0.1.x": "id",
	} {
		header := httpserver.Fields{{Name: "user-agent", Value: userAgent}, {Name: "amz-sdk-invocation-id", Value: "id"}}
		require.Equal(t, expectedID, getUniqueInvocationID(header), userAgent)
	}
}

func TestSDKIsAlsoRecognizedByItsOwnHeader(t *testing.T) {
	for _, test := range []struct{ userAgent, sdkAgent, expectedID string }{
		{"Mozilla/5.0", "aws-sdk-js/3.700.0", "id"}, {"Go-http-client/1.1", "aws-sdk-rust/1.3.0", ""}, {"", "aws-sdk-rust/1.3.0", ""},
	} {
		header := httpserver.Fields{
			{Name: "user-agent", Value: test.userAgent}, {Name: "x-amz-user-agent", Value: test.sdkAgent}, {Name: "amz-sdk-invocation-id", Value: "id"},
		}
		require.Equal(t, test.expectedID, getUniqueInvocationID(header), test)
	}
}

func TestInvocationIDOfTheSDKForCPlusPlusIsIgnoredWithoutItsUserAgent(t *testing.T) {
	const id = "3F2504E0-4F89-41D3-9A0C-0305E82C3301"
	for userAgent, expectedID := range map[string]string{"": "", "Go-http-client/1.1": "", "aws-sdk-swift/1.2.0": id} {
		header := httpserver.Fields{{Name: "user-agent", Value: userAgent}, {Name: "amz-sdk-invocation-id", Value: id}}
		require.Equal(t, expectedID, getUniqueInvocationID(header), userAgent)
		header[1].Value = "3f2504e0-4f89-41d3-9a0c-0305e82c3301"
		require.Equal(t, header[1].Value, getUniqueInvocationID(header), userAgent)
	}
}
