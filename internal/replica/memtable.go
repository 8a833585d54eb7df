package replica

import "github.com/cockroachdb/pebble/v2"

// growthDeleteCount makes a batch for which Pebble reserves over a quarter of memTableSize: it
// counts about 200 bytes for each operation.
const growthDeleteCount = memTableSize / 3 / 200

// growMemtable skips Pebble's ramp of memtable sizes, by deleting a key that never exists. The ramp
// starts at 256 KiB, doubles, and flushes nothing at first, so each read would search up to eight
// skip lists. See journal/wake-ups.md.
func growMemtable(db *pebble.DB) error {
	batch := db.NewBatch()
	defer batch.Close()
	for range growthDeleteCount {
		if err := batch.Delete([]byte{prefixStore, 0}, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
