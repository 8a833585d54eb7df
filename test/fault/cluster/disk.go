package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// statBlockSize is the unit of syscall.Stat_t.Blocks.
const statBlockSize = 512

func (n *Node) getImageDirectory() string { return n.pathPrefix + ".image" }

// EraseDisk removes the data directory of a stopped node.
func (n *Node) EraseDisk() error { return os.RemoveAll(n.getDataDirectory()) }

func (n *Node) getStateDirectory() string { return filepath.Join(n.getDataDirectory(), "state") }

// EraseDisks is EraseDisk for several nodes. Storage nodes lose their witness state too.
func (c *Cluster) EraseDisks(nodes ...*Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.EraseDisk())
	}
	return err
}

// NameDestroyedWitnesses applies the remedy of docs/operate/restore-quorum.md if erased has half of the storage nodes.
// The loss of a minority needs no statement.
func (c *Cluster) NameDestroyedWitnesses(ctx context.Context, erased ...*Node) error {
	var addresses []string
	for _, node := range erased {
		if node.Role == Storage {
			addresses = append(addresses, node.proxyAddress)
		}
	}
	if 2*len(addresses) < len(c.ListNodes(Storage)) {
		return nil
	}
	c.options.Logf("name the destroyed witnesses among %v", erased)
	return c.WaitUntil(func() error {
		_, err := c.RunCommand(ctx, "node", "confirm-disk", "--all", "--destroyed-storage-nodes", strings.Join(addresses, ","))
		return err
	})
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
