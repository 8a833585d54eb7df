package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/atomicfile"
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
	return atomicfile.ReplacePebbleFile(f.fileSystem, f.String(), content)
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
	blocks := volumefile.AllocateBlocks(len(content))
	copy(blocks, content)
	return atomicfile.ReplaceFile(f.fileSystem, f.String(), func(file volumefile.File) error {
		return file.WriteAt([][]byte{blocks}, 0)
	})
}
