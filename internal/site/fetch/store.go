package fetch

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// A part that an overloaded gateway refuses is offered again, so that its batch is not fetched twice.
	maxStoreAttemptCount = 10
	storeRetryDelay      = time.Second
)

// CopyStorer is StoreCopy of *gateway.Gateway.
type CopyStorer func(context.Context, *gateway.CopiedPart) error

// storePart stores copied with the admission label of a peer. It retries only if the Reader of copied can be rewound.
func (store CopyStorer) storePart(ctx context.Context, peerName string, copied *gateway.CopiedPart) error {
	for attempt := 1; ; attempt++ {
		labeled := site.WithLabel(ctx, peerName, copied.Bucket)
		err := store(labeled, copied)
		admission.FinishRequest(labeled)
		seeker, isBuffered := copied.Reader.(io.Seeker)
		if !isBuffered || !errors.Is(err, object.SlowDown) || attempt == maxStoreAttemptCount || clock.WaitForDuration(ctx, storeRetryDelay) != nil {
			return err
		}
		if _, err := seeker.Seek(0, io.SeekStart); err != nil {
			return err
		}
	}
}
