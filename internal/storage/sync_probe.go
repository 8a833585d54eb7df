package storage

import (
	"context"
	"path/filepath"
)

const syncProbeFileName = "sync-probe.new"

// runSyncProbe supplies the sync latency of a disk while that is excluded from writes.
func (d *disk) runSyncProbe(ctx context.Context) {
	d.runPeriodically(ctx, monitorInterval, func() {
		if d.options.IsDiskSlow == nil || !d.options.IsDiskSlow(d.id) {
			return
		}
		if err := d.store.ProbeSync(filepath.Join(d.directory, syncProbeFileName)); err != nil {
			d.options.Logger.Debug("the sync probe failed", "directory", d.directory, "error", err)
		}
	})
}
