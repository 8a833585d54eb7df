package sites

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// A bucket whose fence has not been published fenceTimeout after it has begun has an unavailable range.
const fenceTimeout = 3 * time.Second

// hasBegunFence reports whether the system range has accepted the fence of a bucket, which may not be published yet.
func (m *Manager) hasBegunFence(name string) (hasBegun bool) {
	_ = m.Term.ReadView(func(view statemachine.View) error {
		latest, err := systemstate.ReadLatestBucket(view, name)
		hasBegun = object.IsFenced(latest.GetConfig().GetLink())
		return err
	})
	return hasBegun
}

// watchFence sets isFenceStalled unless the publication of the fence ends the run first.
func (r *run) watchFence(ctx context.Context) {
	for !r.manager.hasBegunFence(r.bucket.Name) {
		if clock.WaitForDuration(ctx, refreshInterval) != nil {
			return
		}
	}
	_ = clock.WaitForDuration(ctx, fenceTimeout)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil {
		r.isFenceStalled = true
	}
}

// hasStalledFence returns isFenceStalled.
func (a *agent) hasStalledFence() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isFenceStalled
}
