package operator

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
)

func TestUnplaceableErasureCodeIsRefusedOrReported(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), reservePorts(t)

	dev, cluster := startDev(t, directory, basePort)
	require.Nil(t, findCheck(runJSON[admin.Status](t, cluster, "status"), "erasure_code_unsafe"))
	requireFailure(t, "needs 12 live storage nodes", "settings", "--dir", directory, "--erasure-code", "8+4")
	require.Equal(t, "2+2", runJSON[map[string]string](t, cluster, "settings", "--erasure-code", "2+2")["erasure-code"])
	stopDev(t, dev, cluster, syscall.SIGTERM)

	dev, cluster = startDev(t, directory, basePort, "--erasure-code", "8+4")
	check := findCheck(runJSON[admin.Status](t, cluster, "status"), "erasure_code_unsafe")
	require.NotNil(t, check)
	require.Contains(t, strings.Join(check.Details, " "), "stored as 3 copies")
	require.Equal(t, "1h0m0s", runJSON[map[string]string](t, cluster, "settings", "--repair-delay", "1h")["repair-delay"])
	stopDev(t, dev, cluster, syscall.SIGTERM)
}
