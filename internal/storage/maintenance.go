package storage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	reclaimInterval    = time.Second
	scrubCheckInterval = 250 * time.Millisecond
	minScrubRate       = 8 << 20
	// scrubSaveInterval bounds the scrubbing that a restart repeats, apart from the current member.
	scrubSaveInterval = time.Minute
	scrubRetryDelay   = 2 * time.Second
)

// scrubState is stored, so that restarts neither skip members nor postpone a pass forever.
type scrubState struct {
	PassStart time.Time `json:"pass_start"`
	IsRunning bool      `json:"is_running"`
	// NextVolumeID is where the running pass continues.
	NextVolumeID uint64 `json:"next_volume_id"`
}

func (d *disk) throttleMaintenance(ctx context.Context, size int64) error {
	return d.scheduler.waitForRateLimit(ctx, priorityMaintenance, size)
}

// reportError fails the disk after a device error, and logs other unexpected errors. A member whose
// file is missing or unreadable has reported that itself.
func (d *disk) reportError(ctx context.Context, action string, member *volumefile.Member, err error) {
	switch {
	case err == nil || errors.Is(err, object.NoSuchMember) || errors.Is(err, object.ShardDamaged):
	case isDeviceError(err) && !errors.Is(err, fs.ErrNotExist):
		_ = d.store.FailDisk(err)
	case ctx.Err() == nil:
		d.options.Logger.Warn("member maintenance failed", "action", action, "directory", d.directory, "volume", member.GetVolumeID(), "error", err)
	}
}

// runReclaimer first recovers every member, newest first, and then returns the space of deleted shards.
func (d *disk) runReclaimer(ctx context.Context) {
	members := d.store.ListMembers()
	for index := len(members) - 1; index >= 0 && ctx.Err() == nil && d.store.GetFailure() == nil; index-- {
		d.reportError(ctx, "recover", members[index], members[index].LoadTotals())
	}
	d.runPeriodically(ctx, reclaimInterval, func() {
		for _, member := range d.store.ListReclaimableMembers() {
			if ctx.Err() == nil {
				d.reportError(ctx, "reclaim", member, member.ReclaimSpace(ctx, d.throttleMaintenance))
			}
		}
	})
}

// runScrubber starts a pass over all members once per scrub interval.
func (d *disk) runScrubber(ctx context.Context) {
	path := filepath.Join(d.directory, "scrub-state")
	var state scrubState
	var savedAt time.Time
	saveState := func() {
		savedAt = time.Now()
		if err := writeStateFile(d.options.FS, path, state); err != nil {
			d.options.Logger.Warn("saving the scrub position failed", "error", err)
		}
	}
	if err := readStateFile(d.options.FS, path, &state); err != nil {
		// Only a disk without members is known to need no pass now.
		state = scrubState{PassStart: d.options.Clock.GetWall(), IsRunning: len(d.store.ListMembers()) > 0}
		saveState()
	}
	d.runPeriodically(ctx, scrubCheckInterval, func() {
		settings := d.options.GetSettings()
		if settings == nil {
			return
		}
		interval := systemstate.GetScrubInterval(settings)
		if now := d.options.Clock.GetWall(); !state.IsRunning {
			if now.Sub(state.PassStart).Abs() < interval {
				return
			}
			state = scrubState{PassStart: now, IsRunning: true}
		}
		d.checkIdentity()
		d.saveNodeState()
		// The rate lets a pass finish in half of the interval.
		summary := d.store.GetSummary()
		rate := max(minScrubRate, 2*float64(summary.StoredBytes+summary.ArchiveBytes)/interval.Seconds())
		throttle := func(ctx context.Context, size int64) error {
			return cmp.Or(clock.WaitForDuration(ctx, time.Duration(float64(size)/rate*float64(time.Second))), d.throttleMaintenance(ctx, size))
		}
		members := d.store.ListMembers()
		for index, member := range members {
			if member.GetVolumeID() < state.NextVolumeID {
				continue
			}
			d.unscrubbedCount.Store(int64(len(members) - index))
			err := member.ScrubShards(ctx, throttle)
			if d.reportError(ctx, "scrub", member, err); ctx.Err() != nil || d.store.GetFailure() != nil {
				return
			}
			if diskerror.ClassifyError(err) == diskerror.Transient {
				_ = clock.WaitForDuration(ctx, min(interval, scrubRetryDelay)) // The pass continues at this member.
				return
			}
			if state.NextVolumeID = member.GetVolumeID() + 1; time.Since(savedAt) > scrubSaveInterval {
				saveState()
			}
		}
		d.unscrubbedCount.Store(0)
		state.IsRunning = false
		saveState()
	})
}
