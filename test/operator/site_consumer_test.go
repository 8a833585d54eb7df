package operator

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// siteConsumer keeps one cursor of a site's feed through every change of its role.
type siteConsumer struct {
	site   *testSite
	cursor string
	// versions holds each key with its version ID.
	versions     map[string]bool
	resolvedTime time.Time
}

func (c *siteConsumer) readPage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, siteRequestTimeout)
	defer cancel()
	query := url.Values{"max-changes": {"200"}}
	if c.cursor != "" {
		query.Set("cursor", c.cursor)
	}
	page, err := devtest.ListChanges(ctx, c.site.client, bucket, query)
	if err != nil {
		return
	}
	if c.cursor == "" || page.IsReset {
		c.versions = map[string]bool{}
	}
	for _, change := range page.Changes {
		switch name := change.Key + " " + change.VersionID; change.Type {
		case "created", "marker_created", "existing":
			c.versions[name] = true
		case "removed":
			delete(c.versions, name)
		}
	}
	c.cursor, c.resolvedTime = page.Cursor, page.ResolvedTime
}

func (c *siteConsumer) followFeed(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(siteRequestInterval) {
		c.readPage(ctx)
	}
}

// requireEqualToListing requires that the site is the primary, and that nothing else writes to it.
func (c *siteConsumer) requireEqualToListing() {
	s := c.site
	last := "last " + *s.putVersion("last", 1)
	waitUntil(s.T, "the consumer is at a cut after the last write", func() bool {
		c.readPage(s.Context())
		return c.versions[last] && !c.resolvedTime.IsZero()
	})
	var listed []string
	for pages := s3.NewListObjectVersionsPaginator(s.client, &s3.ListObjectVersionsInput{Bucket: new(bucket)}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.Context())
		require.NoError(s, err)
		for _, marker := range page.DeleteMarkers {
			listed = append(listed, *marker.Key+" "+*marker.VersionId)
		}
		for _, version := range page.Versions {
			listed = append(listed, *version.Key+" "+*version.VersionId)
		}
	}
	require.Equal(s, slices.Sorted(slices.Values(listed)), slices.Sorted(maps.Keys(c.versions)), "the feed of site %s", s.name)
}
