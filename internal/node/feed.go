package node

import (
	"github.com/rangestore/rangestore/internal/metadata/feed"
	"github.com/rangestore/rangestore/internal/metadata/webhook"
)

// startFeeds starts the collector of change feeds, and the deliveries to webhooks.
func (n *Node) startFeeds(m *metadataComponents) {
	sender := webhook.NewSender(webhook.Options{
		Ranges: n.metadata, Cluster: n.member, ReadLocal: m.store.ReadLocal, GetKey: n.clusterKey.Load, Logger: n.options.Logger,
	})
	m.collector = feed.NewCollector(feed.Options{
		Ranges: n.metadata, Cluster: n.member, GetCommitTime: m.stamper.GetTime, AfterRound: sender.StartDeliveries, Logger: n.options.Logger,
	})
	n.metrics.MustRegister(append(sender.ListCounters(), m.collector.ListCounters()...)...)
	n.startWorker(sender.Run)
	n.startWorker(m.collector.Run)
}
