package node

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/controller/health"
)

const (
	// minReadFailureDuration is how long read errors must last before they cost a store. The controller has noticed its failure by then.
	minReadFailureDuration  = 10 * time.Second
	quarantineStatusTimeout = 2 * time.Second
)

// mayQuarantine gives up a store whose reads have failed for duration only while every range serves without it.
func (n *Node) mayQuarantine(duration time.Duration) (bool, error) {
	select {
	case <-n.options.Canceled:
		return false, context.Canceled
	default:
	}
	if duration < minReadFailureDuration {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), quarantineStatusTimeout)
	defer cancel()
	status, err := admin.GetStatus(ctx, n.metadata)
	return err == nil && health.ServesAllRanges(status.Cluster), nil
}
