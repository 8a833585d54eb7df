package s3api

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/policy"
)

func TestForwardedHeadersCountOnlyFromTrustedProxies(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, test := range []struct {
		remoteAddress, forwardedFor, forwardedScheme, expectedAddress string
		isSecure                                                      bool
	}{
		{"192.0.2.1:80", "10.1.1.1", "https", "192.0.2.1", false},
		{"[::ffff:192.0.2.1]:80", "", "", "192.0.2.1", false},
		{"10.0.0.1:80", "", "", "10.0.0.1", false},
		{"10.0.0.1:80", "198.51.100.1,192.0.2.1:4711, 10.0.0.2", "HTTPS", "192.0.2.1", true},
		{"10.0.0.1:80", "[2001:db8::1]", "https, http", "2001:db8::1", false},
		{"10.0.0.1:80", "192.0.2.1, unknown", "https", "invalid IP", true},
	} {
		header := httpserver.Fields{{Name: "x-forwarded-for", Value: test.forwardedFor}, {Name: "x-forwarded-proto", Value: test.forwardedScheme}}
		address, isSecure := findSource(test.remoteAddress, false, header, proxies)
		require.Equal(t, []any{test.expectedAddress, test.isSecure}, []any{address.String(), isSecure}, test)
	}
}

func TestEveryOperationHasAPolicyAction(t *testing.T) {
	for _, candidate := range listOperations() {
		candidate.resolvePermissions()
		require.NotEqual(t, policy.Extension, candidate.policyAction, "%s needs an entry in policyActionNames", candidate.name)
	}
}
