package clock

import (
	"context"
	"time"
)

// WaitForDuration returns ctx.Err() once duration has passed or ctx has ended. It starts no timer
// unless duration is positive.
func WaitForDuration(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
