package operator

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/pb"
)

// startMockPeer performs only the handshakes of a node that speaks protocol, and counts its connections.
func startMockPeer(t *testing.T, secretFile, protocol string, connectionCount *atomic.Int32) (address string) {
	secret, err := clusterkey.ParseSecret(readFile(t, secretFile))
	require.NoError(t, err)
	key := ed25519.NewKeyFromSeed(secret.DeriveKey("rangestore internal TLS key", ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: []string{protocol},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_ = accepted.(*tls.Conn).Handshake()
			_ = accepted.Close()
			connectionCount.Add(1)
		}
	}()
	return listener.Addr().String()
}

func TestNodeThatStartsBeforeTheUpgradeKeepsFormat1(t *testing.T) {
	t.Parallel()
	// The advertised addresses in the fixture. The address map redirects all peers to mocks.
	const storageAddress = "127.0.0.1:31501"
	metadataAddresses := []string{"127.0.0.1:31517", "127.0.0.1:31521", "127.0.0.1:31525"}
	for name, protocols := range map[string][]string{
		"a peer runs the first release": {"rangestore/2", "rangestore/2", "rangestore/1"},
		"no peer answers":               {"none", "none", "none"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := extractFixture(t, killedFixturePath)
			secretFile, identityFile := filepath.Join(directory, "secret"), filepath.Join(directory, "storage-0", "disk-identity")
			identity := readFile(t, identityFile)
			for role, roleFlags := range map[string][]string{
				"metadata": {"--advertise", metadataAddresses[0]},
				"storage":  {"--advertise", storageAddress, "--s3-listen", "127.0.0.1:0"},
			} {
				arguments := append([]string{role, "--name", role + "-0", "--data-dir", filepath.Join(directory, role+"-0"), "--listen", "127.0.0.1:0",
					"--secret-file", secretFile, "--join", strings.Join(metadataAddresses, ",")}, roleFlags...)
				var connectionCount atomic.Int32
				for index, address := range metadataAddresses {
					arguments = append(arguments, "--address-map", fmt.Sprint(address, "=", startMockPeer(t, secretFile, protocols[index], &connectionCount)))
				}
				p := startProcess(t, arguments...)
				waitUntil(t, "the node has probed its peers repeatedly", func() bool { return connectionCount.Load() >= 12 })
				require.NoError(t, p.Process.Signal(syscall.SIGTERM))
				p.requireSuccess(t)
				require.Contains(t, p.diagnostics.String(), "the data has format 1")
			}
			require.Equal(t, identity, readFile(t, identityFile))
			db, err := pebble.Open(filepath.Join(directory, "metadata-0", "pebble"), &pebble.Options{ReadOnly: true})
			require.NoError(t, err)
			defer db.Close()
			encoded, closer, err := db.Get([]byte{1})
			require.NoError(t, err)
			defer closer.Close()
			record := &pb.StoreRecord{}
			require.NoError(t, record.UnmarshalVT(encoded))
			require.EqualValues(t, 1, record.FormatVersion)
		})
	}
}
