package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
)

func TestAttemptNumberIsReadForSDKsThatMayRepeatIDs(t *testing.T) {
	for agent, expected := range map[string]uint32{
		"aws-sdk-cpp/1.11.833": 2, "aws-sdk-cpp/1.11.833 CRTS3NativeClient/0.1.x": 0, "": 0,
		"aws-sdk-ruby3/3.168.1": 0, "aws-sdk-js/3.700.0": 0, "Boto3/1.43.107 Botocore/1.43.107": 0, "aws-sdk-go-v2/1.41.0": 0,
	} {
		require.Equal(t, expected, parseAttemptNumber(httpserver.Fields{
			{Name: "user-agent", Value: agent}, {Name: "amz-sdk-invocation-id", Value: "a"},
			{Name: "amz-sdk-request", Value: "ttl=20300101T000000Z; attempt=2; max=3"},
		}), agent)
	}
}
