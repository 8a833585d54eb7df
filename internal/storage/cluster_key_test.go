package storage_test

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
)

func TestRewrappedKeyRemovesOnlyItsPredecessors(t *testing.T) {
	secret, err := clusterkey.ParseSecret([]byte("the secret of this test"))
	require.NoError(t, err)
	oldKey := secret.CreateUnsaltedKey()
	newKey, err := secret.RewrapKey(oldKey, secret)
	require.NoError(t, err)
	node, _ := startWithTwoDisks(t, nil)
	path := filepath.Join(node.Options.Directories[0], "cluster-key")
	waitUntil(t, node.Service.IsClusterKeySaved)
	node.Service.SetClusterKey(oldKey)
	waitUntil(t, node.Service.IsClusterKeySaved)
	expectedPaths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Len(t, expectedPaths, 2, "the unrelated first key was not quarantined")

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".former-intact", content, 0o600))
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("version"), []byte("damaged")), 0o600))
	node.Service.SetClusterKey(newKey)
	waitUntil(t, node.Service.IsClusterKeySaved)
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, expectedPaths, paths)
	content, err = os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), base64.StdEncoding.EncodeToString(newKey))
}

func TestCopyThatIsDamagedInsideTheKeyIsNotKept(t *testing.T) {
	secret, err := clusterkey.ParseSecret([]byte("the secret of this test"))
	require.NoError(t, err)
	wrapped := secret.CreateUnsaltedKey()
	node, _ := startWithTwoDisks(t, nil)
	path := filepath.Join(node.Options.Directories[0], "cluster-key")
	node.Service.SetClusterKey(wrapped)
	waitUntil(t, node.Service.IsClusterKeySaved)
	expectedPaths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	encoded := base64.StdEncoding.AppendEncode(nil, wrapped)
	damaged := bytes.Clone(encoded)
	damaged[30] ^= 1
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, encoded, damaged), 0o600))
	node.Service.SetClusterKey(wrapped)
	waitUntil(t, node.Service.IsClusterKeySaved)
	paths, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, expectedPaths, paths)
	repaired, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, repaired)
}
