package operator

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// startGatewayWithFullPipe starts a gateway without a cluster, whose standard error is a full pipe.
func startGatewayWithFullPipe(t *testing.T, closesReader bool, s3Address string) (gateway *process, adminURL string) {
	executable, err := devtest.BuildExecutable()
	require.NoError(t, err)
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte("the cluster secret of a gateway without a cluster"), 0o600))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)
	if closesReader {
		require.NoError(t, reader.Close())
	}
	basePort := reservePorts(t)
	adminAddress := fmt.Sprint("127.0.0.1:", basePort)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	gateway = &process{Cmd: exec.CommandContext(ctx, executable, "gateway", "--name", "gateway-0", "--s3-listen", s3Address,
		"--admin-listen", adminAddress, "--join", fmt.Sprint("127.0.0.1:", basePort+1), "--secret-file", secretFile)}
	gateway.Stderr = writer
	require.NoError(t, gateway.Start())
	t.Cleanup(func() { cancel(); _ = gateway.Wait() })
	return gateway, "http://" + adminAddress
}

func TestNodeDoesNotDependOnItsLogReader(t *testing.T) {
	t.Parallel()
	for name, closesReader := range map[string]bool{"the reader stalls": false, "the reader has exited": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, adminURL := startGatewayWithFullPipe(t, closesReader, "127.0.0.1:0")
			waitUntil(t, "the gateway serves its metrics", func() bool {
				statusCode, _ := getPage(adminURL + "/metrics")
				return statusCode == http.StatusOK
			})
			require.NoError(t, gateway.Process.Signal(syscall.SIGTERM))
			gateway.requireSuccess(t)
		})
	}
	t.Run("a failed node exits", func(t *testing.T) {
		t.Parallel()
		gateway, _ := startGatewayWithFullPipe(t, false, "127.0.0.1:invalid-port")
		require.Equal(t, 1, gateway.waitForExitCode())
	})
}
