package storage

import (
	"context"
	"fmt"
	"path/filepath"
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
	for _, d := range s.disks {
		d.clusterKey.Store(&clusterKeyState{wrapped})
		select {
		case d.clusterKeyChanged <- struct{}{}:
		default:
		}
	}
}

func (d *disk) runClusterKeyWriter(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.clusterKeyChanged:
			d.saveClusterKey()
		}
	}
}

// saveClusterKey rewrites the file if it is missing, damaged or outdated.
func (d *disk) saveClusterKey() {
	state := d.clusterKey.Load()
	if state == nil || d.store.GetFailure() != nil {
		return
	}
	d.identityFileMutex.Lock()
	defer d.identityFileMutex.Unlock()
	if err := repairStateFile(d.options.FS, filepath.Join(d.directory, clusterKeyFileName), state); err != nil {
		d.options.Logger.Warn("saving the cluster key failed", "directory", d.directory, "error", err)
	}
}
