//go:build linux

package fault

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/history"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const (
	parityCount    = 3
	shardsPerChunk = 4 + parityCount
	patternSize    = 24
	// sizeStep exceeds what encryption adds to a chunk.
	sizeStep = 8 << 10
)

// At 4+3, three storage nodes lose their disks at once, repeatedly, and bits flip on three others.
func TestErasureCoding(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 8, GatewayCount: 1,
		InitFlags: []string{"--erasure-code=4+3", "--scrub-interval=" + scrubInterval.String()}})
	objects := workload.NewObjects(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects)
	s.startWorkloads()
	var previousNodes []*cluster.Node
	for round := range selectSize(2, 6) {
		objects.WriteObjects(selectSize(30, 150))
		if round%2 == 1 {
			previousNodes = s.selectNodes(cluster.Storage, parityCount)
			s.corruptObjects(objects, previousNodes)
		}
		// Reading without other nodes shows that the previous ones were repaired.
		nodes := s.selectNodes(cluster.Storage, parityCount, previousNodes...)
		s.logEvent("erase the disks of %v", nodes)
		s.eraseDisks(func() { s.readWithoutCache(objects) }, nodes...)
		start := time.Now()
		require.NoError(t, s.cluster.WaitUntilHealthy())
		s.logEvent("full redundancy of %d objects after %v", len(objects.ListContents()), time.Since(start).Round(time.Millisecond))
		previousNodes = nodes
	}
	s.verifyAfterRestart()
}

func (s *scenario) readWithoutCache(objects *workload.Objects) {
	cluster.Kill(s.cluster.ListNodes(cluster.Gateway)...)
	s.startNodes(s.cluster.ListNodes(cluster.Gateway)...)
	objects.ReadAllVersions()
	require.NoError(s, objects.GetClient().GetError())
}

// sampleCodedShards returns stored bytes of acknowledged objects. Each sequence is on one disk only, so its return proves
// a repair. Objects with more shards than their chunks need are left out: the shards of an abandoned attempt, and
// the deleted ones of a retry, are not repaired. Keys are encrypted, so an object is identified by the random size of its last chunk.
func (s *scenario) sampleCodedShards() (patterns [][]byte) {
	const sampleCount, minShardSize, fullChunkSize = 40, 32 << 10, 8 << 20
	samplesByWrite, chunkSizesByWrite := map[string][][]byte{}, map[string][]int{}
	for _, node := range s.cluster.ListNodes(cluster.Storage) {
		require.NoError(s, node.VisitShards(func(shard cluster.Shard) {
			chunkSizesByWrite[shard.WriteID] = append(chunkSizesByWrite[shard.WriteID], shard.ChunkSize)
			if len(shard.Payload) >= minShardSize {
				offset := s.random.IntN(len(shard.Payload) - patternSize)
				samplesByWrite[shard.WriteID] = append(samplesByWrite[shard.WriteID], bytes.Clone(shard.Payload[offset:][:patternSize]))
			}
		}))
	}
	writeCounts := map[int]int{}
	for _, sizes := range chunkSizesByWrite {
		writeCounts[slices.Min(sizes)]++
	}
	var samples [][]byte
	for _, writeID := range slices.Sorted(maps.Keys(samplesByWrite)) {
		sizes := slices.Compact(slices.Sorted(slices.Values(chunkSizesByWrite[writeID])))
		isOnlyWrite := sizes[0] < fullChunkSize && writeCounts[sizes[0]] == 1
		largeChunkCount := len(slices.DeleteFunc(sizes, func(size int) bool { return size < (shardsPerChunk-parityCount)*minShardSize }))
		if isOnlyWrite && len(samplesByWrite[writeID]) == largeChunkCount*shardsPerChunk {
			samples = append(samples, samplesByWrite[writeID]...)
		}
	}
	require.NotEmpty(s, samples, "no object is erasure-coded")
	for range sampleCount {
		patterns = append(patterns, samples[s.random.IntN(len(samples))])
	}
	return patterns
}

// corruptObjects flips bits in known stored bytes on nodes, reads all objects,
// and waits until the original bytes are on disk again. The long run also flips
// bits at random offsets, which hits file metadata too.
func (s *scenario) corruptObjects(objects *workload.Objects, nodes []*cluster.Node) {
	patterns := s.sampleCodedShards()
	var corrupted [][]byte
	for _, node := range nodes {
		found, err := node.CorruptPatterns(patterns)
		require.NoError(s, err)
		require.NoError(s, node.FlipRandomBits(s.random, selectSize(0, flippedBitCount)))
		corrupted = append(corrupted, found...)
	}
	require.NotEmpty(s, corrupted, "no sample of the object bytes is on %v", nodes)
	s.logEvent("flipped bits in %d known byte sequences on %v", len(corrupted), nodes)
	start := time.Now()
	s.readWithoutCache(objects)
	s.waitForRepair(corrupted)
	s.logEvent("known byte sequences were repaired after %v", time.Since(start).Round(time.Millisecond))
	// Only the scrubber finds the flips that no read touched.
	time.Sleep(selectSize(0, 4*scrubInterval))
	require.NoError(s, s.cluster.WaitUntilHealthy())
}

// waitForRepair waits until each of the corrupted byte sequences is on a disk again.
func (s *scenario) waitForRepair(corrupted [][]byte) {
	require.NoError(s, s.cluster.WaitUntil(func() error {
		for _, node := range s.cluster.ListNodes(cluster.Storage) {
			repaired, err := node.FindPatterns(corrupted)
			require.NoError(s, err)
			corrupted = slices.DeleteFunc(corrupted, func(pattern []byte) bool {
				return slices.ContainsFunc(repaired, func(other []byte) bool { return bytes.Equal(pattern, other) })
			})
		}
		if len(corrupted) > 0 {
			return fmt.Errorf("%d corrupted byte sequences are on no disk, among them %x", len(corrupted), corrupted[0])
		}
		return nil
	}))
}

// listShardPatterns returns one byte sequence of each stored shard of the object with the given size. Deallocated shards
// read as zeros, and are left out.
func (s *scenario) listShardPatterns(objectSize int) (patterns [][]byte) {
	for _, node := range s.cluster.ListNodes(cluster.Storage) {
		require.NoError(s, node.VisitShards(func(shard cluster.Shard) {
			if payload := shard.Payload; shard.ChunkSize >= objectSize && shard.ChunkSize < objectSize+sizeStep {
				if pattern := payload[len(payload)/2:][:patternSize]; !bytes.Equal(pattern, make([]byte, patternSize)) {
					patterns = append(patterns, bytes.Clone(pattern))
				}
			}
		}))
	}
	return patterns
}

func (s *scenario) corruptPatterns(nodes []*cluster.Node, patterns [][]byte) (corrupted [][]byte) {
	for _, node := range nodes {
		found, err := node.CorruptPatterns(patterns)
		require.NoError(s, err)
		corrupted = append(corrupted, found...)
	}
	return corrupted
}

// A retried PUT stores a second, differently encrypted copy, which is deleted. Damage to that copy must not keep the
// live one from being repaired.
func TestLiveCopyOfRetriedPutIsRepaired(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 8, GatewayCount: 1,
		InitFlags: []string{"--erasure-code=4+3", "--scrub-interval=" + scrubInterval.String()}})
	objects := workload.NewObjects(s.getWorkloadConfig(), false)
	s.setUpWorkloads(objects)
	s.startWorkloads()
	var write *history.Operation
	var livePatterns [][]byte
	objectSize := 512<<10 - sizeStep
	require.NoError(t, s.cluster.WaitUntil(func() error {
		objectSize += sizeStep
		write = objects.WriteObject(objectSize)
		require.True(t, write.Response.IsSuccess(), "%v", write)
		if livePatterns = s.listShardPatterns(objectSize); len(livePatterns) != shardsPerChunk {
			return fmt.Errorf("%s has %d shards, expected the %d of one attempt", write.Request.Key, len(livePatterns), shardsPerChunk)
		}
		return nil
	}))

	nodes := s.selectNodes(cluster.Storage, parityCount)
	require.NoError(t, s.cluster.WaitUntil(func() error {
		if response := objects.GetClient().ResendWrite(0, write); !response.IsSuccess() {
			return fmt.Errorf("the retry returned %+v", response)
		}
		duplicatePatterns := slices.DeleteFunc(s.listShardPatterns(objectSize), func(pattern []byte) bool {
			return slices.ContainsFunc(livePatterns, func(live []byte) bool { return bytes.Equal(live, pattern) })
		})
		if len(s.corruptPatterns(nodes, duplicatePatterns)) == 0 {
			return fmt.Errorf("no shard of a second copy is on %v", nodes)
		}
		return nil
	}))
	corrupted := s.corruptPatterns(nodes, livePatterns)
	require.GreaterOrEqual(t, len(corrupted), parityCount-1, "corrupted shards of the live copy")
	s.readWithoutCache(objects)
	s.waitForRepair(corrupted)
	require.NoError(t, s.cluster.WaitUntilHealthy())

	// Reading without other nodes needs the repaired shards.
	s.eraseDisks(func() { s.readWithoutCache(objects) }, s.selectNodes(cluster.Storage, parityCount, nodes...)...)
	require.NoError(t, s.cluster.WaitUntilHealthy())
	s.verifyAfterRestart()
}

// A gateway receives far more 8 MiB bodies at once than it can buffer, first
// while it cannot reach any storage node, then at full speed.
func TestOverload(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 4, GatewayCount: 1})
	config := s.getWorkloadConfig()
	config.Client.AttemptTimeout = cluster.ProgressTimeout
	objects := workload.NewObjects(config, false)
	s.setUpWorkloads(burstWorkload{objects})
	connectionCount := selectSize(500, 3000)

	s.cluster.Network.Partition(s.cluster.ListNodes(cluster.Gateway), s.cluster.ListNodes(cluster.Storage))
	counts := s.sendBurst(objects, connectionCount, "SlowDown", connectionCount/2)
	assert.Positive(t, counts["SlowDown"], "SlowDown responses")
	assert.Zero(t, counts["OK"], "writes acknowledged without a storage node")
	s.cluster.Network.RemovePartitions()
	objects.WriteObjects(4)
	counts = s.sendBurst(objects, connectionCount, "OK", selectSize(16, 300))
	assert.Positive(t, counts["OK"], "writes acknowledged under overload")
	objects.WriteObjects(4)
	s.verifyAfterRestart()
}

// sendBurst counts responses by S3 error code, and cancels the remaining requests once stopCode has stopCount.
func (s *scenario) sendBurst(objects *workload.Objects, connectionCount int, stopCode string, stopCount int) map[string]int {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	var mutex sync.Mutex
	counts := map[string]int{}
	objects.SendBurst(ctx, connectionCount, func(operation *history.Operation) {
		mutex.Lock()
		defer mutex.Unlock()
		switch response := operation.Response; {
		case response.IsSuccess():
			counts["OK"]++
		case response.Status == http.StatusServiceUnavailable:
			counts[response.Code]++
		case response.Status == 0 && ctx.Err() != nil:
			counts["canceled"]++
		default:
			if counts["unexpected"]++; counts["unexpected"] == 1 {
				s.Errorf("expected status 200 or 503: %v", operation)
			}
		}
		if counts[stopCode] >= stopCount {
			cancel()
		}
	})
	s.logEvent("responses to %d concurrent 8 MiB writes: %v", connectionCount, counts)
	return counts
}

// burstWorkload checks only acknowledged writes, because the others are not retried and may have committed.
type burstWorkload struct{ *workload.Objects }

func (b burstWorkload) Verify() error {
	b.ReadAllVersions()
	return b.GetClient().GetError()
}

func (b burstWorkload) Check() checker.Violations {
	return slices.DeleteFunc(b.Objects.Check(), func(violation checker.Violation) bool { return violation.Rule == checker.NoResponse })
}
