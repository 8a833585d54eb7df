package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/rangestore/rangestore/internal/atomicfile"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// A state file holds two copies of one line, each padded to a block: a checksum in hexadecimal, a
// space and a JSON object.
const (
	stateCopyCount = 2
	// stateVersion has the layout of version 1, and so have the higher versions of an identity.
	stateVersion = clusterversion.Version2
)

var errStateDamaged = errors.New("no copy in the file is intact")

type stateEnvelope struct {
	Version clusterversion.Version `json:"version"`
	State   json.RawMessage        `json:"state"`
}

func formatStateLine(encoded []byte) []byte {
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(encoded), encoded)
}

// isStateLost reports whether readStateFile found the file missing, damaged or unreadable.
func isStateLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errStateDamaged)
}

// encodeStateBlock returns one copy of the content of the state file at path.
func encodeStateBlock(path string, state any) ([]byte, error) {
	version := stateVersion
	if identity, isIdentity := state.(diskIdentity); isIdentity {
		version = identity.getFormatVersion()
	}
	encoded, err := json.Marshal(state)
	if err == nil {
		encoded, err = json.Marshal(stateEnvelope{version, encoded})
	}
	if err != nil {
		return nil, err
	}
	block := volumefile.AllocateBlocks(volumefile.BlockSize)
	copy(block, bytes.Repeat([]byte{' '}, len(block)))
	if line := formatStateLine(encoded); copy(block[:len(block)-1], line) < len(line) {
		return nil, fmt.Errorf("write %q: the state has %d bytes, and the limit is %d", path, len(line), len(block)-1)
	}
	block[len(block)-1] = '\n'
	return block, nil
}

// repairStateFile calls writeStateFile unless every copy on the device holds exactly state.
func repairStateFile(fileSystem volumefile.FS, path string, state any) error {
	block, err := encodeStateBlock(path, state)
	if err != nil {
		return err
	}
	if file, err := fileSystem.OpenFile(path); err == nil {
		content := volumefile.AllocateBlocks(stateCopyCount * volumefile.BlockSize)
		count, err := file.ReadDirectAt(content, 0)
		if errors.Join(err, file.Close()) == nil && bytes.Equal(content[:count], bytes.Repeat(block, stateCopyCount)) {
			return nil
		}
	}
	return writeStateFile(fileSystem, path, state)
}

// writeStateFile replaces the file at path atomically and durably.
func writeStateFile(fileSystem volumefile.FS, path string, state any) error {
	block, err := encodeStateBlock(path, state)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceFile(fileSystem, path, func(file volumefile.File) error {
		return file.WriteAt(slices.Repeat([][]byte{block}, stateCopyCount), 0)
	})
}

// readStateFile decodes the first intact copy into state. A failed read is errStateDamaged too, joined
// with its cause, unless that is harmless.
func readStateFile(fileSystem volumefile.FS, path string, state any) error {
	return visitStateFile(fileSystem, path, func(envelope stateEnvelope) error { return json.Unmarshal(envelope.State, state) })
}

func visitStateFile(fileSystem volumefile.FS, path string, visit func(stateEnvelope) error) error {
	failure := fmt.Errorf("read %q: %w", path, errStateDamaged)
	file, err := fileSystem.OpenFile(path)
	if diskerror.IsDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(failure, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	block := volumefile.AllocateBlocks(volumefile.BlockSize)
	for index := range int64(stateCopyCount) {
		count, err := file.ReadDirectAt(block, index*volumefile.BlockSize)
		if diskerror.IsDamage(err) {
			failure = errors.Join(failure, err)
			continue
		} else if err != nil {
			return err
		}
		line := bytes.TrimRight(block[:count], " \n")
		_, encoded, _ := bytes.Cut(line, []byte{' '})
		var envelope stateEnvelope
		if !bytes.Equal(line, formatStateLine(encoded)) || json.Unmarshal(encoded, &envelope) != nil {
			continue
		}
		if envelope.Version > clusterversion.Latest {
			return fmt.Errorf("%w: file %q has format version %d, and this program reads up to version %d",
				clusterversion.ErrUnsupported, path, envelope.Version, clusterversion.Latest)
		}
		return visit(envelope)
	}
	return failure
}
