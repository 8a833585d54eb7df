package simulation

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	faultcluster "github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

var (
	conversionSeedCount = flag.Uint64("conversion-seed-count", 0, "consecutive seeds of TestConversionKeepsShardsUnderFaults, which take minutes each")
	usesWideCodes       = flag.Bool("wide-codes", false, "convert between 4+3, 12+4 and 16+4 on 22 storage nodes, instead of 4+3 and 5+3 on 10")
)

// conversionFaultProbability lets most tasks end. Each sends hundreds of requests, and stops at the first one that fails.
const conversionFaultProbability = 0.002

// conversionRun converts the stored chunks from one code to the next without a pause.
type conversionRun struct {
	*simulation
	codes []*pb.RedundancyCode
	// trackedChunks were acknowledged before the first fault.
	trackedChunks []faultcluster.ChunkID
	// minSpareCount is the parity of the weakest code.
	minSpareCount int
	// hasLostDisks is set from the loss of storage disks until the cluster is healthy again.
	hasLostDisks bool
}

// After each fault, the synced content of the disks must have every shard of one code for each chunk.
func TestConversionKeepsShardsUnderFaults(t *testing.T) {
	const trackedObjectCount = 30
	if *conversionSeedCount == 0 {
		t.Skip("it needs -conversion-seed-count")
	}
	t.Parallel()
	shape := topology{metadataCount: 3, replicaCount: 3, storageCount: 10, dataCount: 4, parityCount: 3}
	codes := []*pb.RedundancyCode{{DataCount: 5, ParityCount: 3}, {DataCount: 4, ParityCount: 3}}
	if *usesWideCodes {
		shape.storageCount = 22
		codes = []*pb.RedundancyCode{{DataCount: 16, ParityCount: 4}, {DataCount: 12, ParityCount: 4}, {DataCount: 4, ParityCount: 3}}
	}
	for seed := *firstSeed; seed < *firstSeed+*conversionSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			r := &conversionRun{simulation: startSimulationWithTopology(t, seed, shape), codes: codes, minSpareCount: shape.parityCount}
			r.faultProbability, r.confirmsClocks = conversionFaultProbability, false
			for _, current := range r.workloads {
				t.Cleanup(current.GetClient().Close)
			}
			r.workloads = []workload.Workload{r.objects} // The others store no large chunks.
			// No size is near the smallest counted one, so the expected number of chunks is exact, and no orphan is tracked.
			for index := range trackedObjectCount {
				write := r.objects.WriteObject(300<<10 + index*(20<<10+1))
				require.True(t, write.Response.IsSuccess(), "%v", write)
			}
			r.trackedChunks = slices.Collect(maps.Keys(r.waitForExactShards(shape.dataCount, shape.parityCount)))
			require.Len(t, r.trackedChunks, trackedObjectCount)
			r.startLoad()
			stopConversions := r.startConversions()
			r.injectFaults(r.listCheckedFaults())
			stopConversions()
			r.stopLoad()
			r.waitUntil(func() error { return r.orderConversion(t.Context(), codes[0]) })
			r.waitUntil(r.checkConverted)
			// After a power loss, the quarantine keeps the shards of the interrupted writes and moves.
			r.waitUntil(func() error {
				_, err := r.admin.EndQuarantine(t.Context())
				return err
			})
			r.waitForExactShards(int(codes[0].DataCount), int(codes[0].ParityCount))
			r.verifyAfterPowerLoss()
		})
	}
}

// listCheckedFaults returns faults that begin during a conversion, with a count of the shards before and after each.
func (r *conversionRun) listCheckedFaults() []fault {
	faults := listFaults()
	for index, original := range faults {
		faults[index] = fault{original.name, func(s *simulation) {
			r.waitForMove()
			r.requireSpareShards()
			original.inject(s)
			r.hasLostDisks = r.hasLostDisks || original.name == "empty disks" || original.name == "old disks"
			r.requireSpareShards()
		}}
	}
	return faults
}

func (r *conversionRun) orderConversion(ctx context.Context, code *pb.RedundancyCode) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := r.admin.UpdateSettings(ctx, func(settings *pb.Settings) {
		settings.ErasureCode, settings.Conversion = code, &pb.Conversion{Code: code, AllowsLessParity: true}
	})
	return err
}

func (r *conversionRun) checkConverted() error {
	status, err := r.getStatus()
	if err == nil && (status.Conversion == nil || status.Conversion.RemainingVolumeCount > 0) {
		return fmt.Errorf("the conversion has the status %+v, expected no remaining volume", status.Conversion)
	}
	return err
}

// startConversions orders the next code whenever a conversion has ended.
func (r *conversionRun) startConversions() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var group sync.WaitGroup
	conversionCount := 0
	group.Go(func() {
		for clock.WaitForDuration(ctx, pollInterval) == nil {
			if conversionCount > 0 && r.checkConverted() != nil {
				continue
			}
			if code := r.codes[conversionCount%len(r.codes)]; r.orderConversion(ctx, code) == nil {
				conversionCount++
				r.logEvent("convert to %v", code)
			}
		}
	})
	r.Cleanup(func() { cancel(); group.Wait() })
	return func() {
		cancel()
		group.Wait()
		r.Logf("%d conversions of %d tracked chunks", conversionCount, len(r.trackedChunks))
	}
}

// waitForMove returns when a task has just moved chunks and further volumes remain, so that the next fault meets a conversion.
func (r *conversionRun) waitForMove() {
	previousBytes := int64(-1)
	r.waitUntil(func() error {
		status, err := r.getStatus()
		if err != nil || status.Conversion == nil {
			return errors.Join(err, errors.New("the controller reports no conversion"))
		}
		hasMoved := previousBytes >= 0 && status.Conversion.ConvertedBytes > previousBytes
		if previousBytes = status.Conversion.ConvertedBytes; !hasMoved || status.Conversion.RemainingVolumeCount == 0 {
			return fmt.Errorf("the conversion has the status %+v, expected progress", status.Conversion)
		}
		return nil
	})
}

func (r *conversionRun) requireSpareShards() {
	if r.hasLostDisks {
		_, err := r.checkHealth()
		r.hasLostDisks = err != nil
	}
	expectedCount := r.minSpareCount
	if r.hasLostDisks {
		expectedCount -= toleratedDiskLossCount
	}
	inventory := r.readSyncedShards()
	for _, id := range r.trackedChunks {
		require.GreaterOrEqual(r, inventory.CountSpareShards(id), expectedCount, "spare shards of a chunk of write %x: %v", id.WriteID, inventory[id])
	}
}

func (r *conversionRun) waitForExactShards(dataCount, parityCount int) (inventory faultcluster.ShardInventory) {
	r.waitUntil(func() error {
		inventory = faultcluster.ShardInventory{}
		for _, m := range r.storageMachines {
			if err := addMemberFiles(inventory, m.name, m.disk.storage); err != nil {
				return err
			}
		}
		return inventory.CheckExactShards(r.objects.ListSizes(), dataCount, parityCount)
	})
	return inventory
}

// readSyncedShards returns what a power loss of all machines would leave now, if no unsynced data survived. It suspends
// all syncs while it clones the disks, so that no clone has the consequence of a write that another one lacks.
func (r *conversionRun) readSyncedShards() faultcluster.ShardInventory {
	for _, m := range r.listMachines() {
		m.syncGate.Lock()
	}
	clones := map[string]disk{}
	for _, m := range r.storageMachines {
		clones[m.name] = m.disk.cloneWithUnsyncedData(0, nil)
	}
	for _, m := range r.listMachines() {
		m.syncGate.Unlock()
	}
	inventory := faultcluster.ShardInventory{}
	for name, clone := range clones {
		require.NoError(r, addMemberFiles(inventory, name, clone.storage))
	}
	return inventory
}

func addMemberFiles(inventory faultcluster.ShardInventory, nodeName string, fileSystem volumefile.FS) error {
	directoryNames, _ := fileSystem.ListDirectory("/data") // An erased disk may not be formatted yet.
	for _, directoryName := range directoryNames {
		if !strings.HasPrefix(directoryName, "members-") {
			continue
		}
		fileNames, err := fileSystem.ListDirectory(path.Join("/data", directoryName))
		if err != nil {
			return err
		}
		for _, fileName := range fileNames {
			if path.Ext(fileName) != ".member" {
				continue
			}
			data, err := readFile(fileSystem, path.Join("/data", directoryName, fileName))
			if err != nil {
				return err
			}
			inventory.AddMemberFile(nodeName, fileName, data)
		}
	}
	return nil
}

func readFile(fileSystem volumefile.FS, filePath string) ([]byte, error) {
	file, err := fileSystem.OpenFile(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, _, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, size))
}
