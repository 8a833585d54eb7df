package feed

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const testBucketID = 0x7a00ff

// testCluster serves a collector from object ranges without Raft.
type testCluster struct {
	*objectstatetest.Store
	t         testing.TB
	collector *Collector
	// mutex serializes the requests. disturb, unless nil, runs before each, and may ask for its response to be lost.
	mutex       sync.Mutex
	disturb     func() (losesResponse bool)
	cachedSpans []keys.Span
	proposals   []objectstatetest.Request
}

func newTestCluster(t testing.TB, store *objectstatetest.Store) *testCluster {
	c := &testCluster{Store: store, t: t}
	require.Nil(t, c.ConfigureBucket(testBucketID, &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, FeedId: 1}))
	c.collector = NewCollector(Options{Ranges: c, Cluster: c, Logger: slog.New(slog.DiscardHandler), GetCommitTime: func() (*pb.CommitTime, bool) {
		return &pb.CommitTime{EarliestWallUs: c.GetReconciledTime().WallUs}, true
	}})
	return c
}

func (c *testCluster) GetReconciledTime() *pb.CommandTime {
	return &pb.CommandTime{WallUs: 1 << 50, UptimeUs: 1 << 30}
}

func (c *testCluster) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (c *testCluster) GetSettings() *pb.Settings { return nil }

func (c *testCluster) LookupRanges(key keys.RangeKey, _ int) []keys.Span {
	return slices.DeleteFunc(slices.Clone(c.cachedSpans), func(span keys.Span) bool { return !span.Contains(key) })
}

var errLostResponse = object.NewError(object.ServiceUnavailable, "the response is lost")

func (c *testCluster) Propose(_ context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	losesResponse := c.disturb != nil && c.disturb()
	c.proposals = append(c.proposals, objectstatetest.NewRequest(c.t, key, command))
	if outcome := c.ApplyCommand(key, command); !losesResponse {
		return outcome, object.DecodeError(outcome.Error)
	}
	return nil, errLostResponse
}

func (c *testCluster) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.disturb != nil && c.disturb() {
		return nil, errLostResponse
	}
	result := c.RunQuery(key, query)
	return result, object.DecodeError(result.Error)
}

func (c *testCluster) readControl() *pb.FeedControl {
	query := &pb.FeedQuery{Operation: &pb.FeedQuery_GetControl{GetControl: true}}
	return c.RunQuery(keys.MakeObjectKey(testBucketID, ""), &pb.Query{Operation: &pb.Query_Feed{Feed: query}}).Feed.Control
}

// makeWrite returns a PutObject whose size identifies it.
func (c *testCluster) makeWrite(objectKey string, id int, round uint64) objectstatetest.Request {
	now := c.GetReconciledTime()
	command := objectstatetest.NewPut(now, objectstatetest.NewPart(1, int64(id+1), now.UptimeUs, 1), nil)
	command.RequiredVersion, command.FeedRound = clusterversion.Version5, round
	return objectstatetest.NewRequest(c.t, keys.MakeObjectKey(testBucketID, objectKey), command)
}

func (c *testCluster) runRound() *round {
	r := c.collector.newRound(testBucketID)
	require.NoError(c.t, r.runRound(c.t.Context()))
	return r
}

// readFeed returns the IDs of the writes in the feed, and its cuts with the count of all preceding changes.
func (c *testCluster) readFeed(maxCount uint32) (ids []int, cuts []*pb.FeedCut) {
	page := &pb.ChangePage{NextPosition: &pb.FeedPosition{FeedId: 1, SegmentNumber: c.readControl().FirstNumber}, IsTruncated: true}
	for page.IsTruncated {
		var err error
		page, err = c.collector.client.ReadChanges(c.t.Context(), testBucketID, &pb.ReadSegments{Position: page.NextPosition, MaxCount: maxCount}, 0)
		require.NoError(c.t, err)
		for _, cut := range page.Cuts {
			cut.ChangeCount += uint32(len(ids))
		}
		for _, change := range page.Changes {
			ids = append(ids, int(change.Version.Size-1))
		}
		cuts = append(cuts, page.Cuts...)
	}
	return ids, cuts
}

// randomWrite has read its round when predecessorCount writes had been committed.
type randomWrite struct {
	key              string
	request          objectstatetest.Request
	predecessorCount int
}

// randomHistory puts writes, splits, duplicates and lost responses between the requests of a collector.
type randomHistory struct {
	*testCluster
	random             *rand.Rand
	writes             []randomWrite
	running, committed []int
}

func (h *randomHistory) runSteps() (losesResponse bool) {
	for range h.random.IntN(8) {
		// Long keys make a round span several pages and segments.
		key := fmt.Sprint(h.random.IntN(12), strings.Repeat("k", 1000))
		switch choice := h.random.IntN(100); {
		case choice < 45:
			round := h.readControl().Round
			if h.random.IntN(200) == 0 {
				round = 0
			}
			for range 1 + 300*(h.random.IntN(150)/149) {
				h.running = append(h.running, len(h.writes))
				h.writes = append(h.writes, randomWrite{key, h.makeWrite(key, len(h.writes), round), len(h.committed)})
			}
		case choice < 92:
			for commitCount := len(h.running)/2 + min(1, len(h.running)); commitCount > 0; commitCount-- {
				h.commitWrite(h.random.IntN(len(h.running)))
			}
		case choice < 94:
			h.SplitRange(keys.MakeObjectKey(testBucketID, key))
		case choice < 97:
			h.cachedSpans = h.ListSpans()
		case len(h.proposals) > 0:
			h.ApplyRequest(h.proposals[h.random.IntN(len(h.proposals))])
		}
	}
	return h.random.IntN(60) == 0
}

func (h *randomHistory) commitWrite(index int) {
	id := h.running[index]
	h.ApplyBatch(h.writes[id].request)
	h.running, h.committed = slices.Delete(h.running, index, index+1), append(h.committed, id)
}

func (h *randomHistory) groupByKey(ids []int) map[string][]int {
	groups := map[string][]int{}
	for _, id := range ids {
		groups[h.writes[id].key] = append(groups[h.writes[id].key], id)
	}
	return groups
}

func TestRandomHistoriesKeepTheInvariants(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		h := &randomHistory{testCluster: newTestCluster(t, objectstatetest.NewStore(t)), random: rand.New(rand.NewPCG(seed, 0))}
		h.disturb = h.runSteps
		earlierCounts := map[uint64]int{}
		for range 40 {
			earlierCount, r := len(h.committed), h.collector.newRound(testBucketID)
			_ = r.runRound(t.Context()) // A lost response or a duplicate ends a round.
			earlierCounts[r.number] = earlierCount
		}
		h.disturb = nil
		h.runRound()
		h.runRound()
		require.Zero(t, h.CountRecords(keys.ColumnOutbox), "seed %d", seed)

		ids, cuts := h.readFeed(uint32(1 + 40*seed))
		require.Equal(t, h.groupByKey(h.committed), h.groupByKey(ids), "seed %d", seed)
		require.Greater(t, len(cuts), 5, "seed %d", seed)
		for _, cut := range cuts {
			requiredCount, isIncluded := earlierCounts[cut.Round], map[int]bool{}
			for _, id := range ids[:cut.ChangeCount] {
				requiredCount, isIncluded[id] = max(requiredCount, h.writes[id].predecessorCount), true
			}
			for _, id := range h.committed[:requiredCount] {
				require.True(t, isIncluded[id], "seed %d: the cut of round %d lacks write %d", seed, cut.Round, id)
			}
		}
	}
}

func TestBacklogBeyondOneRoundEndsInOneCut(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, objectstatetest.NewStore(t))
	const writeCount = maxRoundSize / 900
	var requests []objectstatetest.Request
	for id := range writeCount {
		requests = append(requests, c.makeWrite(fmt.Sprintf("%01000d", id), id, c.readControl().Round))
	}
	c.ApplyBatch(requests...)
	require.True(t, c.runRound().isTruncated)
	require.False(t, c.runRound().isTruncated)

	ids, cuts := c.readFeed(1000)
	require.Len(t, ids, writeCount)
	require.True(t, slices.IsSorted(ids))
	require.Len(t, cuts, 1)
	require.EqualValues(t, writeCount, cuts[0].ChangeCount)
}
