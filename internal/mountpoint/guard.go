package mountpoint

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// ErrNotMounted means that a directory is not on the kind of mount that it was last used on.
var ErrNotMounted = errors.New("its file system is not mounted")

// Guard keeps the position of each data directory outside the data disks. The zero value accepts every directory.
type Guard struct {
	// StateDirectories are all read. The first writable one gets new records, if possible one on another mount than the data directory.
	StateDirectories []string
}

type record struct {
	Position
	// Directory is for the operator.
	Directory string `json:"directory"`
}

// AdmitDirectory fails with ErrNotMounted, or records the position of directory. It must precede any write to it.
func (g Guard) AdmitDirectory(directory string) error {
	if len(g.StateDirectories) == 0 {
		return nil
	}
	position, err := GetPosition(directory)
	if err != nil {
		return err
	}
	return g.admitPosition(record{position, filepath.Clean(directory)})
}

func (g Guard) admitPosition(current record) error {
	name := fmt.Sprintf("mount-%x.json", sha256.Sum256([]byte(current.Directory)))
	// The root file system cannot be unmounted.
	needsSaving, isSavedOnSameMount := current.MountPoint != "/", false
	// A record on the data directory's own mount disappears with it.
	var elsewhere, sameMount []string
	for _, stateDirectory := range g.StateDirectories {
		position, _ := GetPosition(stateDirectory) // If it fails, so does saving a record there.
		isSameMount := position.MountPoint == current.MountPoint
		if isSameMount {
			sameMount = append(sameMount, stateDirectory)
		} else {
			elsewhere = append(elsewhere, stateDirectory)
		}
		path := filepath.Join(stateDirectory, name)
		switch stored, err := loadRecord(path); {
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR):
			// This user has saved no record there.
		case err != nil:
			return fmt.Errorf("read %q, which may be removed once the disk is mounted: %w", path, err)
		case current.IsBelow(stored.Position):
			return fmt.Errorf("%w: mount the disk at %q; if the directory has left that mount for good, remove %q",
				ErrNotMounted, stored.MountPoint, path)
		case stored == current && isSameMount:
			isSavedOnSameMount = true
		case stored == current:
			needsSaving = false
		}
	}
	if !needsSaving {
		return nil
	}
	var failures error
	for index, stateDirectory := range append(elsewhere, sameMount...) {
		if index == len(elsewhere) && isSavedOnSameMount {
			return nil
		}
		err := saveRecord(filepath.Join(stateDirectory, name), current)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return fmt.Errorf("record the mount point; set --state-dir to a writable directory outside the data disks: %w", failures)
}

func loadRecord(path string) (stored record, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, err
}

func saveRecord(path string, current record) error {
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
