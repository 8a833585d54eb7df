package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/pb"
)

// SiteNames are the names of the clusters of StartSites, and of their subdirectories.
var SiteNames = [2]string{"a", "b"}

// HoldsCluster reports whether a cluster was created in directory.
func HoldsCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFileName))
	return err == nil
}

// StartSites creates or reopens two clusters with options, each the peer of the other. The ports of the second follow those of the first.
func StartSites(ctx context.Context, options Options) (sites [2]*Cluster, err error) {
	var siteOptions [2]Options
	for index, name := range SiteNames {
		siteOptions[index] = options
		siteOptions[index].Directory = filepath.Join(options.Directory, name)
		nodes, err := openLayout(siteOptions[index])
		if err != nil {
			return sites, err
		}
		options.BasePort += portsPerNode * len(nodes.Nodes)
	}
	group, startCtx := errgroup.WithContext(ctx)
	for index := range sites {
		group.Go(func() (err error) {
			sites[index], err = startUndescribed(startCtx, siteOptions[index])
			return err
		})
	}
	if err = group.Wait(); err == nil {
		err = errors.Join(inviteSite(ctx, sites, 0), inviteSite(ctx, sites, 1))
	}
	if err == nil {
		err = errors.Join(sites[0].writeDescription(), sites[1].writeDescription())
	}
	for _, site := range sites {
		if err != nil && site != nil {
			site.Stop()
		}
	}
	return sites, err
}

// inviteSite lets the other site reach the one at index. It keeps an operator's `site set` and `site remove` unless the endpoints have changed.
func inviteSite(ctx context.Context, sites [2]*Cluster, index int) error {
	own := sites[index]
	nodes, err := readLayout(own.Directory)
	if err != nil || slices.Equal(nodes.InvitedEndpoints, own.Endpoints) {
		return err
	}
	invitation := &pb.Invitation{Name: SiteNames[index], Endpoints: own.Endpoints}
	if own.CAFile != "" {
		if invitation.CaCertificates, err = os.ReadFile(own.CAFile); err != nil {
			return err
		}
	}
	if invitation, err = own.Admin.InviteSite(ctx, SiteNames[1-index], invitation); err == nil {
		err = sites[1-index].Admin.AddSite(ctx, invitation)
	}
	if err != nil {
		return fmt.Errorf("pair site %s with its peer: %w", SiteNames[index], err)
	}
	nodes.InvitedEndpoints = own.Endpoints
	return writeJSON(own.getPath(layoutFileName), nodes)
}
