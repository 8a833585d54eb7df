package nodes

import (
	"cmp"
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/membership"
)

// configExpiryDelay is the silence after which a node has stopped using its configuration.
const configExpiryDelay = 5 * time.Second

// ConfigWaiterOptions holds the dependencies of a ConfigWaiter.
type ConfigWaiterOptions struct {
	Term  Term
	Nodes *Registry
}

// ConfigWaiter waits until the nodes have received a configuration.
type ConfigWaiter struct {
	term  Term
	nodes *Registry
}

// NewConfigWaiter returns the ConfigWaiter of one term.
func NewConfigWaiter(options ConfigWaiterOptions) *ConfigWaiter {
	return &ConfigWaiter{
		term:  options.Term,
		nodes: options.Nodes,
	}
}

// WaitForDistribution lets the operator rely on a change as soon as the command returns.
func (w *ConfigWaiter) WaitForDistribution(ctx context.Context, version uint64) {
	w.waitForConfigReports(ctx, version, LivenessTimeout, membership.DistributionTimeout)
}

// waitForConfigReports waits, for at most timeout, until every node has reported version or has been silent for maxSilence.
func (w *ConfigWaiter) waitForConfigReports(ctx context.Context, version uint64, maxSilence, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	for !w.nodes.isConfigDistributed(version, maxSilence) && time.Now().Before(deadline) && ctx.Err() == nil {
		if !w.term.SleepFor(20 * time.Millisecond) {
			return
		}
	}
}

// WaitForConfigExpiry waits until no gateway accepts requests with a configuration below version. It fails if ctx or the term ends.
func (w *ConfigWaiter) WaitForConfigExpiry(ctx context.Context, version uint64) error {
	w.waitForConfigReports(ctx, version, configExpiryDelay, configExpiryDelay)
	return cmp.Or(w.term.GetContext().Err(), ctx.Err())
}
