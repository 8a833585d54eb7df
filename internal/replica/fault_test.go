package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
	"github.com/rangestore/rangestore/internal/rpc"
)

var faultCount = flag.Int("replica.faults", 20, "number of faults in the fault test")

const faultKeyCount = 24

// listOperation is a read, or the append of a command with a unique ID.
type listOperation struct {
	keyIndex  int
	commandID uint64
	// length is the result. For an append with an unknown outcome it is filled in from the final list.
	length     uint64
	start, end time.Duration
	isUnknown  bool
}

// Clients append and read while stores lose power, return from an old image, are partitioned, move
// replicas and split ranges, and while messages are delayed, dropped and duplicated.
func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	c := newLoopbackCluster(t, 4, newMemoryFS)
	c.bootstrapRanges(1, 100)
	c.waitForConvergence()
	origin := time.Now()
	ctx, cancel := context.WithCancel(t.Context())
	histories := make([][]listOperation, 8)
	var successCount atomic.Int64
	var clients sync.WaitGroup
	for index := range histories {
		clients.Go(func() { histories[index] = runClient(ctx, c, uint64(index), origin, &successCount) })
	}
	clients.Go(func() { runRandomChanges(ctx, c) })
	func() {
		defer clients.Wait()
		defer cancel()
		injectFaults(c, &successCount)
	}()
	c.clearFaults()
	for index := range faultKeyCount {
		c.appendToKey(makeTestKey(index), make([]byte, 8))
	}
	c.waitForConvergence()
	checkHistory(t, c, histories)
}

func runClient(ctx context.Context, c *testCluster, clientID uint64, origin time.Time, successCount *atomic.Int64) (history []listOperation) {
	random := rand.New(rand.NewPCG(*firstSeed, clientID))
	for sequence := uint64(1); ctx.Err() == nil; sequence++ {
		operation := listOperation{keyIndex: random.IntN(faultKeyCount), start: time.Since(origin)}
		s, key := c.nodes[random.IntN(len(c.nodes))].getStore(), makeTestKey(operation.keyIndex)
		var err error
		if random.IntN(2) == 0 {
			operation.length, err = readKey(s, key)
		} else {
			operation.commandID = sequence<<8 | clientID
			operation.length, err = proposeCommand(s, key, append(binary.BigEndian.AppendUint64(nil, operation.commandID), make([]byte, 500)...))
		}
		operation.end, operation.isUnknown = time.Since(origin), err != nil
		if err == nil {
			successCount.Add(1)
		} else if _, isRedirect := errors.AsType[*RedirectError](err); !isRedirect {
			c.t.Errorf("unexpected error: %v", err)
		}
		if err == nil || operation.commandID != 0 {
			history = append(history, operation)
		}
		time.Sleep(time.Millisecond)
	}
	return history
}

// runRandomChanges ignores errors: under faults any change may be refused or interrupted.
func runRandomChanges(ctx context.Context, c *testCluster) {
	random := rand.New(rand.NewPCG(*firstSeed, 100))
	for clock.WaitForDuration(ctx, 20*time.Millisecond) == nil {
		stores := c.getStores()
		random.Shuffle(len(stores), func(left, right int) { stores[left], stores[right] = stores[right], stores[left] })
		if location, isLeader := stores[0].LocateRange(makeTestKey(random.IntN(faultKeyCount))); isLeader {
			voters := stores[random.IntN(2):][:3]
			changeCtx, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(600))*time.Millisecond)
			_, _ = stores[0].ChangeRange(changeCtx, &pb.ChangeRangeRequest{
				RangeId: location.Range.RangeId, Generation: location.Range.Generation, Voters: makeVoters(voters...), TransferToStoreId: voters[random.IntN(3)].storeID,
			})
			cancel()
		}
	}
}

func injectFaults(c *testCluster, successCount *atomic.Int64) {
	random := rand.New(rand.NewPCG(*firstSeed, 101))
	networkRandom := rand.New(rand.NewPCG(*firstSeed, 102))
	var mutex sync.Mutex
	// Bit 8 * from + to is set if that direction is cut.
	var cutLinks atomic.Uint64
	c.setFaults(func(from, to *testNode) (fault rpc.Fault) {
		mutex.Lock()
		defer mutex.Unlock()
		switch roll := networkRandom.IntN(100); {
		case roll < 1 || cutLinks.Load()>>(8*from.index+to.index)&1 != 0:
			fault.DropRequest = true
		case roll < 2:
			fault.DropResponse = true
		case roll < 7:
			fault.Delay = time.Duration(networkRandom.IntN(50)) * time.Millisecond
		case roll < 10:
			fault.DuplicateDelay = time.Duration(1+networkRandom.IntN(1000)) * time.Millisecond
		}
		return fault
	})
	takeImage := func() *crashfs.FS { return c.nodes[0].fs.(*crashfs.FS).CrashClone(vfs.CrashCloneCfg{}) }
	images := []*crashfs.FS{takeImage()}
	for range *faultCount {
		for _, s := range c.getStores() {
			s.SetRangeMaxSize(32 << 10)
		}
		expectedCount := successCount.Load() + 100
		waitUntil(c.t, func() error {
			if successCount.Load() < expectedCount {
				return errors.New("the clients make no progress")
			}
			return nil
		})
		images = append(images, takeImage())
		node, duration := c.nodes[random.IntN(len(c.nodes))], time.Duration(random.IntN(1200))*time.Millisecond
		switch random.IntN(5) {
		case 0:
			node.crashStore(random.IntN(100), random)
			time.Sleep(duration)
			node.startStore()
		case 1:
			for _, node := range c.nodes {
				node.crashStore(random.IntN(100), random)
			}
			for _, node := range c.nodes {
				node.startStore()
			}
		case 2:
			c.nodes[0].stopStore()
			c.nodes[0].fs = images[random.IntN(len(images))].CrashClone(vfs.CrashCloneCfg{})
			c.nodes[0].startStore()
		default:
			outgoing, incoming := uint64(0xff)<<(8*node.index), uint64(0x0101010101010101)<<node.index
			cutLinks.Store([]uint64{outgoing, incoming, outgoing | incoming}[random.IntN(3)])
			time.Sleep(duration)
			cutLinks.Store(0)
		}
	}
}

// checkHistory resolves unknown outcomes from the final lists, and checks every key with Porcupine.
func checkHistory(t *testing.T, c *testCluster, histories [][]listOperation) {
	finalLengths := map[uint64]uint64{}
	for index := range faultKeyCount {
		key := makeTestKey(index)
		prefix := keys.AppendRecordKey(nil, keys.ColumnVersion, key)
		require.NoError(t, engine.ScanRecords(c.waitForLeader(key).getStore().db, prefix, keys.GetPrefixEnd(prefix), func(recordKey, command []byte) error {
			commandID := binary.BigEndian.Uint64(command)
			if commandID != 0 && finalLengths[commandID] != 0 {
				return fmt.Errorf("command %x was applied twice", commandID)
			}
			finalLengths[commandID] = binary.BigEndian.Uint64(recordKey[len(prefix):])
			return nil
		}))
	}
	operationsByKey, operationCount := map[int][]porcupine.Operation{}, 0
	for _, history := range histories {
		for _, operation := range history {
			if operation.isUnknown {
				operation.length, operation.end = finalLengths[operation.commandID], time.Hour
			} else if operation.commandID != 0 {
				require.Equal(t, operation.length, finalLengths[operation.commandID], "acknowledged command %x", operation.commandID)
			}
			if !operation.isUnknown || operation.length != 0 {
				operationCount++
				operationsByKey[operation.keyIndex] = append(operationsByKey[operation.keyIndex],
					porcupine.Operation{Input: operation, Call: int64(operation.start), Return: int64(operation.end)})
			}
		}
	}
	model := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			length, operation := state.(uint64), input.(listOperation)
			if operation.commandID != 0 {
				length++
			}
			return length == operation.length, length
		},
	}
	for keyIndex, operations := range operationsByKey {
		require.Equal(t, porcupine.Ok, porcupine.CheckOperationsTimeout(model, operations, testTimeout), "key %d", keyIndex)
	}
	t.Logf("checked %d operations; store 1 has %d replicas", operationCount, len(c.nodes[1].getStore().ListReplicas()))
}
