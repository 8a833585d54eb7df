package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// clusterKeyState is the cluster key, wrapped by the cluster secret. Every disk keeps it, so that it outlives the metadata tier.
type clusterKeyState struct {
	WrappedKey []byte `json:"wrapped_key"`
}

const clusterKeyFileName = "cluster-key"

// checkClusterKey fails if the disk holds an intact key that the node's cluster secret does not unwrap.
func checkClusterKey(options Options, directory string) error {
	path, state := filepath.Join(directory, clusterKeyFileName), clusterKeyState{}
	if options.CheckClusterKey == nil || readStateFile(options.FS, path, &state) != nil || state.WrappedKey == nil {
		return nil
	}
	if err := options.CheckClusterKey(state.WrappedKey); err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	return nil
}

// SetClusterKey makes every disk store the wrapped key in the background.
func (s *Service) SetClusterKey(wrapped []byte) {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	s.clusterKey = &clusterKeyState{wrapped}
	for _, d := range s.listDisks() {
		d.clusterKey.Store(s.clusterKey)
		d.notifyStateWriter()
	}
}

func (d *disk) notifyStateWriter() { wakeup.NotifyWaiter(d.stateChanged) }

func (d *disk) runStateWriter(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.stateChanged:
			d.saveNodeState()
		}
	}
}

// saveNodeState rewrites the files that every disk of the node has, if they are missing, damaged or outdated.
func (d *disk) saveNodeState() {
	if state := d.clusterKey.Load(); state != nil {
		if err := d.preserveOtherClusterKey(state); err != nil {
			d.options.Logger.Warn("preserving the stored cluster key failed", "directory", d.directory, "error", err)
		} else {
			d.saveStateFile(clusterKeyFileName, state)
		}
	}
	if state := d.mounts.Load(); state != nil {
		d.saveStateFile(mountsFileName, state)
	}
}

// preserveOtherClusterKey renames a file that may hold another key than current: it may be the last key to the
// disk's former members.
func (d *disk) preserveOtherClusterKey(current *clusterKeyState) error {
	if err := d.store.GetFailure(); err != nil {
		return err
	}
	path, stored := filepath.Join(d.directory, clusterKeyFileName), clusterKeyState{}
	switch err := readStateFile(d.options.FS, path, &stored); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(stored.WrappedKey, current.WrappedKey):
		return nil
	case err != nil && !isStateLost(err):
		return err
	}
	formerPath := fmt.Sprintf("%s.former-%016x", path, object.NewRandomID())
	if err := d.options.FS.RenameFile(path, formerPath); err != nil {
		return err
	}
	d.options.Logger.Warn("set aside a cluster key that is damaged or not that of the cluster", "path", formerPath)
	return d.options.FS.SyncDirectory(d.directory)
}

func (d *disk) saveStateFile(name string, state any) {
	if d.store.GetFailure() != nil {
		return
	}
	d.identityFileMutex.Lock()
	defer d.identityFileMutex.Unlock()
	if err := repairStateFile(d.options.FS, filepath.Join(d.directory, name), state); err != nil {
		d.options.Logger.Warn("saving a state file failed", "directory", d.directory, "name", name, "error", err)
	}
}
