//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
)

const siteRoundTrip = 80 * time.Millisecond

// siteScenario is one of two clusters, and the link to its endpoints.
type siteScenario struct {
	*scenario
	name string
	link *cluster.SiteLink
}

func startSite(t *testing.T, name string) *siteScenario {
	s := &siteScenario{scenario: startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 4}), name: name}
	var err error
	s.link, err = s.cluster.StartSiteLink(siteRoundTrip)
	require.NoError(t, err)
	t.Cleanup(s.link.Close)
	return s
}

func (s *siteScenario) runSite(arguments ...string) []byte {
	output, err := s.cluster.RunCommand(s.Context(), append([]string{"site"}, arguments...)...)
	require.NoError(s, err)
	return output
}

func (s *siteScenario) inviteSite(other *siteScenario) {
	path := filepath.Join(s.directory, "invitation")
	s.runSite("invite", other.name, "--name", s.name, "--endpoints", strings.Join(s.link.Endpoints, ","), "--output", path)
	other.runSite("add", path)
}

func (s *siteScenario) findController() *cluster.Node {
	status, err := s.cluster.GetStatus()
	require.NoError(s, err)
	nodes := s.cluster.ListNodes(cluster.Metadata)
	return nodes[max(0, slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Name == status.Controller }))]
}

// siteFault injects a fault, and returns what ends it.
type siteFault struct {
	name   string
	inject func() (end func())
}

func (s *siteScenario) listSiteFaults() []siteFault {
	chooseStorageNode := func() *cluster.Node { return s.cluster.ListNodes(cluster.Storage)[s.random.IntN(4)] }
	killNode := func(node *cluster.Node) func() {
		cluster.Kill(node)
		return func() { s.startNodes(node) }
	}
	pauseNode := func(node *cluster.Node) func() {
		node.Pause()
		return node.Resume
	}
	cutNode := func(node *cluster.Node) func() {
		others := slices.DeleteFunc(s.cluster.ListNodes(), func(other *cluster.Node) bool { return other == node })
		s.cluster.Network.Partition([]*cluster.Node{node}, others)
		return s.cluster.Network.RemovePartitions
	}
	findImageLeader := func() *cluster.Node {
		leader, err := s.cluster.FindLeader(siteBucket, "images/ff")
		require.NoError(s, err)
		return leader
	}
	return []siteFault{
		{s.name + ": kill the controller", func() func() { return killNode(s.findController()) }},
		{s.name + ": pause the controller", func() func() { return pauseNode(s.findController()) }},
		{s.name + ": cut the leader of images", func() func() { return cutNode(findImageLeader()) }},
		{s.name + ": kill a storage node", func() func() { return killNode(chooseStorageNode()) }},
		{s.name + ": pause a storage node", func() func() { return pauseNode(chooseStorageNode()) }},
		{s.name + ": cut the link", s.link.CutLink},
	}
}

// A reader at the secondary can restore every image that a manifest names. Once the primary is destroyed, a forced
// promotion has every image from before the time that it prints.
func TestSecondSite(t *testing.T) {
	t.Parallel()
	a, b := startSite(t, "a"), startSite(t, "b")
	a.inviteSite(b)
	b.inviteSite(a)
	w := &siteWorkload{primary: newSiteClient(a.cluster), secondary: newSiteClient(b.cluster), indexesByID: map[string]int{}}
	require.NoError(t, a.cluster.WaitUntil(func() error {
		_, err := w.primary.chooseClient().CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(siteBucket), ObjectLockEnabledForBucket: new(true)})
		return err
	}))
	a.runSite("replicate", siteBucket, "--to", "b")
	a.runSite("wait", siteBucket)
	var tasks []func(context.Context)
	for agent := range siteAgentCount {
		tasks = append(tasks, func(ctx context.Context) { w.runAgent(ctx, agent) }, func(ctx context.Context) { w.runRestores(ctx, agent) })
	}
	stopTasks := a.startTasks(tasks...)
	waitForRestores := func() {
		images, _, _ := w.getState()
		require.NoError(t, b.cluster.WaitUntil(func() error {
			_, restoredIndexes, violations := w.getState()
			require.Empty(t, violations[:min(len(violations), 5)])
			if slices.Min(restoredIndexes[:]) <= len(images) {
				return fmt.Errorf("the agents' restored images have the indexes %v, expected all above %d", restoredIndexes, len(images))
			}
			return nil
		}))
	}
	waitForRestores()
	for _, s := range []*siteScenario{a, b} {
		require.NoError(t, s.cluster.SplitRange(siteBucket, "manifests/"))
		require.NoError(t, s.cluster.SplitRange(siteBucket, fmt.Sprintf("images/%02x", 1+s.random.IntN(255))))
	}
	for range selectSize(1, 10) {
		// Each step has one fault at each site.
		primaryFaults, secondaryFaults := a.listSiteFaults(), b.listSiteFaults()
		for index, otherIndex := range a.random.Perm(len(primaryFaults)) {
			a.logEvent("%s; %s", primaryFaults[otherIndex].name, secondaryFaults[index].name)
			endPrimaryFault, endSecondaryFault := primaryFaults[otherIndex].inject(), secondaryFaults[index].inject()
			time.Sleep(2 * time.Second)
			endSecondaryFault()
			endPrimaryFault()
			waitForRestores()
		}
	}

	a.logEvent("destroy the primary")
	cluster.Kill(a.cluster.ListNodes()...)
	var promotion struct {
		Buckets []struct {
			LostSince time.Time `json:"lost_since"`
		}
	}
	require.NoError(t, json.Unmarshal(b.runSite("promote", siteBucket, "--force", "--json"), &promotion))
	stopTasks()
	for agent := range siteAgentCount {
		require.NoError(t, b.cluster.WaitUntil(func() error { return w.restoreManifest(t.Context(), agent) }))
	}
	images, restoredIndexes, violations := w.getState()
	require.Empty(t, violations)
	lostSince := promotion.Buckets[0].LostSince
	require.True(t, lostSince.After(images[slices.Min(restoredIndexes[:])].acknowledgedBy.Add(-siteAttemptTimeout)), "lost_since is %v", lostSince)
	for _, image := range images {
		require.NoError(t, b.cluster.WaitUntil(func() error {
			violation, err := w.secondary.checkImage(t.Context(), image.imageRecord)
			require.False(t, violation != "" && image.acknowledgedBy.Before(lostSince), "%s, although it precedes lost_since %v", violation, lostSince)
			return err
		}))
	}
	b.logEvent("%d images, the last acknowledged %v after lost_since", len(images), images[len(images)-1].acknowledgedBy.Sub(lostSince))
}
