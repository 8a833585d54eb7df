package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// DamagedFiles is the set of an engine's files in which a read has failed.
type DamagedFiles struct {
	// Wakeup is signaled for each new file.
	Wakeup wakeup.Signal

	mutex  sync.Mutex
	causes map[string]error
	// version increases with each new file.
	version uint64
}

// AddFile keeps the first cause of each file.
func (d *DamagedFiles) AddFile(name string, cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.causes[name] == nil {
		d.causes[name] = cause
		d.version++
		d.Wakeup.NotifyWaiter()
	}
}

// RemoveFile forgets a file that the store no longer needs.
func (d *DamagedFiles) RemoveFile(name string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.causes, name)
}

func (d *DamagedFiles) removeAllFiles() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.causes = map[string]error{}
}

// ListFiles returns the causes by file name, and a version that increases with each new file.
func (d *DamagedFiles) ListFiles() (causes map[string]error, version uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.causes), d.version
}

// IsEmpty reports whether no file is known to be damaged.
func (d *DamagedFiles) IsEmpty() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.causes) == 0
}

// ListTables returns the live tables by the number of their file. An excision leaves several for one file.
func (e *Engine) ListTables() (map[uint64][]pebble.SSTableInfo, error) {
	levels, err := e.DB.SSTables()
	tables := map[uint64][]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		tables[uint64(table.BackingSSTNum)] = append(tables[uint64(table.BackingSSTNum)], table)
	}
	return tables, err
}

// CheckAppendedFileNames finds a MANIFEST or a WAL whose appends no longer reach the directory.
func (e *Engine) CheckAppendedFileNames() {
	for _, appended := range []*appendedFile{e.inventory.manifest.Load(), e.inventory.wal.Load()} {
		if appended == nil {
			continue
		}
		info, err := e.FS.Stat(e.GetPath(PebbleDirectory, appended.name))
		if err == nil && getInode(info) != appended.inode {
			err = errors.New("another file has replaced it")
		}
		if diskerror.IsDamage(err) {
			e.Damage.AddFile(appended.name, err)
		}
	}
}

// checkTableSizes records truncated tables as damaged. A missing one is ErrCorrupt: Pebble cannot list its bounds.
func (e *Engine) checkTableSizes() error {
	tables, err := e.ListTables()
	for number, parts := range tables {
		name := TableKind.FormatName(number)
		info, err := e.FS.Stat(e.GetPath(PebbleDirectory, name))
		if err == nil && !parts[0].Virtual && uint64(info.Size()) != parts[0].Size {
			err = fmt.Errorf("the file has %d bytes, expected %d", info.Size(), parts[0].Size)
		}
		if diskerror.IsDamage(err) {
			e.Damage.AddFile(name, err)
		}
	}
	return classifyOpenError(err)
}
