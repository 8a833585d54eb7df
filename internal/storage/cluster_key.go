package storage

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// clusterKeyState is the cluster key, wrapped by the cluster secret. Every disk keeps it, so that it outlives the metadata tier.
type clusterKeyState struct {
	WrappedKey []byte `json:"wrapped_key"`
}

const (
	clusterKeyFileName   = "cluster-key"
	formerKeyPrefix      = clusterKeyFileName + ".former-"
	keySaveRetryInterval = 10 * time.Second
	// keyFragmentSize is the base 64 length of 120 bits, which no two cluster keys share.
	keyFragmentSize = 20
)

// encodedKeyPattern matches what may be a wrapped key in the JSON of a state file.
var encodedKeyPattern = regexp.MustCompile(`[A-Za-z0-9+/]{80,}=*`)

// checkClusterKey fails if the disk holds an intact key that the node's cluster secret does not unwrap.
func checkClusterKey(options Options, directory string) error {
	path, state := filepath.Join(directory, clusterKeyFileName), clusterKeyState{}
	if options.CheckClusterKey == nil || readStateFile(options.FS, path, &state) != nil || state.WrappedKey == nil {
		return nil
	}
	if err := options.CheckClusterKey(directory, state.WrappedKey); err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	return nil
}

// ReloadClusterKey passes the key in directory to Options.CheckClusterKey again. It fails if the file exists but cannot be read.
func (s *Service) ReloadClusterKey(directory string) error {
	err := readStateFile(s.options.FS, filepath.Join(directory, clusterKeyFileName), &clusterKeyState{})
	if diskerror.IsSystemError(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return checkClusterKey(s.options, directory)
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

// IsClusterKeySaved reports whether every working disk stores the argument of SetClusterKey, and no predecessor of it.
func (s *Service) IsClusterKeySaved() bool {
	return !slices.ContainsFunc(s.listDisks(), (*disk).hasUnsavedClusterKey)
}

func (d *disk) hasUnsavedClusterKey() bool {
	return d.store.GetFailure() == nil && d.savedClusterKey.Load() != d.clusterKey.Load()
}

func (d *disk) notifyStateWriter() { wakeup.NotifyWaiter(d.stateChanged) }

func (d *disk) runStateWriter(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if d.hasUnsavedClusterKey() {
			retry = time.After(keySaveRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-d.stateChanged:
		case <-retry:
		}
		if d.saveNodeState(); d.isIdentityUnsaved.Swap(false) && d.store.GetFailure() == nil {
			d.checkIdentity()
		}
	}
}

// saveNodeState rewrites the files that every disk of the node has, if they are missing, damaged or outdated.
func (d *disk) saveNodeState() {
	d.nodeStateMutex.Lock()
	defer d.nodeStateMutex.Unlock()
	if state := d.clusterKey.Load(); state != nil && d.store.GetFailure() == nil {
		if err := d.saveClusterKey(state); err != nil {
			d.options.Logger.Warn("saving the cluster key failed", "directory", d.directory, "error", err)
		} else {
			d.savedClusterKey.Store(state)
		}
	}
	if state := d.mounts.Load(); state != nil {
		d.saveStateFile(mountsFileName, state)
	}
}

// saveClusterKey removes the predecessors of current only after it is durable.
func (d *disk) saveClusterKey(current *clusterKeyState) error {
	fileSystem := d.options.FS
	if err := d.preserveOtherClusterKey(current); err != nil {
		return err
	}
	err := repairStateFile(fileSystem, filepath.Join(d.directory, clusterKeyFileName), current)
	if err != nil || !clusterkey.IsRewrapped(current.WrappedKey) {
		return err
	}
	names, err := fileSystem.ListDirectory(d.directory)
	for _, name := range names {
		path := filepath.Join(d.directory, name)
		if strings.HasPrefix(name, formerKeyPrefix) && hasSupersededKey(fileSystem, path, current.WrappedKey) {
			err = errors.Join(err, fileSystem.RemoveFile(path))
		}
	}
	return errors.Join(err, fileSystem.SyncDirectory(d.directory))
}

// readDamagedFile returns the readable blocks of a state file.
func readDamagedFile(fileSystem volumefile.FS, path string) []byte {
	file, err := fileSystem.OpenFile(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content := make([]byte, stateCopyCount*volumefile.BlockSize)
	for offset := 0; offset < len(content); offset += volumefile.BlockSize {
		_, _ = file.ReadAt(content[offset:][:volumefile.BlockSize], int64(offset)) // An unreadable block proves nothing.
	}
	return content
}

// hasFragmentOfKey reports whether a file, which may be damaged inside its key, is a copy of wrapped.
func hasFragmentOfKey(fileSystem volumefile.FS, path string, wrapped []byte) bool {
	content := readDamagedFile(fileSystem, path)
	for fragment := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, wrapped), keyFragmentSize) {
		if len(fragment) == keyFragmentSize && bytes.Contains(content, fragment) {
			return true
		}
	}
	return false
}

// hasSupersededKey searches a file that was quarantined, and so may be damaged around its key, for a predecessor of current.
func hasSupersededKey(fileSystem volumefile.FS, path string, current []byte) bool {
	return slices.ContainsFunc(encodedKeyPattern.FindAll(readDamagedFile(fileSystem, path), -1), func(encoded []byte) bool {
		wrapped, err := base64.StdEncoding.AppendDecode(nil, encoded)
		return err == nil && clusterkey.IsSuperseded(wrapped, current)
	})
}

// preserveOtherClusterKey renames a file that may hold another key than current: it may be the last key to the
// disk's former members.
func (d *disk) preserveOtherClusterKey(current *clusterKeyState) error {
	path, stored := filepath.Join(d.directory, clusterKeyFileName), clusterKeyState{}
	switch err := readStateFile(d.options.FS, path, &stored); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(stored.WrappedKey, current.WrappedKey):
		return nil
	case err == nil && clusterkey.IsSuperseded(stored.WrappedKey, current.WrappedKey):
		return nil
	case err != nil && !isStateLost(err):
		return err
	case err != nil && hasFragmentOfKey(d.options.FS, path, current.WrappedKey):
		// No rotation could recognize this copy later, although a few guesses restore it.
		return nil
	}
	formerPath := filepath.Join(d.directory, fmt.Sprintf("%s%016x", formerKeyPrefix, object.NewRandomID()))
	if err := d.options.FS.RenameFile(path, formerPath); err != nil {
		return err
	}
	d.options.Logger.Warn("quarantined a cluster key that is damaged or not that of the cluster", "path", formerPath)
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
