package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/atomicfile"
	"github.com/rangestore/rangestore/internal/crc32c"
	"github.com/rangestore/rangestore/internal/pb"
)

// inventoryName, inside PebbleDirectory, holds a big-endian CRC-32C and a pb.InventoryRecord.
const inventoryName = "INVENTORY"

// inventory records each WAL and each MANIFEST edit after it has become durable, and before Pebble
// relies on it. So no crash leaves less than the inventory lists, and less means damage.
type inventory struct {
	engine *Engine
	// manifest and wal are the files that Pebble appends to. nextManifest becomes current with its marker.
	manifest, nextManifest, wal atomic.Pointer[appendedFile]
	fingerprints                tableFingerprints

	mutex  sync.Mutex
	record *pb.InventoryRecord
}

// readInventory returns nil if the directory has no inventory, as in format 1.
func readInventory(fileSystem vfs.FS, directory string) (*pb.InventoryRecord, error) {
	names, err := fileSystem.List(directory)
	if err != nil || !slices.Contains(names, inventoryName) {
		return nil, err
	}
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, inventoryName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	record := &pb.InventoryRecord{}
	if len(content) <= 4 || binary.BigEndian.Uint32(content) != crc32c.ComputeChecksum(content[4:]) || record.UnmarshalVT(content[4:]) != nil {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrCorrupt, inventoryName)
	}
	return record, nil
}

// resetRecord precedes pebble.Open. record is nil if the directory, which has names, has no inventory.
func (v *inventory) resetRecord(record *pb.InventoryRecord, names []string) error {
	v.record, v.fingerprints.byNumber = cmp.Or(record, &pb.InventoryRecord{}), map[uint64]uint32{}
	v.manifest.Store(nil)
	for _, name := range names {
		number, isTable := TableKind.ParseName(name)
		if fingerprint, isKnown := v.record.TableFingerprints[number]; isTable && isKnown {
			v.fingerprints.byNumber[number] = fingerprint
		}
	}
	if len(v.fingerprints.byNumber) == len(v.record.TableFingerprints) {
		return nil
	}
	// Pebble may reuse the number of a table that a crash has lost before its MANIFEST edit.
	return v.saveRecord()
}

func (v *inventory) saveRecord() error { return v.updateRecord(func(*pb.InventoryRecord) {}) }

// updateRecord applies change, and replaces the file atomically and durably.
func (v *inventory) updateRecord(change func(*pb.InventoryRecord)) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(v.record)
	v.record.TableFingerprints = v.fingerprints.copyFingerprints()
	encoded, err := v.record.MarshalVT()
	if err != nil {
		return err
	}
	content := append(binary.BigEndian.AppendUint32(nil, crc32c.ComputeChecksum(encoded)), encoded...)
	return atomicfile.ReplacePebbleFile(v.engine.FS, v.engine.GetPath(PebbleDirectory, inventoryName), content)
}

// SetClusterID lets a later store on this disk tell which cluster a quarantined directory belongs to.
func (e *Engine) SetClusterID(clusterID uint64) error {
	return e.inventory.updateRecord(func(record *pb.InventoryRecord) { record.ClusterId = clusterID })
}

// trackFile wraps a new file if it is a MANIFEST or a WAL.
func (v *inventory) trackFile(file vfs.File, name string) (vfs.File, error) {
	_, isManifest := manifestKind.ParseName(name)
	if _, isWAL := WALKind.ParseName(name); !isManifest && !isWAL {
		return file, nil
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tracked := &appendedFile{File: file, name: name, inode: getInode(info)}
	if !isManifest {
		v.wal.Store(tracked)
		return tracked, nil
	}
	// Pebble does not order the file's directory entry before that of its marker.
	if err := v.engine.syncDirectory(v.engine.GetPath(PebbleDirectory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	tracked.onSync = func(size int64) error {
		if v.manifest.Load() != tracked {
			return nil
		}
		return v.updateRecord(func(record *pb.InventoryRecord) { record.ManifestSize = size })
	}
	v.nextManifest.Store(tracked)
	return tracked, nil
}

// recordManifest runs after Pebble has synced a new MANIFEST and its marker.
func (v *inventory) recordManifest(info pebble.ManifestCreateInfo) {
	if info.Err != nil {
		return
	}
	file := v.nextManifest.Load()
	size, _ := file.getContent()
	v.manifest.Store(file)
	err := v.updateRecord(func(record *pb.InventoryRecord) {
		record.ManifestNumber, record.ManifestSize = uint64(info.FileNum), size
	})
	if err != nil {
		v.engine.haltEngine(err)
	}
}

// recordWAL runs after Pebble has synced the directory entry of a WAL, and before it writes to the file.
func (v *inventory) recordWAL(info pebble.WALCreateInfo) {
	if info.Err != nil {
		return
	}
	v.forgetWAL(uint64(info.RecycledFileNum))
	err := v.updateRecord(func(record *pb.InventoryRecord) { record.WalNumbers = append(record.WalNumbers, uint64(info.FileNum)) })
	if err != nil {
		v.engine.haltEngine(err)
	}
}

// forgetWAL drops an obsolete WAL and its predecessors from the next record.
func (v *inventory) forgetWAL(number uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.record.WalNumbers = slices.DeleteFunc(v.record.WalNumbers, func(listed uint64) bool { return listed <= number })
}

// GetManifestName returns the name of the MANIFEST that Pebble appends to, or "".
func (e *Engine) GetManifestName() string { return e.inventory.manifest.Load().getName() }

// GetWALName returns the name of the WAL that Pebble appends to, or "".
func (e *Engine) GetWALName() string { return e.inventory.wal.Load().getName() }
