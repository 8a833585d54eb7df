package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
)

func TestAttemptNumberIsReadForSDKsThatMayRepeatIDs(t *testing.T) {
	for agent, expected := range map[string]uint32{"aws-sdk-cpp/1.11.833": 2, "": 2, "Boto3/1.43.107 Botocore/1.43.107": 0, "aws-sdk-go-v2/1.41.0": 0} {
		require.Equal(t, expected, parseAttemptNumber(httpserver.Fields{
			{Name: "user-agent", Value: agent}, {Name: "amz-sdk-invocation-id", Value: "a"},
			{Name: "amz-sdk-request", Value: "ttl=20300101T000000Z; attempt=2; max=3"},
		}), agent)
	}
}
