package archive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

var (
	seedCount   = flag.Uint64("archive.seeds", 2, "number of seeded histories of each kind")
	errInjected = errors.New("injected failure")
)

// seededHistory drives a cluster with commands, splits, moves, transfers and crashes.
type seededHistory struct {
	*testCluster
	random *rand.Rand
	maxLag time.Duration
	// restoredCounts has the commands of each key that the archive restored at the last check.
	restoredCounts map[string]uint64
	changes        sync.WaitGroup
}

func (h *seededHistory) runCommands(duration time.Duration) {
	for deadline, testKeys := time.Now().Add(duration), listTestKeys(); time.Now().Before(deadline); {
		for range h.random.IntN(4) {
			h.startCommand(testKeys[h.random.IntN(len(testKeys))], makeCommand(h.random))
		}
		time.Sleep(time.Duration(1+h.random.IntN(200)) * time.Millisecond)
	}
	restored := h.verifyLag(h.maxLag)
	for _, key := range listTestKeys() {
		require.GreaterOrEqual(h, restored.getCommandCount(key), h.restoredCounts[string(key)],
			"the archive has lost commands of key %v", key)
		h.restoredCounts[string(key)] = restored.getCommandCount(key)
	}
}

func (h *seededHistory) runEvent() {
	key, order := makeTestKey(h.random.IntN(testKeyCount)), h.random.Perm(len(h.nodes))
	startChange := func(request *pb.ChangeRangeRequest) { h.changes.Go(func() { _ = h.changeRange(key, request) }) }
	restartNodes := func(nodes ...*testNode) {
		h.crashNodes(nodes...)
		h.runCommands(time.Second)
		for _, n := range nodes {
			h.startNode(n)
		}
		h.runCommands(5 * time.Second)
	}
	switch choice, first := h.random.IntN(24), h.nodes[order[0]]; {
	case choice < 2:
		startChange(&pb.ChangeRangeRequest{SplitKey: key})
	case choice < 5:
		startChange(&pb.ChangeRangeRequest{TransferToStoreId: first.makeVoter().StoreId})
	case choice < 8:
		startChange(&pb.ChangeRangeRequest{TransferToStoreId: first.makeVoter().StoreId,
			Voters: []*pb.ReplicaDescriptor{first.makeVoter(), h.nodes[order[1]].makeVoter(), h.nodes[order[2]].makeVoter()}})
	case choice == 8:
		restartNodes(first)
	case choice == 9:
		restartNodes(h.nodes...)
	}
	h.runCommands(time.Duration(h.random.IntN(2000)) * time.Millisecond)
}

// injectStorageFaults delays every operation, and fails failurePercent of them before or after they take effect.
func (h *seededHistory) injectStorageFaults(failurePercent int) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
	h.setFault(func(ctx context.Context, operation archivetest.Operation, _ string) error {
		mutex.Lock()
		delay, isFailure := time.Duration(random.IntN(40))*time.Millisecond, random.IntN(100) < failurePercent
		if operation == archivetest.BeforeWrite && random.IntN(100) < failurePercent {
			delay *= 200
		}
		mutex.Unlock()
		if err := clock.WaitForDuration(ctx, delay); err != nil || !isFailure {
			return err
		}
		return errInjected
	})
}

func runHistories(t *testing.T, failurePercent int, maxLag time.Duration) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runCluster(t, clusterversion.Latest, func(c *testCluster) {
				h := &seededHistory{testCluster: c, random: rand.New(rand.NewPCG(seed, uint64(failurePercent))), maxLag: maxLag,
					restoredCounts: map[string]uint64{}}
				defer h.changes.Wait()
				h.injectStorageFaults(failurePercent)
				for range 100 {
					h.runEvent()
				}
				h.changes.Wait()
				h.setFault(nil)
				time.Sleep(2 * time.Minute)
				h.verifyLag(0)
				require.NotContains(c, c.getWarnings(), "has lost a blob")
				h.verifyCompactness()
			})
		})
	}
}

// verifyCompactness checks an idle cluster: each range has one base, and few logs and tails remain.
func (c *testCluster) verifyCompactness() {
	blobs, rangeCount := c.listBlobs(), 0
	bases, logs := blobs.groupNames(KindBase, isReadable), blobs.groupNames(KindLog, isReadable)
	for _, n := range c.nodes {
		for _, state := range n.store.Load().ListArchiveStates() {
			rangeCount++
			chain := ConvertPosition(state.Applied.Position).getChainID()
			require.Len(c, bases[chain], 1)
			require.LessOrEqual(c, len(logs[chain]), 2*int(n.writer.limits.minRenewalSize/blobOverhead))
		}
	}
	require.Len(c, bases, rangeCount)
	require.LessOrEqual(c, len(blobs.groupNames(KindTail, isReadable)[chainID{}]), len(c.nodes)*int(2+2*collectionInterval/idleInterval))
}

func TestArchiveRestoresEveryInstantWithinTheLag(t *testing.T) { runHistories(t, 0, 10*time.Second) }

func TestArchiveRestoresEveryInstantDespiteStorageFaults(t *testing.T) {
	runHistories(t, 10, time.Hour)
}
