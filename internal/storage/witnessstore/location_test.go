package witnessstore

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

type testPeers struct {
	clusterID, restrictedID atomic.Uint64
	// onFetch, if set, is called by FetchKey.
	onFetch atomic.Pointer[func(addresses []string)]
}

func (p *testPeers) GetClusterID() uint64 { return p.clusterID.Load() }

func (p *testPeers) RestrictToCluster(clusterID uint64) bool {
	p.restrictedID.Store(clusterID)
	return true
}

func (p *testPeers) FetchKey(_ context.Context, addresses []string) {
	if onFetch := p.onFetch.Load(); onFetch != nil {
		(*onFetch)(addresses)
	}
}

// storeWitnessSet returns the node's witness ID.
func (n *testNode) storeWitnessSet() uint64 {
	n.runBoot(func(t *testing.T, s *Store) {
		set := &pb.WitnessSet{Version: 1, Members: []*pb.WitnessMember{{Address: "storage:2", Id: 2}}}
		_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: set}}})
		require.NoError(t, err)
	})
	return n.getID()
}

// Such a node has no cluster ID until a controller runs, which may need this witness.
func TestNodeWithOnlyNewOrFailedDisksAnswersWithTheStateOfItsPeersCluster(t *testing.T) {
	for _, diskMask := range []string{"r", "x"} {
		n := newTestNode(t, ".")
		id := n.storeWitnessSet()
		n.diskMask.Store(diskMask)
		n.clusterID.Store(0)
		n.peers.clusterID.Store(2)
		n.runCrashingBoot(func(t *testing.T, s *Store) {
			time.Sleep(time.Minute)
			require.Zero(t, describeWitness(s).WitnessId, "the state is of another cluster")
			require.Zero(t, n.peers.restrictedID.Load())
			n.peers.clusterID.Store(1)
			time.Sleep(time.Second)
			require.Equal(t, id, readBoot(t, s).Stamp.WitnessId, diskMask)
			require.EqualValues(t, 1, n.peers.restrictedID.Load())
			require.NoError(t, registerBootNumber(t, s, 1))
			storeFence(t, s, witness.GetSpan(makeObjectClaim("a", 0)))
		})
		n.clusterID.Store(1)
		n.runBoot(func(t *testing.T, s *Store) {
			require.EqualValues(t, 1, readBoot(t, s).Entry.GetNumber())
			require.Equal(t, id, describeWitness(s).WitnessId)
		})
	}
}

func TestNodeWithOnlyNewDisksAbstainsUntilItsPeersHaveSentTheKey(t *testing.T) {
	n := newTestNode(t, ".")
	id := n.storeWitnessSet()
	n.submitClaims(makeObjectClaim("a", 9))
	key := n.key.Swap(nil)
	n.clusterID.Store(0)
	n.peers.clusterID.Store(1)
	n.runBoot(func(t *testing.T, s *Store) {
		time.Sleep(time.Minute)
		require.ErrorIs(t, registerBootNumber(t, s, 1), errUnreadable)
		n.peers.onFetch.Store(new(func(addresses []string) {
			if len(addresses) == 1 && addresses[0] == "storage:2" {
				n.key.Store(key)
			}
		}))
		time.Sleep(2 * loadRetryInterval)
		response, err := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: []*pb.Claim{makeObjectClaim("a", 8)}, IsReadOnly: true})
		require.NoError(t, err)
		require.Equal(t, id, response.Stamp.WitnessId)
		require.Len(t, response.Conflicts, 1)
	})
}

// newNodeWithStateOnADataDisk returns a node whose former release has written boot 1 to what is now a fallback directory.
func newNodeWithStateOnADataDisk(t *testing.T) (n *testNode, id uint64) {
	n = newTestNode(t, ".")
	n.directories, n.version = []string{filepath.Join(getDiskPath(0), "state")}, clusterversion.Version5
	n.runBoot(func(t *testing.T, s *Store) { require.NoError(t, registerBootNumber(t, s, 1)) })
	id = n.getID()
	n.directories, n.fallbackDirectories = []string{stateDirectory}, n.directories
	return n, id
}

func (n *testNode) listFiles(directory string) []string {
	names, _ := n.fileSystem.ListDirectory(directory)
	return names
}

func TestStateLeavesADataDiskOnlyAfterTheFinalization(t *testing.T) {
	n, id := newNodeWithStateOnADataDisk(t)
	waitForMove := func(*testing.T, *Store) { time.Sleep(time.Minute) }
	n.runBoot(waitForMove)
	require.Empty(t, n.listFiles(stateDirectory))

	n.version = clusterversion.Version6
	n.fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation == volumefile.OperationWrite && strings.HasPrefix(path, stateDirectory) {
			return syscall.EROFS
		}
		return nil
	})
	n.runBoot(func(t *testing.T, s *Store) {
		waitForMove(t, s)
		require.NoError(t, registerBootNumber(t, s, 2), "an unwritable target leaves the state where it is")
	})
	n.fileSystem.SetInterceptor(nil)
	n.runCrashingBoot(waitForMove)
	require.Empty(t, n.listFiles(n.fallbackDirectories[0]))
	require.Equal(t, id, n.getID())
	n.runBoot(func(t *testing.T, s *Store) { require.EqualValues(t, 2, readBoot(t, s).Entry.GetNumber()) })
}

func TestMoveOfTheStateSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	n, id := newNodeWithStateOnADataDisk(t)
	n.version = clusterversion.Version6
	var images []*volumefile.MemoryFS
	n.runBoot(func(*testing.T, *Store) {
		operations, resumed := make(chan struct{}), make(chan struct{})
		n.fileSystem.SetInterceptor(func(volumefile.Operation, string) error {
			operations <- struct{}{}
			<-resumed
			return nil
		})
		defer n.fileSystem.SetInterceptor(nil)
		// The timeout is between two ticks of the store, so that no operation is in progress.
		for timeout := time.After(3*syncInterval + syncInterval/2); ; resumed <- struct{}{} {
			select {
			case <-operations:
				images = append(images, n.fileSystem.CloneAfterCrash(nil))
			case <-timeout:
				return
			}
		}
	})
	require.Empty(t, n.listFiles(n.fallbackDirectories[0]))
	for index, image := range images {
		n.fileSystem = image
		n.runBoot(func(t *testing.T, s *Store) {
			response := readBoot(t, s)
			require.Equal(t, id, response.Stamp.WitnessId, "operation %d", index)
			require.EqualValues(t, 1, response.Entry.GetNumber(), "operation %d", index)
			time.Sleep(time.Minute)
		})
		require.Empty(t, n.listFiles(n.fallbackDirectories[0]), "operation %d", index)
	}
}

func TestImageOfADataDiskRestoresNoMovedState(t *testing.T) {
	n, _ := newNodeWithStateOnADataDisk(t)
	contents := map[string][]byte{}
	for _, name := range n.listFiles(n.fallbackDirectories[0]) {
		path := filepath.Join(n.fallbackDirectories[0], name)
		contents[path] = n.readFile(path)
	}
	n.version = clusterversion.Version6
	n.runBoot(func(t *testing.T, s *Store) {
		time.Sleep(time.Minute)
		require.NoError(t, registerBootNumber(t, s, 2))
	})
	for path, content := range contents {
		n.writeFile(path, content)
	}
	n.runBoot(func(t *testing.T, s *Store) {
		require.EqualValues(t, 2, readBoot(t, s).Entry.GetNumber())
		time.Sleep(time.Minute)
	})
	require.Empty(t, n.listFiles(n.fallbackDirectories[0]))
}
