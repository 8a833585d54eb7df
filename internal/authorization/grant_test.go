package authorization

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestGrantsAreScopedByBucketPrefixAndAction(t *testing.T) {
	key := &pb.AccessKey{Grants: []*pb.Grant{
		{Bucket: "acme", Prefix: "host-1/", Actions: []string{Wildcard}},
		{Bucket: "globex", Actions: []string{string(Write)}},
	}}
	require.True(t, IsAllowed(key, Read, "acme", "host-1/disk"))
	require.True(t, IsAllowed(key, Write, "globex", "anything"))
	require.False(t, IsAllowed(key, Read, "acme", "host-10/disk"))
	require.False(t, IsAllowed(key, DeleteBucket, "acme", ""))
	require.False(t, IsAllowed(key, Read, "globex", "host-1/disk"))
	require.False(t, IsAllowed(key, Write, "globex-2", "anything"))
	require.False(t, IsAllowed(&pb.AccessKey{}, Read, "acme", "key"))
	require.True(t, IsBucketVisible(key, "acme"))
	require.False(t, IsBucketVisible(key, Wildcard))
}

func TestParseActions(t *testing.T) {
	actions, err := ParseActions([]string{"Upload-Only", " list", "write"})
	require.NoError(t, err)
	require.Equal(t, []string{"list", "set-retention", "write"}, actions)
	_, err = ParseActions([]string{"upload"})
	require.ErrorContains(t, err, `unknown action "upload"`)
	_, err = ParseActions(nil)
	require.ErrorContains(t, err, "no action")
}
