package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// A contacts file holds a version byte, a length-prefixed pb.Contacts, the CRC-32 of both, and optional padding.
const (
	contactsFileName    = "contacts"
	contactsFileVersion = 1
	maxContactsFileSize = 1 << 20
)

// contactsFile is the contacts file of one data directory.
type contactsFile interface {
	fmt.Stringer
	openFile() (readableFile, error)
	// replaceFile is atomic and durable.
	replaceFile(content []byte) error
}

type readableFile interface {
	io.ReaderAt
	io.Closer
}

func frameContacts(encoded []byte) []byte {
	content := packed.AppendField([]byte{contactsFileVersion}, encoded)
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

func saveMessage(file contactsFile, message interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return file.replaceFile(frameContacts(encoded))
}

func loadContacts(file contactsFile) (*pb.Contacts, error) {
	contacts := &pb.Contacts{}
	if err := loadMessage(file, contacts); err != nil {
		return nil, err
	}
	return contacts, nil
}

func loadMessage(file contactsFile, message rpc.Message) error {
	opened, err := file.openFile()
	if err != nil {
		return err
	}
	defer opened.Close()
	content, err := io.ReadAll(io.NewSectionReader(opened, 0, maxContactsFileSize))
	if err != nil {
		return err
	}
	decoder := packed.Decoder{Data: content}
	decoder.ReadBytes(1)
	encoded := decoder.ReadField()
	if !bytes.HasPrefix(content, frameContacts(encoded)) || message.UnmarshalVT(encoded) != nil {
		return fmt.Errorf("file %q has a wrong checksum, or a format version other than %d", file, contactsFileVersion)
	}
	return nil
}

type metadataFile struct {
	fileSystem      vfs.FS
	directory, name string
}

func (f metadataFile) String() string { return filepath.Join(f.directory, f.name) }

func (f metadataFile) openFile() (readableFile, error) { return f.fileSystem.Open(f.String()) }

func (f metadataFile) replaceFile(content []byte) error {
	file, err := f.fileSystem.Create(f.String()+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fileSystem.Rename(f.String()+".new", f.String()); err != nil {
		return err
	}
	directory, err := f.fileSystem.OpenDir(f.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

type storageContactsFile struct {
	fileSystem volumefile.FS
	directory  string
}

func (f storageContactsFile) String() string { return filepath.Join(f.directory, contactsFileName) }

func (f storageContactsFile) openFile() (readableFile, error) {
	return f.fileSystem.OpenFile(f.String())
}

func (f storageContactsFile) replaceFile(content []byte) error {
	file, err := f.fileSystem.CreateFile(f.String() + ".new")
	if err != nil {
		return err
	}
	blocks := volumefile.AllocateBlocks(len(content))
	copy(blocks, content)
	if err := errors.Join(file.WriteAt([][]byte{blocks}, 0), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := f.fileSystem.RenameFile(f.String()+".new", f.String()); err != nil {
		return err
	}
	return f.fileSystem.SyncDirectory(f.directory)
}
