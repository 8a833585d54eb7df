package devcluster

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescribeProcessReportsTheLatestExitStatus(t *testing.T) {
	node := &Node{Arguments: []string{"sh", "-c", "exit 3"}, LogFile: filepath.Join(t.TempDir(), "node.log")}
	require.NoError(t, node.Start())
	node.WaitForExit()
	require.Equal(t, fmt.Sprintf("PID %d, exit status 3", node.PID), node.DescribeProcess())

	node.Arguments = []string{"sleep", "3600"}
	require.NoError(t, node.Start())
	require.Equal(t, fmt.Sprintf("PID %d, not exited", node.PID), node.DescribeProcess())
	node.Kill()
	require.Equal(t, fmt.Sprintf("PID %d, signal: killed", node.PID), node.DescribeProcess())
}
