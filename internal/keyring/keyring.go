// Package keyring holds a node's cluster secrets and its newest wrapped cluster key, and follows a rotation of the secret.
//
// A node accepts the secret in its secret file and the one in the file with NewFileSuffix. Once every node holds the new
// secret, the controller rewraps the cluster key in one command. A node that learns the rewrapped key retires the old secret.
//
// Invariants:
//
//  1. A secret is retired only by a wrapped key that a later secret unwraps, and is not accepted again until the process restarts.
//  2. The wrapped key never goes back to a predecessor, whatever a disk or the system range holds.
//  3. A stored key that no secret unwraps is trusted only as the predecessor of one that a secret does unwrap. That key may
//     come from another disk or any node, so neither a controller nor a particular node is needed.
//  4. A rotation that commits after every node has dropped the new secret is reverted by a further wrap under the old
//     one, unless a data key has been added since.
package keyring

import (
	"bytes"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// Options configure a Keyring.
type Options struct {
	// Credentials hold the content of SecretFile. The Keyring changes their secrets.
	Credentials *rpc.Credentials
	// SecretFile is empty if no file is to be read.
	SecretFile    string
	Client        *rpc.Client
	JoinAddresses []string
	Logger        *slog.Logger
	// Predecessor is the Keyring of a node that this process has closed, or nil. Its secret and its retired ones are taken over.
	Predecessor *Keyring
}

// Keyring is safe for concurrent use. Its getters never wait for an unwrapping, which is deliberately slow.
type Keyring struct {
	options Options
	// mutex serializes the writers of current.
	mutex   sync.Mutex
	current atomic.Pointer[state]
}

// state is immutable once it is published.
type state struct {
	// secret unwraps wrapped, if that is set.
	secret  clusterkey.Secret
	wrapped []byte
	key     *clusterkey.Key
	files   []secretFile
	retired []clusterkey.Secret
	report  *pb.SecretReport
}

// New returns a Keyring that has read the secret files.
func New(options Options) *Keyring {
	initial := state{secret: options.Credentials.GetSecret()}
	if options.Predecessor != nil {
		previous := options.Predecessor.current.Load()
		initial, options.Predecessor = state{secret: previous.secret, retired: previous.retired, files: previous.files}, nil
	}
	initial.files = readSecretFiles(options.SecretFile, initial.files)
	k := &Keyring{options: options}
	k.publishState(initial)
	return k
}

// publishState derives the report and the secrets of the credentials.
func (k *Keyring) publishState(next state) {
	isCurrent := func(file secretFile) bool { return file.secret == next.secret }
	next.report = &pb.SecretReport{LacksCurrentSecret: len(next.files) > 0 && !slices.ContainsFunc(next.files, isCurrent)}
	if previous := k.current.Load(); next.report.LacksCurrentSecret && (previous == nil || !previous.report.LacksCurrentSecret) {
		k.options.Logger.Error("no file holds the cluster secret in use; restore it before this node restarts", "secret_file", k.options.SecretFile)
	}
	secrets := []clusterkey.Secret{next.secret}
	for _, file := range next.files {
		switch {
		case file.isMissing, slices.Contains(secrets, file.secret):
		case slices.Contains(next.retired, file.secret):
			next.report.HasRetiredSecret = true
		case file.errorMessage != "":
			next.report.FileError = file.errorMessage
		default:
			secrets, next.report.NewSecretId = append(secrets, file.secret), rpc.ComputeSecretID(file.secret)
		}
	}
	if !slices.Equal(secrets, k.options.Credentials.ListSecrets()) {
		if err := k.options.Credentials.SetSecrets(secrets...); err != nil {
			next.report.NewSecretId, next.report.FileError = "", err.Error()
		}
		k.options.Logger.Info("the accepted cluster secrets changed", "secret_count", len(secrets), "new_secret_id", next.report.NewSecretId)
	}
	k.current.Store(&next)
}

// ReloadFiles reads the secret files again.
func (k *Keyring) ReloadFiles() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := *k.current.Load()
	if files := readSecretFiles(k.options.SecretFile, next.files); !slices.Equal(files, next.files) {
		next.files = files
		k.publishState(next)
	}
}

// GetSecret returns the secret in use.
func (k *Keyring) GetSecret() clusterkey.Secret { return k.current.Load().secret }

// FindSecret returns the accepted secret whose rpc.ComputeSecretID is id.
func (k *Keyring) FindSecret(id string) (_ clusterkey.Secret, isFound bool) {
	for _, secret := range k.options.Credentials.ListSecrets() {
		if rpc.ComputeSecretID(secret) == id {
			return secret, true
		}
	}
	return clusterkey.Secret{}, false
}

// GetWrappedKey returns the newest wrapped key, which is read-only, or nil.
func (k *Keyring) GetWrappedKey() []byte { return k.current.Load().wrapped }

// GetKey returns the cluster key, which a disk can provide before the system range serves, or nil.
func (k *Keyring) GetKey() *clusterkey.Key { return k.current.Load().key }

// MakeReport returns a new report, without KeyDigest and HasSupersededKey.
func (k *Keyring) MakeReport() *pb.SecretReport { return k.current.Load().report.CloneVT() }

// isKnownKey reports whether wrapped is the newest key or a predecessor of it.
func (s *state) isKnownKey(wrapped []byte) bool {
	return s.wrapped != nil && (bytes.Equal(wrapped, s.wrapped) || clusterkey.IsSuperseded(wrapped, s.wrapped))
}

// AcceptKey returns the cluster key for the wrapped key of the system range, or clusterkey.ErrWrongSecret.
func (k *Keyring) AcceptKey(wrapped []byte) (*clusterkey.Key, error) {
	if err := k.addKey(wrapped, true); err != nil {
		return nil, err
	}
	return k.current.Load().key, nil
}

// CheckKey returns clusterkey.ErrWrongSecret unless the node can use a wrapped key from a disk or another node.
func (k *Keyring) CheckKey(wrapped []byte) error { return k.addKey(wrapped, false) }

// addKey lets only the system range replace the newest key by an unrelated one, which may belong to another cluster.
func (k *Keyring) addKey(wrapped []byte, isFromSystemRange bool) error {
	if k.current.Load().isKnownKey(wrapped) {
		return nil
	}
	k.ReloadFiles()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := *k.current.Load()
	if next.isKnownKey(wrapped) {
		return nil
	}
	secrets := k.options.Credentials.ListSecrets()
	for index, secret := range secrets {
		key, err := secret.UnwrapKey(wrapped)
		if err != nil {
			continue
		}
		if isFromSystemRange || next.wrapped == nil || clusterkey.IsSuperseded(next.wrapped, wrapped) {
			if clusterkey.IsRewrapped(wrapped) {
				next.retired = slices.Concat(next.retired, secrets[:index])
			}
			next.secret, next.wrapped, next.key = secret, wrapped, key
			k.publishState(next)
		}
		return nil
	}
	if !isFromSystemRange && clusterkey.MayBeSuperseded(wrapped, next.wrapped) {
		return nil
	}
	return clusterkey.ErrWrongSecret
}
