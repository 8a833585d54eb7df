package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestIfRangeMatchesOnlyStrongValidators(t *testing.T) {
	const date = "Thu, 01 Jan 1970 00:00:07 GMT"
	etag, result := strings.Repeat("0", 32), &gateway.ObjectResult{HasUniqueDate: true}
	result.Version = &pb.Version{LastModifiedUs: 7_500_000, Etag: &pb.ETag{Digest: make([]byte, 16)}}
	for validator, expectsMatch := range map[string]bool{
		`"` + etag + `"`: true, etag: true, `W/"` + etag + `"`: false, "*": false, date: true, "Thu, 01 Jan 1970 00:00:08 GMT": false,
	} {
		require.Equal(t, expectsMatch, matchesRangeValidator(validator, result), validator)
	}
	result.HasUniqueDate = false
	require.False(t, matchesRangeValidator(date, result))
}
