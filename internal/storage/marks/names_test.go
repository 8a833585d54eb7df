package marks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
)

func TestObjectKeysAreSealedFromClusterVersion3(t *testing.T) {
	const objectKey = "payroll/2027.xlsx"
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(t, err)
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	disks := fakeDisks{1, []string{t.TempDir()}}
	// countConflicts runs one boot of the node.
	countConflicts := func(version clusterversion.Version, key *clusterkey.Key, progress uint64) int {
		options := makeOptions(t, nil, disks)
		options.GetKey, options.GetClusterVersion = func() *clusterkey.Key { return key }, func() clusterversion.Version { return version }
		claims := makeClaims(2, 1, progress)
		claims[1].StartKey, claims[1].EndKey = keys.MakeObjectKey(1, ""), keys.MakeObjectKey(1, objectKey)
		return len(runKeeperWithOptions(t, options, claims))
	}
	hasPlainKey := func(directory string) bool {
		content, _ := os.ReadFile(filepath.Join(directory, fileName))
		return strings.Contains(string(content), objectKey)
	}

	require.Zero(t, countConflicts(0, key, 10))
	require.False(t, hasPlainKey(disks.directories[0]), "the cluster version is unknown")
	require.Zero(t, countConflicts(clusterversion.Version2, key, 10))
	require.Equal(t, 2, countConflicts(0, nil, 9))
	require.Equal(t, 2, countConflicts(0, nil, 9))
	require.True(t, hasPlainKey(disks.directories[0]), "the previous release can read the file")

	disks.directories = []string{t.TempDir(), disks.directories[0]}
	require.Zero(t, countConflicts(clusterversion.Version3, key, 10))
	require.Eventually(t, func() bool { return !hasPlainKey(disks.directories[1]) }, time.Minute, time.Millisecond)
	require.Zero(t, countConflicts(0, key, 11))
	require.Equal(t, 2, countConflicts(0, key, 10), "the marks are available before the node has joined")
	require.False(t, hasPlainKey(disks.directories[0]))
	require.Equal(t, 1, countConflicts(0, nil, 10), "a mark without an object key needs no cluster key")
}
