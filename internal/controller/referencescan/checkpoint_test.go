package referencescan

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

const slowPageTime = 100 * time.Millisecond

// interruptedRanges takes slowPageTime for a page, and ends the term instead of serving the page after remainingCount more.
type interruptedRanges struct {
	*model
	remainingCount int
	endTerm        context.CancelFunc
}

func (r *interruptedRanges) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if query.GetScanReferences().GetMaxChunkCount() > 0 {
		time.Sleep(slowPageTime)
		if r.remainingCount--; r.remainingCount < 0 {
			r.endTerm()
			return nil, ctx.Err()
		}
	}
	return r.model.Query(ctx, key, query)
}

// interruptScan runs a term that lasts for pageCount pages. It returns nil unless the scan ends before.
func (m *model) interruptScan(requests []Request, pageCount int) *Report {
	ctx, endTerm := context.WithCancel(m.t.Context())
	defer endTerm()
	scanner := m.newScanner()
	scanner.options.Ranges, scanner.limits.pageChunkCount = &interruptedRanges{m, pageCount, endTerm}, 4
	report, _ := scanner.ScanVolumes(ctx, requests)
	return report
}

func TestRandomHistoriesWithChangesOfController(t *testing.T) {
	t.Parallel()
	for seed := range *historyCount {
		require.Empty(t, runHistory(t, seed, omitsNothing, 1+int(seed%3)), "seed %d", seed)
	}
}

func TestRandomHistoriesDetectIncompleteCheckpoints(t *testing.T) {
	const maxSeed = 1000
	for _, omitted := range []omission{omitsSavedDigests, omitsSavedExtents} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeed) {
				if len(runHistory(t, seed, omitted, 1)) > 0 {
					return
				}
			}
			t.Fatalf("no violation in %d histories", maxSeed)
		})
	}
}

// scanInShortTerms returns nil if 20 terms of 5 pages each do not suffice.
func (m *model) scanInShortTerms() (report *Report) {
	for termCount := 0; report == nil && termCount < 20; termCount++ {
		report = m.interruptScan(m.listRequests(), 5)
	}
	return report
}

func TestScanEndsAlthoughEveryTermIsShorterThanItsFirstPass(t *testing.T) {
	runQuietModel(t, 60, func(t *testing.T, m *model, _ *Scanner) {
		report := m.scanInShortTerms()
		require.NotNil(t, report)
		require.Greater(t, m.pageCount, 20)
		for _, result := range report.Results {
			require.Equal(t, allSlots, result.CompleteSlots)
		}
		require.Zero(t, m.lookupCount, "no page is summed twice")
		require.Nil(t, m.LoadCheckpoint(t.Context()))
	})
}

func TestKnownIssueChangeOfControllerRestartsTheSecondPass(t *testing.T) {
	runQuietModel(t, 60, func(t *testing.T, m *model, _ *Scanner) {
		m.members[1][0].isIntact[chunkID{index: 9}] = true
		knownissue.RequireSymptom(t, m.scanInShortTerms() == nil, "each controller begins the lookups again")
	})
}

func TestResumedScanDefersVolumesThatItsCheckpointLacks(t *testing.T) {
	runQuietModel(t, 60, func(t *testing.T, m *model, scanner *Scanner) {
		require.Nil(t, m.interruptScan(m.listRequests()[1:], 5))
		report, err := scanner.ScanVolumes(t.Context(), m.listRequests())
		require.NoError(t, err)
		require.Equal(t, Result{IsDeferred: true}, report.Results[0])
		for _, result := range report.Results[1:] {
			require.Equal(t, allSlots, result.CompleteSlots)
		}
		requireCompleteVolumes(t, m, scanner)
	})
}

func TestCheckpointOfFewVolumesOrOfAnotherEpochIsIgnored(t *testing.T) {
	runQuietModel(t, 60, func(t *testing.T, m *model, scanner *Scanner) {
		require.Nil(t, m.interruptScan(m.listRequests()[:1], 5))
		requireCompleteVolumes(t, m, scanner)

		require.Nil(t, m.interruptScan(m.listRequests()[1:], 5))
		scanner = m.newScanner()
		scanner.options.VolumeEpoch = 1
		requireCompleteVolumes(t, m, scanner)
	})
}

// metadataCluster has a live metadata node at each address.
type metadataCluster struct {
	Cluster
	addresses []string
	uptime    int64
}

func (c *metadataCluster) GetTimeSample() *pb.TimeSample { return &pb.TimeSample{UptimeUs: c.uptime} }

func (c *metadataCluster) ListNodes() (nodes []*pb.NodeStatus) {
	for _, address := range c.addresses {
		nodes = append(nodes, &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA, Address: address}})
	}
	return nodes
}

func TestNewestCheckpointIsLoadedFromAnyMetadataNode(t *testing.T) {
	t.Parallel()
	var endpoints []*rpctest.Endpoint
	var addresses []string
	for index := range 4 {
		endpoints = append(endpoints, rpctest.Start(t, "", nil))
		if addresses = append(addresses, endpoints[index].Address); index > 0 { // The first node has the previous release.
			ServeCheckpoints(endpoints[index].Server)
		}
	}
	cluster := &metadataCluster{}
	checkpoints := NewCheckpointClient(endpoints[0].Client, cluster, slog.New(slog.DiscardHandler))
	saveCheckpoint := func(checkpoint *pb.ScanCheckpoint, holders []string) {
		cluster.addresses, cluster.uptime = holders, cluster.uptime+1
		checkpoints.SaveCheckpoint(t.Context(), checkpoint)
		cluster.addresses = addresses
	}
	saveCheckpoint(&pb.ScanCheckpoint{FloorUptimeUs: 1}, addresses[:2])
	large := &pb.ScanCheckpoint{FloorUptimeUs: 2, ReferencedDigests: slices.Repeat([]uint64{1, 2, math.MaxUint64}, fragmentSize/10)}
	saveCheckpoint(large, addresses[2:3])
	require.True(t, large.EqualVT(checkpoints.LoadCheckpoint(t.Context())))
	saveCheckpoint(nil, addresses[3:])
	require.Nil(t, checkpoints.LoadCheckpoint(t.Context()))
}
