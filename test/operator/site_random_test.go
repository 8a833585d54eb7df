package operator

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

var (
	siteSeed       = flag.Uint64("site-seed", 1, "seed of the events of TestSitesConvergeAfterRandomEvents")
	siteEventCount = flag.Int("site-event-count", 5, "number of those events")
	siteEventNames = flag.String("site-events", "", "comma-separated names of those events; the default is all")
)

// siteEvents changes the roles and the health of two sites under load.
type siteEvents struct {
	*testing.T
	random             *rand.Rand
	primary, secondary *testSite
	load               *siteLoad
	unusedEndpoint     string
	// mayHaveLostWrites is set by a forced promotion and by a recovery of a primary.
	mayHaveLostWrites bool
}

func (e *siteEvents) chooseSite() *testSite {
	return []*testSite{e.primary, e.secondary}[e.random.IntN(2)]
}

func (e *siteEvents) sleepRandomly() {
	time.Sleep(time.Duration(e.random.IntN(1500)) * time.Millisecond)
}

func (e *siteEvents) cutLink() (restore func()) {
	a, b := e.primary, e.secondary
	a.runSite("set", b.name, "--endpoints", e.unusedEndpoint)
	b.runSite("set", a.name, "--endpoints", e.unusedEndpoint)
	return func() {
		a.runSite("set", b.name, "--endpoints", strings.Join(b.cluster.Endpoints, ","))
		b.runSite("set", a.name, "--endpoints", strings.Join(a.cluster.Endpoints, ","))
	}
}

func (e *siteEvents) restartMetadataNode() {
	site := e.chooseSite()
	site.cluster.GetNode("metadata-0").Kill()
	e.sleepRandomly()
	require.NoError(e, site.cluster.GetNode("metadata-0").Start())
	site.cluster.WaitUntilHealthy(e)
}

func (e *siteEvents) pauseStorageNode() {
	node := e.chooseSite().cluster.GetNode(fmt.Sprint("storage-", e.random.IntN(3)))
	node.SendSignal(syscall.SIGSTOP)
	e.sleepRandomly()
	node.SendSignal(syscall.SIGCONT)
}

func (e *siteEvents) splitRange() {
	prefix := []string{"images/", "manifests/", "objects/"}[e.random.IntN(3)]
	e.chooseSite().cluster.RunCommand(e, "range", "split", "--bucket", bucket, "--key", fmt.Sprint(prefix, e.random.IntN(10)))
}

func (e *siteEvents) switchOver() {
	e.primary.runSite("demote", bucket)
	e.secondary.promoteBucket("--accept-diverged", "--timeout", testTimeout.String())
	e.primary, e.secondary = e.secondary, e.primary
}

// forcePromotion lets both sites accept writes for a while.
func (e *siteEvents) forcePromotion() {
	e.secondary.waitForLink("the secondary is complete", func(link admin.LinkOutput) bool { return link.IsComplete })
	e.load.forcedEpochs.Store(e.primary.getLink().Epoch, nil)
	restoreLink := e.cutLink()
	e.sleepRandomly()
	e.secondary.promoteBucket("--force")
	e.sleepRandomly()
	restoreLink()
	e.primary.waitForLink("the former primary is fenced", func(link admin.LinkOutput) bool { return link.Role == "fenced" })
	e.primary.runSite("demote", bucket)
	e.mayHaveLostWrites = true
	e.primary, e.secondary = e.secondary, e.primary
}

func (e *siteEvents) unlinkForAWhile() {
	e.primary.runSite("unlink", bucket)
	e.sleepRandomly()
	e.primary.runSite("replicate", bucket, "--to", e.secondary.name)
}

func (e *siteEvents) rollBack() {
	time.Sleep(2 * time.Second)
	e.primary.cluster.RunCommand(e, "bucket", "rollback", bucket, "--prefix", "manifests/", "--yes",
		"--to", time.Now().Add(-time.Second).Format(time.RFC3339Nano))
}

// recoverSite rebuilds a site from its archive, which lacks the last writes.
func (e *siteEvents) recoverSite(site *testSite) {
	o := &failureFixture{T: e.T, cluster: site.cluster}
	if site == e.primary {
		e.load.isRecovering.Store(true)
		e.mayHaveLostWrites = true
	}
	e.sleepRandomly()
	eraseNodes(e.T, site.cluster, "metadata-0")
	o.runRecover()
	site.cluster.RunCommand(e, "range", "resume-deletions")
	if site == e.primary {
		e.load.excuseLostWrites(site)
	}
}

var etagPattern = regexp.MustCompile(`"[0-9a-f]{32}(-\d+)?"`)

// requireEqualSites allows one difference of ETags, and only after a lost write; see docs/operate/site-failover.md. That write has
// replaced the ETag of a version that is now locked and diverged.
func (e *siteEvents) requireEqualSites() {
	expected, actual, diverged := e.primary.describeBucket(), e.secondary.describeBucket(), e.secondary.listDiverged()
	remainingDiverged, key := maps.Clone(diverged), ""
	for index := range min(len(expected), len(actual)) {
		fields := strings.Fields(expected[index])
		isCurrent := fields[0] == "current"
		if !isCurrent {
			key = fields[0]
		}
		if expected[index] == actual[index] || !e.mayHaveLostWrites {
			continue
		}
		if isCurrent && diverged[e.secondary.getHeader(key, "x-amz-version-id")] == "lock" || !isCurrent && diverged[fields[1]] == "lock" {
			e.Logf("a lost write has left two ETags: %.60s", expected[index])
			delete(remainingDiverged, fields[1])
			expected[index], actual[index] = etagPattern.ReplaceAllString(expected[index], ""), etagPattern.ReplaceAllString(actual[index], "")
		}
	}
	require.Equal(e, expected, actual)
	require.Empty(e, remainingDiverged)
}

func TestSitesConvergeAfterRandomEvents(t *testing.T) {
	runSiteEvents(t, *siteEventCount, func(random *rand.Rand, names []string, _ int) string { return names[random.IntN(len(names))] })
}

// The default seed of the random events draws no recovery. Here both sites recover, and a forced promotion lies in between.
func TestSitesConvergeAfterRecoveries(t *testing.T) {
	names := []string{"split", "recover-primary", "rollback", "force", "unlink", "recover-secondary"}
	runSiteEvents(t, len(names), func(_ *rand.Rand, _ []string, index int) string { return names[index] })
}

// runSiteEvents has clients write to both sites throughout. A failure prints the events, which the seed repeats; the clients' timing differs.
func runSiteEvents(t *testing.T, eventCount int, chooseEvent func(random *rand.Rand, names []string, index int) string) {
	a, b := startSites(t, devtest.Options{ChangeSettings: withoutReclaimDelay})
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	e := &siteEvents{T: t, random: rand.New(rand.NewPCG(*siteSeed, 0)), primary: a, secondary: b, load: newSiteLoad(t, a, b),
		unusedEndpoint: fmt.Sprint("http://127.0.0.1:", reservePorts(t))}
	events := map[string]func(){
		"restart": e.restartMetadataNode, "pause": e.pauseStorageNode, "split": e.splitRange, "switch": e.switchOver, "force": e.forcePromotion,
		"unlink": e.unlinkForAWhile, "rollback": e.rollBack,
		"recover-primary": func() { e.recoverSite(e.primary) }, "recover-secondary": func() { e.recoverSite(e.secondary) },
	}
	names := slices.Sorted(maps.Keys(events))
	if *siteEventNames != "" {
		names = strings.Split(*siteEventNames, ",")
	}
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	stopLoad := func() {
		cancel()
		group.Wait()
	}
	defer stopLoad()
	e.load.startClients(ctx, &group)
	consumers := map[*testSite]*siteConsumer{a: {site: a}, b: {site: b}}
	for _, consumer := range consumers {
		group.Go(func() { consumer.followFeed(ctx) })
	}
	for index := range eventCount {
		e.sleepRandomly()
		name := chooseEvent(e.random, names, index)
		t.Logf("%s: %s, with primary %s", time.Now().Format(time.StampMilli), name, e.primary.name)
		require.Contains(t, events, name)
		events[name]()
	}
	waitUntil(t, "each kind of client has succeeded", e.load.hasProgressed)
	stopLoad()

	// Each promotion hands the versions that only that site has to the other.
	for range 2 {
		consumers[e.primary].requireEqualToListing()
		e.switchOver()
	}
	e.primary.runSite("wait", bucket, "--timeout", testTimeout.String())
	e.requireEqualSites()
	e.load.requireLockedImages(e.secondary)
}

// The lost deletion makes the first version current with a new ETag, because its own is consumed.
func TestFailbackRestoresAnETagThatALostDeletionReplaced(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	createBucket(t, a.client)
	a.runSite("replicate", bucket, "--to", "b")
	first := a.putVersion("manifest", 10)
	etag := a.getHeader("manifest", "etag")
	second := a.putVersion("manifest", 20, func(input *s3.PutObjectInput) { input.IfMatch = &etag })
	a.runSite("wait", bucket)
	e := &siteEvents{T: t, primary: a, secondary: b, unusedEndpoint: fmt.Sprint("http://127.0.0.1:", reservePorts(t))}
	restoreLink := e.cutLink()
	b.promoteBucket("--force")
	a.deleteVersion("manifest", second)
	restoreLink()
	a.waitForLink("the former primary is fenced", func(link admin.LinkOutput) bool { return link.Role == "fenced" })
	a.runSite("demote", bucket)
	b.runSite("wait", bucket)
	require.True(t, a.hasVersion("manifest", second))
	require.Equal(t, b.describeVersion("manifest", first), a.describeVersion("manifest", first))

	// The version becomes current at both sites, and its original ETag wins at neither.
	b.deleteVersion("manifest", second)
	b.runSite("wait", bucket)
	require.NotEqual(t, etag, b.getHeader("manifest", "etag"))
	require.Equal(t, b.getHeader("manifest", "etag"), a.getHeader("manifest", "etag"))
}
