package maintenance

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	// After each pacedActionCount actions, a lifecycle pass waits until the outbox has at most maxPacedBacklogCount changes.
	pacedActionCount     = 2048
	maxPacedBacklogCount = 1024
	// backlogTimeout keeps a stalled feed, or a busy writer, from stopping the lifecycle rules.
	backlogTimeout      = 10 * time.Second
	backlogPollInterval = 200 * time.Millisecond
)

// feedPacer keeps one lifecycle pass from filling the outbox faster than the bucket's one collector empties it.
type feedPacer struct {
	*Worker
	startKey keys.RangeKey
	// actionCount is the number of actions since the last wait.
	actionCount int
}

// paceStep precedes the proposal of step. Apply decides its actions again, so the wait cannot make them wrong.
func (p *feedPacer) paceStep(ctx context.Context, step *objectstate.Step) {
	if p.actionCount += len(step.PlannedEffects); p.actionCount <= pacedActionCount {
		return
	}
	p.actionCount = len(step.PlannedEffects)
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	for {
		var hasBacklog bool
		err := p.readRange(p.startKey, func(view statemachine.View) (err error) {
			hasBacklog, err = objectstate.HasOutboxBacklog(view, step.Key, maxPacedBacklogCount)
			return err
		})
		// The proposal meets the cause of an error too.
		if err != nil || !hasBacklog || clock.WaitForDuration(ctx, backlogPollInterval) != nil {
			return
		}
	}
}
