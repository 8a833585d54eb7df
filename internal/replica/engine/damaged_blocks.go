package engine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"regexp"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// crcMask is what Pebble adds to the rotated CRC-32C of a block.
const crcMask = 0xa282ead8

// checksumMismatch matches Pebble's error, which names the offset and the length of the block only as text.
var checksumMismatch = regexp.MustCompile(`block (\d+)/(\d+): crc32c checksum mismatch`)

// blockLocation is a block with its trailer.
type blockLocation struct {
	tableNumber  uint64
	offset, size int64
}

// damagedBlocks is the set of blocks that have failed their checksum. At each such failure Pebble searches for a flipped bit,
// which takes seconds in a filter or index block, so later reads have to fail before Pebble sees the bytes.
type damagedBlocks struct{ locations sync.Map }

// recordFailure ignores other causes than a checksum.
func (d *damagedBlocks) recordFailure(name string, cause error) {
	number, isTable := TableKind.ParseName(name)
	if match := checksumMismatch.FindStringSubmatch(cause.Error()); isTable && match != nil {
		offset, _ := strconv.ParseInt(match[1], 10, 64) // The pattern admits only digits.
		length, _ := strconv.ParseInt(match[2], 10, 64)
		d.locations.Store(blockLocation{number, offset, length + block.TrailerLen}, true)
	}
}

// checkRead returns an error if content is a block that has failed its checksum, and still does.
func (d *damagedBlocks) checkRead(tableNumber uint64, offset int64, content []byte) error {
	if _, isKnown := d.locations.Load(blockLocation{tableNumber, offset, int64(len(content))}); !isKnown {
		return nil
	}
	end := len(content) - crc32.Size
	if bits.RotateLeft32(crc32.Checksum(content[:end], castagnoliTable), 17)+crcMask == binary.LittleEndian.Uint32(content[end:]) {
		return nil
	}
	return fmt.Errorf("the block at offset %d still has a wrong checksum", offset)
}
