// Package atomicfile replaces a file so that a crash leaves either its old or its new content. It works through the
// file system interfaces of the stores, which tests replace to inject faults. Other files use renameio.
package atomicfile

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// File is a file that was created for writing.
type File interface {
	io.Closer
	Sync() error
}

// FS is the part of a file system that ReplaceFile uses. volumefile.FS implements it.
type FS[F File] interface {
	// CreateFile creates or truncates a file.
	CreateFile(path string) (F, error)
	RenameFile(oldPath, newPath string) error
	SyncDirectory(path string) error
}

// ReplaceFile durably replaces the file at path by one that write has filled. It uses path with the suffix ".new", so
// calls for one path must not overlap.
func ReplaceFile[F File](fileSystem FS[F], path string, write func(F) error) error {
	temporaryPath := path + ".new"
	file, err := fileSystem.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.RenameFile(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// ReplacePebbleFile is ReplaceFile on the file system of a metadata store.
func ReplacePebbleFile(fileSystem vfs.FS, path string, content []byte) error {
	return ReplaceFile(PebbleFS{fileSystem}, path, func(file vfs.File) error {
		_, err := file.Write(content)
		return err
	})
}

// PebbleFS adapts Pebble's file system to FS.
type PebbleFS struct{ vfs.FS }

// CreateFile implements FS.
func (p PebbleFS) CreateFile(path string) (vfs.File, error) {
	return p.Create(path, vfs.WriteCategoryUnspecified)
}

// RenameFile implements FS.
func (p PebbleFS) RenameFile(oldPath, newPath string) error { return p.Rename(oldPath, newPath) }

// SyncDirectory implements FS.
func (p PebbleFS) SyncDirectory(path string) error {
	directory, err := p.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
