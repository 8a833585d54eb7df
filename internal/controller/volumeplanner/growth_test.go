package volumeplanner

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	simulatedChunkSize    = simulatedCapacity / 500
	simulatedReclaimDelay = 5 * time.Minute
)

// writer writes chunks as gateways do, and keeps its own account of them.
type writer struct {
	*simulator
	random *rand.Rand
	// chunkCounts has the referenced chunks by volume ID. It is guarded by the simulator's mutex.
	chunkCounts map[uint64]int64
	// reclaims deletes the copies of re-encoded chunks.
	reclaims sync.WaitGroup
}

func runWriter(t *testing.T, nodeCount int, seed uint64, run func(*writer)) {
	runSimulation(t, nodeCount, 1, func(s *simulator) {
		w := &writer{simulator: s, random: rand.New(rand.NewPCG(seed, 0)), chunkCounts: map[uint64]int64{}}
		s.moveChunks = w.reencodeChunks
		s.startPlanner()
		defer func() { s.stop(); w.reclaims.Wait() }()
		run(w)
	})
}

// addChunks requires the mutex. A negative count deletes chunks, also from members that are not online.
func (w *writer) addChunks(record *pb.Volume, count int64) error {
	size := count * simulatedChunkSize / int64(record.Code.DataCount)
	for slot, member := range record.Members {
		if count < 0 || member.DiskId == 0 {
			continue
		}
		if info := w.findMember(record, slot); info == nil || info.IsSealed {
			return object.NoSuchMember
		}
		if w.byAddress[member.Address].disks[member.DiskId].getUsedBytes()+size > simulatedCapacity/100*object.FullDiskPercent+simulatedChunkSize {
			return object.StorageFull
		}
	}
	for _, n := range w.nodes {
		for _, d := range n.disks {
			if info := d.members[record.Id]; info != nil {
				info.StoredBytes, info.ShardCount, n.report = max(0, info.StoredBytes+size), uint64(max(0, int64(info.ShardCount)+count)), nil
			}
		}
	}
	return nil
}

func (w *writer) addReferences(volumeID uint64, count int64) {
	w.chunkCounts[volumeID] += count
	w.referencedCounts[volumeID] = uint64(w.chunkCounts[volumeID])
}

func (w *writer) reencodeChunks(sourceID, targetID uint64) error {
	count, source := w.copiedBytes[sourceID]/simulatedChunkSize, w.records[sourceID]
	if err := w.addChunks(w.records[targetID], count); err != nil {
		return err
	}
	w.addReferences(sourceID, -count)
	w.addReferences(targetID, count)
	w.reclaims.Go(func() {
		time.Sleep(simulatedReclaimDelay)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		_ = w.addChunks(source, -count)
	})
	return nil
}

// writeChunk reports whether one of a few attempts has stored a chunk.
func (w *writer) writeChunk(isLarge bool) bool {
	request := &pb.GetOpenVolumes{NodeName: fmt.Sprint("gateway-", w.random.IntN(8))}
	for range 5 {
		volumes, err := w.requestVolumes(request)
		records := volumes.GetReplicated()
		if isLarge && (len(volumes.GetCoded()) > 0 || volumes.GetForbidsCopies()) {
			records = volumes.Coded
		}
		if err != nil || len(records) == 0 {
			advanceTime(time.Second)
			continue
		}
		record := records[w.random.IntN(len(records))]
		isCopy := isLarge && record.Code.DataCount == 1
		w.mutex.Lock()
		if err = w.addChunks(record, 1); err == nil {
			w.addReferences(record.Id, 1)
			w.copiedBytes[record.Id] += int64(convertBool(isCopy)) * simulatedChunkSize
		}
		w.mutex.Unlock()
		if err != nil {
			request.ClosedVolumeIds = []uint64{record.Id}
			advanceTime(time.Second)
			continue
		}
		if isCopy {
			_, _ = w.requestVolumes(&pb.GetOpenVolumes{NodeName: request.NodeName, CopiedVolumeIds: []uint64{record.Id}})
		}
		advanceTime(200 * time.Millisecond)
		return true
	}
	return false
}

// listServingNodes returns the indexes of the live, active nodes.
func (w *writer) listServingNodes() (indexes []int) {
	for index, n := range w.nodes {
		if n.isLive && n.isInService() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getFillPercent returns the stored bytes of all nodes that are not decommissioned, relative to the serving ones.
func (w *writer) getFillPercent() int64 {
	var total int64
	for index, size := range w.listStoredBytes() {
		if w.nodes[index].state != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			total += size
		}
	}
	return total / (int64(len(w.listServingNodes())) * simulatedCapacity / 100)
}

// fillDisks writes until the nodes are percent full on average, or refuse a write.
func (w *writer) fillDisks(percent int64, isLarge bool) {
	for isWritable := true; isWritable && w.getFillPercent() < percent; {
		isWritable = w.writeChunk(isLarge)
	}
}

// decommissionNode repeats the command for up to a minute, and then waits for the removal. It returns the last refusal.
func (w *writer) decommissionNode(index int) (err error) {
	address := w.nodes[index].address
	for attempt := 0; ; attempt++ {
		if err = w.planner.CheckDecommission(address); err == nil {
			break
		} else if attempt == 12 {
			return err
		}
		advanceTime(5 * time.Second)
	}
	w.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, index)
	// The check adds up bytes, but whole members may not fit on nearly full disks. The operator then follows the status.
	w.waitUntil(address+" is removable", func() error {
		err := w.planner.CheckRemoval(address)
		if err != nil && strings.Contains(err.Error(), "free space") && w.getFillPercent() >= maxReencodingPercent {
			w.addNode(1)
		}
		return err
	})
	w.changeNode(index, func(n *simulatedNode) { n.state, n.isLive = pb.NodeState_NODE_STATE_DECOMMISSIONED, false })
	return nil
}

func (w *writer) waitUntil(description string, check func() error) {
	deadline := time.Now().Add(2 * time.Hour)
	for err := check(); err != nil; err = check() {
		require.True(w.t, time.Now().Before(deadline), "%s: %v; stored: %v", description, err, w.listStoredBytes())
		advanceTime(5 * time.Second)
	}
}

func (w *writer) checkHealth() error {
	if status := w.planner.GetStatus(); status.DegradedCount > 0 || status.ReencodingCount > 0 || status.WriteFailure != "" {
		return fmt.Errorf("status: %v", status)
	}
	return nil
}

// checkSpace compares the members on the serving nodes with the records, and their sizes with the writer's account.
func (w *writer) checkSpace() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, index := range w.listServingNodes() {
		for diskID, d := range w.nodes[index].disks {
			for id, info := range d.members {
				record := w.records[id]
				if !namesDisk(record.GetMembers(), diskID) || info.ShardCount != uint64(w.chunkCounts[id]) {
					return fmt.Errorf("disk %d has the member %v of the volume %v with %d chunks", diskID, info, record, w.chunkCounts[id])
				}
			}
		}
	}
	for id, count := range w.chunkCounts {
		if count > 0 && len(w.records[id].Members) == 0 {
			return fmt.Errorf("volume %d was retired with %d chunks", id, count)
		}
	}
	return nil
}

func (s *simulator) listCodedRecords() []*pb.Volume {
	return s.listRecords(func(record *pb.Volume) bool { return record.Code.GetDataCount() > 1 })
}

func TestFullClusterTakesWritesOnceItsEighthNodeJoins(t *testing.T) {
	for _, addedCount := range []int{1, 2, 3} {
		runWriter(t, 7, 1, func(w *writer) {
			w.fillDisks(100, true)
			require.False(t, w.writeChunk(true))
			for range addedCount {
				w.addNode(1)
			}
			advanceTime(15 * time.Second)
			for range 100 {
				require.True(t, w.writeChunk(true), "status: %v", w.planner.GetStatus())
				advanceTime(10 * time.Second)
				if len(w.listCodedRecords()) > 0 && w.planner.GetStatus().ReencodingCount == 0 {
					break
				}
			}
			w.waitUntil("healthy", w.checkHealth)
			w.requireFullRedundancy()
			require.NotEmpty(t, w.listCodedRecords())
		})
	}
}

func TestExtraCopiesLeaveAnEmptyDiskToTheRebalancer(t *testing.T) {
	runWriter(t, 8, 1, func(w *writer) {
		w.fillDisks(100, false)
		w.setCode(3, 4)
		w.addNode(1)
		advanceTime(10 * time.Minute)
		require.Less(t, slices.Max(w.listStoredBytes()), int64(simulatedCapacity/100*93))
		require.True(t, w.writeChunk(false))
		require.Contains(t, w.planner.GetStatus().BlockingCause, "has 4 of 5 copies")
	})
}

func TestSuccessorOfADeadSeventhNodeIsNoGrowth(t *testing.T) {
	runWriter(t, 7, 1, func(w *writer) {
		w.fillDisks(80, false)
		w.stopNode(0)
		advanceTime(10 * time.Second)
		w.addNode(1)
		advanceTime(time.Minute)
		require.NoError(t, w.decommissionNode(0))
		require.Empty(t, w.listRecords(func(record *pb.Volume) bool { return len(record.Members) > baseCopyCount }))
	})
}

func TestTwoOfSixNodesAreReplacedTogether(t *testing.T) {
	for name, test := range map[string]struct {
		pause   time.Duration
		isLarge bool
	}{"large chunks": {growthSettleTime - 10*time.Second, true}, "slow operator": {10 * time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			runWriter(t, 6, 1, func(w *writer) {
				w.fillDisks(20, test.isLarge)
				w.addNode(1)
				w.addNode(1)
				advanceTime(test.pause)
				require.True(t, w.writeChunk(test.isLarge))
				require.Equal(t, test.isLarge, len(w.listCodedRecords()) == 0)
				require.NoError(t, w.decommissionNode(0))
				require.NoError(t, w.decommissionNode(1))
				w.waitUntil("healthy", w.checkHealth)
				w.waitUntil("no leak", w.checkSpace)
				require.Empty(t, w.listCodedRecords())
			})
		})
	}
}

func TestRandomGrowthEndsHealthyWritableAndWithoutLeaks(t *testing.T) {
	for seed := range uint64(*growthSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWriter(t, 4+int(seed%5), seed, func(w *writer) {
				for range 8 {
					w.applyRandomOperation()
					advanceTime(time.Duration(w.random.IntN(60)) * time.Second)
				}
				// Four copies of everything fit in the end.
				for w.needsMoreNodes() {
					w.addNode(1)
				}
				advanceTime(2 * growthSettleTime)
				w.waitUntil("healthy", w.checkHealth)
				w.waitUntil("no leak", w.checkSpace)
				w.waitUntil("still healthy", w.checkHealth)
				w.requireFullRedundancy()
				require.True(t, w.writeChunk(true) && w.writeChunk(false))
			})
		})
	}
}

var growthSeedCount = flag.Int("growth-seed-count", 16, "histories of TestRandomGrowthEndsHealthyWritableAndWithoutLeaks")

// needsMoreNodes reports whether the referenced chunks, at the redundancy that they will have, would fill the nodes over 80%.
func (w *writer) needsMoreNodes() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	nodeCount := len(w.listServingNodes())
	var total int64
	for id, count := range w.chunkCounts {
		if record := w.records[id]; count > 0 {
			shardCount := len(record.Members)
			if record.Code.DataCount == 1 && nodeCount >= minCodedNodeCount {
				shardCount = max(shardCount, 4)
			}
			total += count * simulatedChunkSize * int64(shardCount) / int64(record.Code.DataCount)
		}
	}
	return total > int64(nodeCount)*simulatedCapacity/100*80
}

func (w *writer) applyRandomOperation() {
	serving := w.listServingNodes()
	w.random.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	operation, count := w.random.IntN(7), 1+w.random.IntN(2)
	w.t.Logf("%v: operation %d with count %d on %d nodes", w.GetMonotonic(), operation, count, len(serving))
	switch operation {
	case 0, 1:
		w.fillDisks([]int64{30, 60, 80, 100}[w.random.IntN(4)], count == 1)
	case 2:
		for range count {
			w.addNode(1)
		}
	case 3: // Running nodes are replaced. A refusal leaves the cluster larger.
		for range count {
			w.addNode(1)
		}
		advanceTime(2 * time.Second)
		for _, index := range serving[:count] {
			_ = w.decommissionNode(index)
		}
	case 4: // A dead node is replaced, by as many nodes as its decommission needs.
		w.stopNode(serving[0])
		for w.addNode(1); w.decommissionNode(serving[0]) != nil; w.addNode(1) {
			require.Less(w.t, len(w.listServingNodes()), len(serving)+4)
		}
	case 5:
		_ = w.decommissionNode(serving[0])
	default:
		w.startPlanner()
	}
}
