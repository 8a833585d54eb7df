package referencescan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// progress is what a scan tells the operator.
type progress struct {
	mutex                    sync.Mutex
	step                     string
	finishedCount, itemCount int
	// cause is the latest error of the operations that are being repeated, of which there are failingCount.
	cause        error
	failingCount int
}

func (p *progress) beginStep(step string, itemCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.step, p.finishedCount, p.itemCount = step, 0, itemCount
}

func (p *progress) finishItem() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedCount++
}

func (p *progress) describeProgress() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	description := "the reference scan is " + p.step
	if p.itemCount > 0 {
		description += fmt.Sprintf(" (%d of %d)", p.finishedCount, p.itemCount)
	}
	if p.failingCount > 0 {
		description += ": " + p.cause.Error()
	}
	return description
}

func (p *progress) recordFailure(cause error, isFirst bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cause = cause
	if isFirst {
		p.failingCount++
	}
}

func (p *progress) endFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failingCount--
}

// retryOperation repeats attempt until it succeeds, it returns ErrRangeChanged, or ctx ends.
func (p *progress) retryOperation(ctx context.Context, attempt func() error) error {
	for delay := minRetryDelay; ; delay = min(delay+delay/4, maxRetryDelay) {
		err := attempt()
		if err == nil || errors.Is(err, ErrRangeChanged) {
			return err
		}
		isFirst := delay == minRetryDelay
		p.recordFailure(err, isFirst)
		if isFirst {
			defer p.endFailure()
		}
		if err := clock.WaitForDuration(ctx, delay); err != nil {
			return err
		}
	}
}
