package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"
)

// statBlockSize is the unit of syscall.Stat_t.Blocks.
const statBlockSize = 512

func (n *Node) getImageDirectory() string { return n.pathPrefix + ".image" }

// EraseDisk removes the data directory of a stopped node.
func (n *Node) EraseDisk() error { return os.RemoveAll(n.getDataDirectory()) }

func (n *Node) getStateDirectory() string { return filepath.Join(n.getDataDirectory(), "state") }

// EraseDisks is EraseDisk for several nodes. Only a minority of the storage nodes loses its witness state, as no promise holds otherwise.
func (c *Cluster) EraseDisks(nodes ...*Node) (err error) {
	erasableStateCount := (len(c.ListNodes(Storage)) - 1) / 2
	for _, node := range nodes {
		if node.Role == Storage {
			erasableStateCount--
		}
		if kept := node.pathPrefix + ".state"; node.Role == Storage && erasableStateCount < 0 {
			err = errors.Join(err, os.Rename(node.getStateDirectory(), kept), node.EraseDisk(),
				os.Mkdir(node.getDataDirectory(), 0o700), os.Rename(kept, node.getStateDirectory()))
		} else {
			err = errors.Join(err, node.EraseDisk())
		}
	}
	return err
}

// SaveDiskImage copies the data directory of a stopped node.
func (n *Node) SaveDiskImage() error {
	if output, err := exec.Command("cp", "-a", n.getDataDirectory(), n.getImageDirectory()).CombinedOutput(); err != nil {
		return fmt.Errorf("copy disk of %s: %w: %s", n.Name, err, output)
	}
	return nil
}

// RestoreDiskImage replaces the data directory of a stopped node with the saved image.
func (n *Node) RestoreDiskImage() error {
	return errors.Join(n.EraseDisk(), os.Rename(n.getImageDirectory(), n.getDataDirectory()))
}

// DeleteData removes all data directories and images of a closed cluster, and keeps the logs.
func (c *Cluster) DeleteData() (err error) {
	for _, node := range c.nodes {
		err = errors.Join(err, node.EraseDisk(), os.RemoveAll(node.getImageDirectory()))
	}
	return err
}

// visitFiles calls visit for each nonempty data file. Files that the node removes meanwhile are skipped.
func (n *Node) visitFiles(visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(n.getDataDirectory(), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// GetAllocatedBytes returns the file system space that the node's data files occupy.
func (n *Node) GetAllocatedBytes() (total int64, err error) {
	err = n.visitFiles(func(_ string, info fs.FileInfo) error {
		total += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
		return nil
	})
	return total, err
}

// FlipRandomBits inverts count bits, each at a uniformly chosen offset of the node's data files.
func (n *Node) FlipRandomBits(random *rand.Rand, count int) error {
	var totalSize int64
	if err := n.visitFiles(func(_ string, info fs.FileInfo) error { totalSize += info.Size(); return nil }); err != nil || totalSize == 0 {
		return err
	}
	var offsets []int64
	for range count {
		offsets = append(offsets, random.Int64N(totalSize))
	}
	return n.visitFiles(func(path string, info fs.FileInfo) (err error) {
		for index, offset := range offsets {
			if offset >= 0 && offset < info.Size() {
				err = errors.Join(err, flipBit(path, offset, random.IntN(8)))
			}
			offsets[index] -= info.Size()
		}
		return err
	})
}

// Shard is what a disk reveals of one shard of an object. ChunkSize includes the overhead of encryption.
type Shard struct {
	WriteID   string
	ChunkSize int
	Payload   []byte
}

// findField returns the encoded value of a field of a Protobuf message, or nil.
func findField(message []byte, expected protowire.Number) []byte {
	for {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil
		} else if number == expected {
			return message[protowire.SizeTag(number):size]
		}
		message = message[size:]
	}
}

// decodeShard reads a ShardHeader of proto/storage.proto.
func decodeShard(descriptor, payload []byte) Shard {
	reference, _ := protowire.ConsumeBytes(findField(descriptor, 1))
	writeID, _ := protowire.ConsumeString(findField(reference, 2))
	chunkSize, _ := protowire.ConsumeVarint(findField(descriptor, 2))
	return Shard{writeID, int(chunkSize), payload}
}

// VisitShards calls visit for each shard of an object in the node's member files, whose layout internal/volumefile/doc.go describes.
func (n *Node) VisitShards(visit func(Shard)) error {
	const marker, kindShard, fixedHeaderSize = "\xb7\x5e", 1, 14
	const checksumBlockSize, minAlignedSize, alignment = 32 << 10, 256 << 10, 4096
	return n.visitFiles(func(path string, _ fs.FileInfo) error {
		if filepath.Ext(path) != ".member" {
			return nil
		}
		data, err := os.ReadFile(path)
		for offset := 0; offset+fixedHeaderSize <= len(data); offset++ {
			header := data[offset:]
			if string(header[:len(marker)]) != marker || header[6] != kindShard || header[7] > 1 {
				continue
			}
			payloadSize, descriptorSize := int(binary.LittleEndian.Uint32(header[8:])), int(binary.LittleEndian.Uint16(header[12:]))
			start := offset + fixedHeaderSize + descriptorSize + 4*((payloadSize+checksumBlockSize-1)/checksumBlockSize)
			if payloadSize >= minAlignedSize {
				start = (start + alignment - 1) / alignment * alignment
			}
			if start+payloadSize <= len(data) {
				visit(decodeShard(header[fixedHeaderSize:][:descriptorSize], data[start:][:payloadSize]))
				offset = start + payloadSize - 1
			}
		}
		return err
	})
}

// CorruptPatterns inverts a bit wherever one of patterns occurs in the node's
// data files, and returns the patterns that occurred.
func (n *Node) CorruptPatterns(patterns [][]byte) ([][]byte, error) {
	return n.searchPatterns(patterns, func(path string, offset int64) error { return flipBit(path, offset, 0) })
}

// FindPatterns returns those of patterns that occur in the node's data files.
func (n *Node) FindPatterns(patterns [][]byte) ([][]byte, error) {
	return n.searchPatterns(patterns, func(string, int64) error { return nil })
}

func (n *Node) searchPatterns(patterns [][]byte, onMatch func(path string, offset int64) error) (found [][]byte, err error) {
	err = n.visitFiles(func(path string, _ fs.FileInfo) error {
		data, err := os.ReadFile(path)
		for _, pattern := range patterns {
			if offset := bytes.Index(data, pattern); offset >= 0 {
				found, err = append(found, pattern), errors.Join(err, onMatch(path, int64(offset)))
			}
		}
		return err
	})
	slices.SortFunc(found, bytes.Compare)
	return slices.CompactFunc(found, bytes.Equal), err
}

func flipBit(path string, offset int64, bit int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if count, _ := file.ReadAt(value[:], offset); count == 0 {
		return nil // the node truncated the file meanwhile
	}
	value[0] ^= 1 << bit
	_, err = file.WriteAt(value[:], offset)
	return err
}

// CutPower kills all nodes and erases the marks in host memory, so that no metadata disk can prove that it is current.
// Unlike a real power loss, it keeps unsynced writes.
func (c *Cluster) CutPower() error {
	Kill(c.nodes...)
	return errors.Join(os.RemoveAll(c.tmpfsDirectory), os.Mkdir(c.tmpfsDirectory, 0o700))
}
