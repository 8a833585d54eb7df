package s3api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

type tenantMetadata struct{ emptyMetadata }

func (tenantMetadata) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return &pb.SystemResult{Buckets: []*pb.Bucket{{Name: "images", Id: 1, Tenant: "acme"}}}, nil
}

func TestNewConnectionGetsTheTenantOfAKnownBucket(t *testing.T) {
	objects := gateway.New(gateway.Options{Metadata: tenantMetadata{}})
	server := startServer(t, Options{Gateway: objects, Domains: []string{"s3.test"}})
	for _, path := range []string{"", "/", "/images/key"} {
		_, found := server.guessLabel(http.MethodPut, "", path)
		require.False(t, found, path)
	}
	_, err := objects.GetBucketAccess(t.Context(), "images")
	require.NoError(t, err)
	label, _ := server.guessLabel(http.MethodPut, "s3.test", "/images/key")
	require.Equal(t, admission.Label{Tenant: admission.GetTenant("acme"), Class: admission.ClassBulk}, label)
	label, _ = server.guessLabel(http.MethodGet, "images.s3.test:9000", "/key")
	require.Equal(t, admission.Label{Tenant: admission.GetTenant("acme"), Class: admission.ClassInteractive}, label)
}

func TestRequestIsChargedToTheBucketTenantOnlyIfItsGrantCoversTheBucket(t *testing.T) {
	const bucketID = 1
	bucket, err := authorization.NewBucket(&pb.Bucket{Name: "images", Id: bucketID, Tenant: "acme", CreatorKeyId: "creator"})
	require.NoError(t, err)
	key := &pb.AccessKey{Id: "caller", Grants: []*pb.Grant{{Bucket: "images", Actions: []string{"read"}}}}
	for grantedBucketID, expectedTenant := range map[uint64]string{bucketID: "acme", bucketID + 1: key.Id} {
		c := &call{
			operation: &operation{}, bucket: "images", key: "key", bucketAccess: bucketAccess{bucket: bucket, isKnown: true},
			identity: auth.Identity{AccessKey: key, Principal: &authorization.Principal{Key: key}},
			Context:  gateway.WithNamedGrant(t.Context(), "images", object.NamedGrant{AccessKeyID: key.Id, BucketID: grantedBucketID}),
		}
		c.Request.Request = &httpserver.Request{Method: http.MethodGet}
		require.NoError(t, c.admitRequest())
		expected := admission.Label{Tenant: admission.GetTenant(expectedTenant), Class: admission.ClassInteractive}
		require.Equal(t, expected, admission.GetLabel(c.Context), "grant on bucket ID %d", grantedBucketID)
	}
}
