package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	keyFileName        = "cluster-key"
	keySaveInterval    = 250 * time.Millisecond
	purgeRetryInterval = 5 * time.Second
)

// keyFile is a metadata node's copy of the wrapped key: a pb.WrappedKey in the frame of a contacts file.
// With it a wrong secret is refused before the store opens, and a finished purge is not repeated. It may be lost.
type keyFile struct {
	metadataFile
	stored atomic.Pointer[pb.WrappedKey]
}

func (n *Node) loadKeyFile(file *keyFile, contacts contactsFile) error {
	stored := &pb.WrappedKey{}
	if err := loadMessage(file, stored); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.options.Logger.Warn("the copy of the cluster key is unreadable, and will be replaced", "error", err)
		}
		return nil
	}
	if err := n.checkStoredKey(stored.Content, contacts); err != nil {
		return fmt.Errorf("open %q: %w", file, err)
	}
	file.stored.Store(stored)
	return nil
}

func (f *keyFile) saveKey(key *pb.WrappedKey) error {
	err := saveMessage(f, key)
	if err == nil {
		f.stored.Store(key)
	}
	return err
}

// isPurged reports whether the file has the key of config, and the data directory no predecessor of it.
func (f *keyFile) isPurged(config *pb.ClusterConfig) bool {
	stored := f.stored.Load()
	return bytes.Equal(stored.GetContent(), config.GetWrappedClusterKey()) && stored.GetPurgedControllerId() == config.GetRewrapControllerId()
}

// checkClusterKey fails if the store has a replica of the system range whose cluster key the node cannot use.
// A replica that cannot be read is left to the store's handling of damage.
func (n *Node) checkClusterKey(store *replica.Store, contacts contactsFile) error {
	location, _ := store.LocateRange(keys.MakeSystemKey())
	if location == nil {
		return nil
	}
	view, err := store.ReadReplica(context.Background(), location.Range.RangeId, 0, keys.MakeSystemKey())
	if err != nil {
		return nil
	}
	state, _ := systemstate.ReadState(view)
	// The controller reverts a rotation whose secret no node has.
	if view.Iterator.Close() != nil || state.WrappedClusterKey == nil || n.keyring.IsUnfinishedRotation(state.WrappedClusterKey) {
		return nil
	}
	return n.checkStoredKey(state.WrappedClusterKey, contacts)
}

// runSecretPurges removes replaced secrets and wrapped keys from the data directory, and keeps file current.
func (n *Node) runSecretPurges(ctx context.Context, store *replica.Store, file *keyFile) {
	n.purgeFormat1Secrets(ctx, store)
	for clock.WaitForDuration(ctx, keySaveInterval) == nil {
		config := n.config.Load()
		if config == nil || file.isPurged(config) || !bytes.Equal(config.WrappedClusterKey, n.keyring.GetWrappedKey()) {
			continue
		}
		err := file.saveKey(&pb.WrappedKey{Content: config.WrappedClusterKey})
		if err == nil && config.RewrapControllerId != 0 {
			if err = n.purgeSupersededKeys(ctx, store, config.WrappedClusterKey); err == nil {
				err = file.saveKey(&pb.WrappedKey{Content: config.WrappedClusterKey, PurgedControllerId: config.RewrapControllerId})
			}
		}
		if err != nil && ctx.Err() == nil {
			n.options.Logger.Warn("replacing the stored cluster key failed, and will be repeated", "error", err)
			_ = clock.WaitForDuration(ctx, purgeRetryInterval)
		}
	}
}

func (n *Node) purgeSupersededKeys(ctx context.Context, store *replica.Store, wrapped []byte) error {
	if err := checkKeptFiles(store); err != nil {
		return err
	}
	err := store.PurgeSystemValues(ctx, func(view statemachine.View) (bool, error) {
		state, err := systemstate.ReadState(view)
		return state.WrappedClusterKey != nil && !clusterkey.IsSuperseded(state.WrappedClusterKey, wrapped), err
	})
	if err != nil {
		return err
	}
	return checkKeptFiles(store) // A fenced replica may have been exported meanwhile.
}

// checkKeptFiles fails while files that only an operator deletes may hold a wrapped key.
func checkKeptFiles(store *replica.Store) error {
	kept, err := store.ListKeptFiles()
	if paths := slices.Concat(kept.GetQuarantinePaths(), kept.GetSystemExportPaths()); len(paths) > 0 {
		return fmt.Errorf("%q may hold the old wrapped key and the last copy of lost writes: delete them, or move them off the host", paths)
	}
	return err
}

// purgeFormat1Secrets removes the text of the access secrets from a migrated store, after the controller has sealed them.
func (n *Node) purgeFormat1Secrets(ctx context.Context, store *replica.Store) {
	err := store.PurgeFormat1Values(ctx, func(view statemachine.View) (bool, error) {
		state, err := systemstate.ReadState(view)
		return state.ClusterVersion >= clusterversion.Version2, err
	})
	if err != nil && ctx.Err() == nil {
		n.options.Logger.Warn("purging the secrets of format 1 failed, and is repeated at the next start", "error", err)
	}
}
