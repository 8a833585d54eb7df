package s3api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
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
