package keyring_test

import (
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

type testRotation struct {
	network              rpctest.MemoryNetwork
	oldText, newText     string
	oldSecret, newSecret clusterkey.Secret
	oldKey, newKey       []byte
}

func runRotationTest(t *testing.T, test func(*testing.T, *testRotation)) {
	synctest.Test(t, func(t *testing.T) {
		// A closed connection ends its goroutine after a backoff.
		t.Cleanup(func() { time.Sleep(time.Second) })
		r := &testRotation{oldText: rand.Text() + rand.Text(), newText: rand.Text() + "\n" + rand.Text()}
		var err error
		r.oldSecret, err = clusterkey.ParseSecret([]byte(r.oldText))
		require.NoError(t, err)
		r.newSecret, err = clusterkey.ParseSecret([]byte(r.newText))
		require.NoError(t, err)
		r.oldKey = r.oldSecret.CreateUnsaltedKey()
		r.newKey, err = r.oldSecret.RewrapKey(r.oldKey, r.newSecret)
		require.NoError(t, err)
		test(t, r)
	})
}

type testNode struct {
	*keyring.Keyring
	*rpctest.Endpoint
	secretPath string
}

func (r *testRotation) startNode(t *testing.T, secret clusterkey.Secret, joinAddresses ...string) testNode {
	node := testNode{Endpoint: r.network.StartEndpoint(t, ""), secretPath: filepath.Join(t.TempDir(), "secret")}
	require.NoError(t, node.Credentials.SetSecrets(secret))
	node.Keyring = keyring.New(keyring.Options{Credentials: node.Credentials, SecretFile: node.secretPath, Client: node.Client,
		JoinAddresses: joinAddresses, Logger: slog.New(slog.DiscardHandler)})
	node.ServeKeys(node.Server)
	return node
}

// writeFiles removes a file whose text is empty.
func (n testNode) writeFiles(t *testing.T, currentText, newText string) {
	for path, text := range map[string]string{n.secretPath: currentText, n.secretPath + keyring.NewFileSuffix: newText} {
		if require.NoError(t, os.RemoveAll(path)); text != "" {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		}
	}
	n.ReloadFiles()
}

func TestNoFileChangeRemovesTheSecretInUse(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		node := r.startNode(t, r.oldSecret)
		require.NoError(t, node.CheckKey(r.oldKey))
		for _, texts := range [][2]string{{r.oldText, r.newText}, {r.newText, ""}, {r.newText, r.oldText}} {
			node.writeFiles(t, texts[0], texts[1])
			require.Equal(t, []clusterkey.Secret{r.oldSecret, r.newSecret}, node.Credentials.ListSecrets())
			require.Equal(t, rpc.ComputeSecretID(r.newSecret), node.MakeReport().NewSecretId)
		}
		for text, expectedError := range map[string]string{"": "^$", "short": "has 5 bytes", "correct horse battery staple": "guessable"} {
			node.writeFiles(t, "", text)
			require.Equal(t, []clusterkey.Secret{r.oldSecret}, node.Credentials.ListSecrets())
			require.Regexp(t, expectedError, node.MakeReport().FileError)
		}
	})
}

func TestLackOfDescriptorsIsNoChangeOfTheFiles(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		node := r.startNode(t, r.oldSecret)
		node.writeFiles(t, r.oldText, r.newText)
		expected := node.MakeReport().CloneVT()
		var limit syscall.Rlimit
		require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
		node.ReloadFiles()
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		require.Equal(t, expected.String(), node.MakeReport().String())
	})
}

func TestRetiredSecretAndSupersededKeyDoNotReturn(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		node := r.startNode(t, r.oldSecret)
		require.ErrorIs(t, node.CheckKey(r.newKey), clusterkey.ErrWrongSecret)
		node.writeFiles(t, r.oldText, r.newText)
		for _, wrapped := range [][]byte{r.oldKey, r.newKey, r.oldKey} {
			_, err := node.AcceptKey(wrapped)
			require.NoError(t, err)
		}
		require.NoError(t, node.CheckKey(r.newSecret.CreateUnsaltedKey()))
		require.Equal(t, r.newKey, node.GetWrappedKey())
		node.writeFiles(t, r.oldText, "")
		require.Equal(t, []clusterkey.Secret{r.newSecret}, node.Credentials.ListSecrets())
		require.True(t, node.MakeReport().HasRetiredSecret)
		node.writeFiles(t, r.newText, "")
		require.Zero(t, node.MakeReport().SizeVT())
	})
}

func TestStoredKeyIsTrustedOnlyAsAPredecessor(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		current := r.startNode(t, r.newSecret)
		require.NoError(t, current.CheckKey(r.newKey))
		require.NoError(t, r.startNode(t, r.newSecret, current.Address).WaitForKey(r.oldKey))
		require.ErrorIs(t, r.startNode(t, r.newSecret, current.Address).WaitForKey(r.oldSecret.CreateUnsaltedKey()), clusterkey.ErrWrongSecret)
		require.ErrorIs(t, r.startNode(t, r.oldSecret, current.Address).WaitForKey(r.newKey), clusterkey.ErrWrongSecret)

		waiting := r.startNode(t, r.newSecret)
		time.AfterFunc(time.Second, func() { _ = current.ExchangeKeys(t.Context(), []string{waiting.Address}) })
		require.NoError(t, waiting.WaitForKey(r.oldKey))
	})
}

func TestNodeWithoutAKeyWaitsLongerThanAJoinNodeWithAWrongSecret(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		joinNode := r.startNode(t, r.oldSecret)
		gateway := r.startNode(t, r.newSecret, joinNode.Address)
		require.ErrorIs(t, gateway.CheckJoinNodes(t.Context()), rpc.ErrDifferentSecret)

		go func() {
			if joinNode.WaitForKey(r.newKey) != nil {
				joinNode.Server.Close()
			}
		}()
		require.NoError(t, gateway.CheckJoinNodes(t.Context()))
	})
}

func TestRestartWithinTheProcessAcceptsNoRetiredSecret(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		for _, texts := range [][2]string{{r.oldText, r.newText}, {r.newText, ""}, {"", ""}} {
			node := r.startNode(t, r.oldSecret)
			node.writeFiles(t, r.oldText, r.newText)
			require.NoError(t, node.CheckKey(r.newKey))
			node.writeFiles(t, texts[0], texts[1])
			credentials, err := rpc.NewCredentials([]byte(r.oldText))
			require.NoError(t, err)
			restarted := keyring.New(keyring.Options{Credentials: credentials, SecretFile: node.secretPath,
				Logger: slog.New(slog.DiscardHandler), Predecessor: node.Keyring})
			require.Equal(t, []clusterkey.Secret{r.newSecret}, credentials.ListSecrets())
			require.NoError(t, restarted.CheckKey(r.newKey))
		}
	})
}

func TestMissingSecretFileIsReportedButAPipeIsNot(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		node := r.startNode(t, r.oldSecret)
		node.writeFiles(t, r.oldText, "")
		require.False(t, node.MakeReport().LacksCurrentSecret)
		node.writeFiles(t, "", "")
		require.True(t, node.MakeReport().LacksCurrentSecret)
		require.NoError(t, syscall.Mkfifo(node.secretPath, 0o600))
		node.ReloadFiles()
		require.False(t, node.MakeReport().LacksCurrentSecret)
	})
}

func TestDiskThatHasMissedMoreRotationsThanTheKeyListsCanReturn(t *testing.T) {
	runRotationTest(t, func(t *testing.T, r *testRotation) {
		// The prefix stands for the digests of many later rotations, each of which would take a key derivation.
		newest, err := r.newSecret.RewrapKeyAfter(r.newKey, append(make([]byte, 4096), r.newKey...), r.newSecret)
		require.NoError(t, err)
		require.False(t, clusterkey.IsSuperseded(r.oldKey, newest))
		joinNode := r.startNode(t, r.newSecret)
		require.NoError(t, joinNode.CheckKey(newest))
		returned := r.startNode(t, r.newSecret, joinNode.Address)
		require.NoError(t, returned.WaitForKey(r.oldKey))
		require.NoError(t, returned.CheckKey(r.oldKey))
		_, err = returned.AcceptKey(r.oldKey)
		require.ErrorIs(t, err, clusterkey.ErrWrongSecret)
	})
}
