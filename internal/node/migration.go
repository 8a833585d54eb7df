package node

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	releaseProbeTimeout  = 2 * time.Second
	releaseProbeInterval = 100 * time.Millisecond
	upgradeLogInterval   = 10 * time.Second
)

// waitForUpgrade precedes the irreversible migration from format 1. It returns once the upgrade has evidently begun: no
// metadata node among the join nodes and peerAddresses runs the first release, and one, if there is any, runs a later one.
func (n *Node) waitForUpgrade(peerAddresses []string) error {
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(peerAddresses, n.options.JoinAddresses))))
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return address == n.address || address == n.options.ListenAddress
	})
	for loggedAt := (time.Time{}); len(addresses) > 0; {
		outdated, upgradedCount := n.probeReleases(addresses)
		if len(outdated) == 0 && upgradedCount > 0 {
			break
		}
		if time.Since(loggedAt) > upgradeLogInterval {
			loggedAt = time.Now()
			n.options.Logger.Warn("the data has format 1, and is migrated once the metadata nodes run this release; "+
				"upgrade all nodes, or start this one with the first release again", "metadata_nodes", addresses, "on_first_release", outdated)
		}
		select {
		case <-n.options.Canceled:
			return context.Canceled
		case <-time.After(releaseProbeInterval):
		}
	}
	return nil
}

// probeReleases returns the addresses that run the first release, and the number of those that run a later one.
func (n *Node) probeReleases(addresses []string) (outdated []string, upgradedCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), releaseProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, address := range addresses {
		probes.Go(func() {
			isFirst, err := n.client.IsFirstRelease(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			if isFirst {
				outdated = append(outdated, address)
			} else if err == nil {
				upgradedCount++
			}
		})
	}
	probes.Wait()
	return outdated, upgradedCount
}
