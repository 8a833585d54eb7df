package node

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller"
	"github.com/rangestore/rangestore/internal/replica"
)

const quarantineCheckInterval = 10 * time.Second

// IsRestartable reports whether a node that has failed with err can be closed and started again in this process.
func IsRestartable(err error) bool {
	return errors.Is(err, replica.ErrQuarantined) || errors.Is(err, replica.ErrReadableAgain)
}

// pruneQuarantines deletes surplus quarantined stores, while the cluster has every range without them.
func (n *Node) pruneQuarantines(ctx context.Context, store *replica.Store) {
	for clock.WaitForDuration(ctx, quarantineCheckInterval) == nil {
		paths, err := store.ListSurplusQuarantines()
		if err == nil && len(paths) > 0 {
			if !n.hasAllRanges(ctx) {
				continue
			}
			err = store.DeleteQuarantine(paths[0])
		}
		if err != nil {
			n.options.Logger.Warn("deleting a quarantined store failed", "error", err)
		}
	}
}

func (n *Node) hasAllRanges(ctx context.Context) bool {
	status, err := admin.GetStatus(ctx, n.metadata)
	return err == nil && controller.HasAllRanges(status.Cluster)
}
