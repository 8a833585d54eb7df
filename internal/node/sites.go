package node

import (
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/fetch"
	"github.com/rangestore/rangestore/internal/site/peer"
	"github.com/rangestore/rangestore/internal/site/s3source"
)

func (n *Node) getSites() *pb.SiteConfig { return n.config.Load().GetSites() }

// startSiteServices makes a storage node fetch from other sites and from the sources of imports, and returns the server that answers them.
func (n *Node) startSiteServices(objects *gateway.Gateway) *peer.Server {
	directory := &peer.Directory{GetConfig: n.getSites, GetKey: n.clusterKey.Load}
	n.closeOnStop(directory.Close)
	if n.role == pb.NodeRole_NODE_ROLE_STORAGE {
		openSource := func(request *pb.FetchRequest) (site.ContentSource, error) {
			client, err := directory.GetClient(request.Peer)
			return peer.Source{Client: client, Link: request.Link}, err
		}
		fetch.Fetcher{OpenSource: openSource, StoreCopy: objects.StoreCopy}.ServeFetches(n.server)
		makeConfig := func(source *pb.ImportSource) (s3source.Config, error) {
			return s3source.MakeConfig(source, n.clusterKey.Load())
		}
		importer := &fetch.Importer{MakeConfig: makeConfig, StoreCopy: objects.StoreCopy}
		importer.ServeImports(n.server)
		n.closeOnStop(importer.Close)
	}
	return peer.NewServer(directory, n.metadata, objects)
}
