package witnessstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

const stateDirectory = "/state"

// testNode is a storage node whose files outlast its boots.
const replacementDiskID = 100

type testNode struct {
	t                   *testing.T
	fileSystem          *volumefile.MemoryFS
	directories         []string
	fallbackDirectories []string
	peers               testPeers
	clusterID           atomic.Uint64
	// diskMask has one character for each disk: x if it has failed, and r if a replacement with replacementDiskID is at its path.
	diskMask atomic.Value
	key      atomic.Pointer[clusterkey.Key]
	// reloadKey is called instead of reading a disk.
	reloadKey func() error
	version   clusterversion.Version
	contacts  *pb.Contacts
	lease     atomic.Pointer[pb.TierLease]
}

func newTestNode(t *testing.T, diskMask string) *testNode {
	n := &testNode{t: t, fileSystem: volumefile.NewMemoryFS(), directories: []string{stateDirectory}, reloadKey: func() error { return nil }}
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(t, err)
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	n.key.Store(key)
	n.clusterID.Store(1)
	n.diskMask.Store(diskMask)
	for _, disk := range n.ListDisks() {
		require.NoError(t, n.fileSystem.MakeDirectory(disk.Path))
	}
	return n
}

func (n *testNode) GetClusterID() uint64     { return n.clusterID.Load() }
func (*testNode) GetHighestVolumeID() uint64 { return 0 }

func (n *testNode) ListDisks() (disks []*pb.DiskReport) {
	for index, state := range n.diskMask.Load().(string) {
		disks = append(disks, &pb.DiskReport{DiskId: uint64(index + 1), Path: getDiskPath(index), IsFailed: state == 'x'})
		if state == 'r' {
			disks[index].DiskId = replacementDiskID
		}
	}
	return disks
}

func getDiskPath(index int) string { return "/disk-" + string(rune('0'+index)) }

// runBoot runs a Store in simulated time, and stops it cleanly. test begins once the Store is idle.
func (n *testNode) runBoot(test func(*testing.T, *Store)) {
	options := Options{Server: rpctest.Start(n.t, "", nil).Server, FS: n.fileSystem, Directories: n.directories, Address: "storage:1",
		FallbackDirectories: n.fallbackDirectories, Peers: &n.peers,
		Disks: n, GetKey: n.key.Load, ReloadKey: func(string) error { return n.reloadKey() }, GetTierLease: n.lease.Load,
		GetClusterVersion: func() clusterversion.Version { return n.version }, GetContacts: func() *pb.Contacts { return n.contacts },
		Logger: slog.New(slog.DiscardHandler)}
	synctest.Test(n.t, func(t *testing.T) {
		s := New(options)
		ctx, cancel := context.WithCancel(t.Context())
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			s.Run(ctx)
		}()
		defer func() { cancel(); <-finished }()
		synctest.Wait()
		test(t, s)
	})
}

// runCrashingBoot is runBoot with a power loss at the end of test.
func (n *testNode) runCrashingBoot(test func(*testing.T, *Store)) {
	var image *volumefile.MemoryFS
	n.runBoot(func(t *testing.T, s *Store) {
		test(t, s)
		image = n.fileSystem.CloneAfterCrash(nil)
	})
	n.fileSystem = image
}

// submitClaims returns the conflicts of one boot.
func (n *testNode) submitClaims(claims ...*pb.Claim) (conflicts []*pb.Mark) {
	n.runBoot(func(t *testing.T, s *Store) {
		response, err := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: claims})
		require.NoError(t, err)
		conflicts = response.Conflicts
	})
	return conflicts
}

// getID returns the witness ID of the next boot.
func (n *testNode) getID() (id uint64) {
	n.runBoot(func(_ *testing.T, s *Store) { id = describeWitness(s).WitnessId })
	require.NotZero(n.t, id)
	return id
}

func (n *testNode) getStatePath() string {
	names, err := n.fileSystem.ListDirectory(stateDirectory)
	require.NoError(n.t, err)
	name, _, _ := strings.Cut(names[0], ".")
	return filepath.Join(stateDirectory, name)
}

func (n *testNode) readFile(path string) []byte {
	file, err := n.fileSystem.OpenFile(path)
	require.NoError(n.t, err)
	defer file.Close()
	size, _, err := file.GetSize()
	require.NoError(n.t, err)
	content := make([]byte, size)
	if size > 0 {
		_, err = file.ReadAt(content, 0)
		require.NoError(n.t, err)
	}
	return content
}

func (n *testNode) writeFile(path string, content []byte) {
	file, err := n.fileSystem.CreateFile(path)
	require.NoError(n.t, err)
	defer file.Close()
	if len(content) > 0 {
		blocks := volumefile.AllocateBlocks(len(content))
		copy(blocks, content)
		require.NoError(n.t, file.WriteAt([][]byte{blocks}, 0))
	}
	require.NoError(n.t, file.Truncate(int64(len(content))))
}

// failOperations makes every operation in directory fail with err, or ends that if err is nil.
func (n *testNode) failOperations(directory string, err error) {
	n.fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
		if strings.HasPrefix(path, directory) {
			return err
		}
		return nil
	})
}

func describeWitness(s *Store) *pb.NodeReport {
	report := &pb.NodeReport{}
	s.DescribeWitness(report)
	return report
}

// makeClaims returns the claims of rangeCount adjacent ranges.
func makeClaims(rangeCount, eraID, progress uint64) (claims []*pb.Claim) {
	for id := range rangeCount {
		claims = append(claims, &pb.Claim{StartKey: keys.MakeVolumeKey(id), EndKey: keys.MakeVolumeKey(id + 1), Progress: progress,
			History: &pb.History{Eras: []*pb.Era{{Id: eraID}}}})
	}
	return claims
}

func makeObjectClaim(objectKey string, progress uint64) *pb.Claim {
	return &pb.Claim{StartKey: keys.MakeObjectKey(1, ""), EndKey: keys.MakeObjectKey(1, objectKey), Progress: progress}
}

func registerBootNumber(t *testing.T, s *Store, number uint64) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := s.registerBoot(ctx, &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5, Number: number, BootId: 10 + number}})
	return err
}

func readBoot(t *testing.T, s *Store) *pb.BootResponse {
	response, err := s.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5}, IsReadOnly: true})
	require.NoError(t, err)
	return response
}

func storeFence(t *testing.T, s *Store, span keys.Span) {
	_, err := s.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, CallerVersion: clusterversion.Latest,
		Fences: []*pb.Mark{witness.MakeFence(span, witness.GetNextRebuildEpoch(0))}})
	require.NoError(t, err)
}

func TestConflictingClaimsReplaceNoMark(t *testing.T) {
	n := newTestNode(t, ".")
	require.Empty(t, n.submitClaims(makeClaims(1, 1, 10)...))
	for _, claim := range []*pb.Claim{makeClaims(1, 1, 9)[0], makeClaims(1, 2, 11)[0]} {
		conflicts := n.submitClaims(claim)
		require.Len(t, conflicts, 1)
		require.True(t, conflicts[0].EqualVT(witness.MakeMark(makeClaims(1, 1, 10)[0])))
	}
	require.Empty(t, n.submitClaims(makeClaims(1, 1, 10)...))
	n.clusterID.Store(2)
	require.Empty(t, n.submitClaims(makeClaims(1, 1, 9)...), "the marks are of another cluster")
}

func TestDamageLosesOneFrameAndInventsNoMark(t *testing.T) {
	const rangeCount = 4 * maxFrameMarkCount
	n, random := newTestNode(t, "."), rand.New(rand.NewPCG(1, 1))
	n.submitClaims(makeClaims(rangeCount, 1, 10)...)
	id, path := n.getID(), n.getStatePath()+marksSuffix
	intact := n.readFile(path)
	for offset := range 40 {
		damaged := append([]byte{}, intact...)
		if offset >= frameHeaderSize {
			offset = random.IntN(len(damaged))
		}
		damaged[offset] ^= 1 << random.IntN(8)
		n.writeFile(path, damaged)
		require.GreaterOrEqual(t, len(n.submitClaims(makeClaims(rangeCount, 1, 0)...)), rangeCount-maxFrameMarkCount)
		require.Empty(t, n.submitClaims(makeClaims(rangeCount, 1, 10)...))
		require.Len(t, n.submitClaims(makeClaims(rangeCount, 1, 9)...), rangeCount, "the leaders have refilled the file")
	}
	for _, size := range []int{0, 3, volumefile.BlockSize + 1} {
		n.writeFile(path, intact[:size])
		require.Empty(t, n.submitClaims(makeClaims(rangeCount, 1, 10)...))
	}
	require.Equal(t, id, n.getID())
}

func TestMarksFileStaysSmallAndIsSyncedWithinItsInterval(t *testing.T) {
	const lastProgress = 3 * minRewriteSize / volumefile.BlockSize
	n := newTestNode(t, ".")
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		for progress := range uint64(lastProgress + 1) {
			time.Sleep(writeInterval)
			_, err := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, progress)})
			require.NoError(t, err)
		}
		time.Sleep(syncInterval)
		synctest.Wait()
	})
	require.LessOrEqual(t, len(n.readFile(n.getStatePath()+marksSuffix)), minRewriteSize+2*volumefile.BlockSize)
	require.Len(t, n.submitClaims(makeClaims(1, 1, lastProgress-1)...), 1)
}

func TestBootIsSyncedBeforeItIsAcknowledged(t *testing.T) {
	n := newTestNode(t, ".")
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		require.NoError(t, registerBootNumber(t, s, 1))
		require.NoError(t, registerBootNumber(t, s, 2))
	})
	n.runBoot(func(t *testing.T, s *Store) {
		entry := readBoot(t, s).Entry
		require.True(t, entry.EqualVT(&pb.BootEntry{StoreId: 5, Number: 2, BootId: 12, ReplacedBootId: 11}), "%v", entry)
		n.failOperations(stateDirectory, syscall.EIO)
		for range 2 {
			require.ErrorIs(t, registerBootNumber(t, s, 3), errUnwritable)
		}
		require.True(t, describeWitness(s).IsWitnessUnavailable)
		n.failOperations(stateDirectory, nil)
		require.NoError(t, registerBootNumber(t, s, 3))
		require.False(t, describeWitness(s).IsWitnessUnavailable)
	})
}

func TestExemptionIsSyncedBeforeItIsAcknowledged(t *testing.T) {
	n := newTestNode(t, ".")
	exchange := func(s *Store, term, serial uint64) (*pb.ExemptionResponse, error) {
		return s.exchangeExemptions(context.Background(), &pb.ExemptionRequest{Exemptions: []*pb.Exemption{{RangeId: 7, Term: term, Serial: serial}}})
	}
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		for _, serial := range []uint64{2, 1} {
			_, err := exchange(s, 5, serial)
			require.NoError(t, err)
		}
	})
	n.runBoot(func(t *testing.T, s *Store) {
		n.failOperations(stateDirectory, syscall.EIO)
		response, err := exchange(s, 0, 0)
		require.NoError(t, err)
		require.True(t, response.Exemptions[0].EqualVT(&pb.Exemption{RangeId: 7, Term: 5, Serial: 2}), "%v", response)
		for range 2 {
			_, err = exchange(s, 6, 1)
			require.ErrorIs(t, err, errUnwritable)
		}
	})
}

func TestExchangeIsSyncedBeforeItIsAcknowledged(t *testing.T) {
	n := newTestNode(t, ".")
	expected := &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: &pb.WitnessSet{Version: 7}}, Boots: []*pb.BootEntry{{StoreId: 5, Number: 1, BootId: 11}},
		Marks: []*pb.Mark{witness.MakeMark(makeObjectClaim("a", 3)), witness.MakeFence(witness.GetSpan(makeObjectClaim("b", 0)), 1<<32)}}
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		response, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: expected})
		require.NoError(t, err)
		expected.Stamp.WitnessId = response.Stamp.WitnessId
	})
	n.runBoot(func(t *testing.T, s *Store) {
		response, err := s.exchangeState(t.Context(), &pb.WitnessExchange{NeedsTable: true})
		require.NoError(t, err)
		require.True(t, expected.EqualVT(response), "%v", response)
	})
}

// The witness confirms the boot, under its former ID, whichever disks have failed or were removed.
func TestStateOutlastsTheDataDisks(t *testing.T) {
	for _, diskMask := range []string{"..xx", "xx..", ".xxx", "."} {
		n := newTestNode(t, "....")
		n.runCrashingBoot(func(t *testing.T, s *Store) { require.NoError(t, registerBootNumber(t, s, 1)) })
		id := n.getID()
		n.diskMask.Store(diskMask)
		n.runBoot(func(t *testing.T, s *Store) {
			response := readBoot(t, s)
			require.True(t, response.Entry.EqualVT(&pb.BootEntry{StoreId: 5, Number: 1, BootId: 11}), "%s: %v", diskMask, response)
			require.Equal(t, id, response.Stamp.WitnessId, diskMask)
		})
	}
}

func TestErasedNodeAnswersWithoutAnIDUntilItHasJoinedAndReadItsState(t *testing.T) {
	n := newTestNode(t, ".")
	id := n.getID()
	n.clusterID.Store(0)
	n.runBoot(func(t *testing.T, s *Store) {
		require.Zero(t, readBoot(t, s).Stamp.WitnessId)
		n.clusterID.Store(1)
		time.Sleep(time.Second)
		require.Equal(t, id, readBoot(t, s).Stamp.WitnessId)
	})
}

func TestWitnessWithoutItsStateIsAnotherMember(t *testing.T) {
	for name, damageState := range map[string]func(*testNode){
		"removed state": func(n *testNode) { require.NoError(t, n.fileSystem.RemoveFile(n.getStatePath())) },
		"removed marks": func(n *testNode) { require.NoError(t, n.fileSystem.RemoveFile(n.getStatePath()+marksSuffix)) },
		"truncated":     func(n *testNode) { n.writeFile(n.getStatePath(), n.readFile(n.getStatePath())[:20]) },
		"flipped bit": func(n *testNode) {
			content := n.readFile(n.getStatePath())
			content[12] ^= 1
			n.writeFile(n.getStatePath(), content)
		},
		"fence without its key": func(n *testNode) { n.key.Store(nil) },
	} {
		n := newTestNode(t, ".")
		n.runBoot(func(t *testing.T, s *Store) { storeFence(t, s, witness.GetSpan(makeObjectClaim("a", 0))) })
		formerID := n.getID()
		damageState(n)
		id := n.getID()
		require.NotEqual(t, formerID, id, name)
		require.Equal(t, id, n.getID(), name)
	}
}

func TestUnreadableMarksKeepTheID(t *testing.T) {
	n := newTestNode(t, ".")
	n.submitClaims(makeClaims(1, 1, 10)...)
	id := n.getID()
	n.fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation == volumefile.OperationRead && strings.HasSuffix(path, marksSuffix) {
			return syscall.EIO
		}
		return nil
	})
	require.Equal(t, id, n.getID())
}

func TestRunningWitnessRestoresRemovedFilesAndOtherwiseWritesNothing(t *testing.T) {
	for _, suffix := range []string{"", marksSuffix} {
		n := newTestNode(t, ".")
		id := n.getID()
		n.runCrashingBoot(func(t *testing.T, s *Store) {
			require.NoError(t, registerBootNumber(t, s, 1))
			require.NoError(t, n.fileSystem.RemoveFile(n.getStatePath()+suffix))
			require.NoError(t, n.fileSystem.SyncDirectory(stateDirectory))
			time.Sleep(2 * syncInterval)
			n.fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
				assert.NotEqual(t, volumefile.OperationWrite, operation, path)
				return nil
			})
			time.Sleep(time.Minute)
			n.fileSystem.SetInterceptor(nil)
		})
		require.Equal(t, id, n.getID())
	}
}

func TestWitnessAbstainsAndKeepsItsStateAfterAnErrorThatProvesNoDamage(t *testing.T) {
	for _, cause := range []error{syscall.EMFILE, syscall.EACCES} {
		n := newTestNode(t, ".")
		id := n.getID()
		n.failOperations(stateDirectory, cause)
		n.runBoot(func(t *testing.T, s *Store) {
			time.Sleep(time.Minute)
			require.ErrorIs(t, registerBootNumber(t, s, 1), errUnreadable)
			require.True(t, describeWitness(s).IsWitnessUnavailable)
			n.failOperations(stateDirectory, nil)
			time.Sleep(2 * loadRetryInterval)
			require.Equal(t, id, readBoot(t, s).Stamp.WitnessId)
		})
	}
}

func TestStateStaysInTheFirstDirectoryThatWasWritable(t *testing.T) {
	n := newTestNode(t, ".")
	n.directories = []string{"/home", stateDirectory}
	n.failOperations("/home", syscall.EROFS)
	id := n.getID()
	n.failOperations("/home", nil)
	require.Equal(t, id, n.getID())
}

func TestHungStateDirectoryDelaysNoLeaseAndNoStop(t *testing.T) {
	n := newTestNode(t, ".")
	options := Options{Server: rpctest.Start(t, "", nil).Server, FS: n.fileSystem, Directories: n.directories, Disks: n, GetKey: n.key.Load,
		GetClusterVersion: func() clusterversion.Version { return 0 }, GetContacts: func() *pb.Contacts { return nil },
		Logger: slog.New(slog.DiscardHandler)}
	synctest.Test(t, func(t *testing.T) {
		s, hangEnded := New(options), make(chan struct{})
		defer close(hangEnded)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		go func() {
			time.Sleep(time.Second / 2)
			n.fileSystem.SetInterceptor(func(volumefile.Operation, string) error { <-hangEnded; return nil })
			require.ErrorIs(t, registerBootNumber(t, s, 1), context.DeadlineExceeded)
			require.True(t, describeWitness(s).IsWitnessUnavailable)
			_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{WitnessSet: &pb.WitnessSet{Version: 1}})
			require.NoError(t, err)
		}()
		s.Run(ctx)
	})
}

func TestBootsAreRegisteredAfterRestartsOnAFullDisk(t *testing.T) {
	n := newTestNode(t, ".")
	for restart := range uint64(4) {
		n.runBoot(func(t *testing.T, s *Store) {
			for number := range uint64(20) {
				require.NoError(t, registerBootNumber(t, s, 20*restart+number+1))
				if capacity, available, _ := n.fileSystem.GetSpace("/"); restart+number == 0 {
					n.fileSystem.SetCapacity(capacity - available)
				}
			}
		})
	}
}

func TestObjectKeysAreSealed(t *testing.T) {
	const objectKey = "payroll/2027.xlsx"
	n := newTestNode(t, ".")
	n.version = clusterversion.Version4
	require.Empty(t, n.submitClaims(makeClaims(1, 1, 10)[0], makeObjectClaim(objectKey, 10)))
	require.Len(t, n.submitClaims(makeClaims(1, 1, 9)[0], makeObjectClaim(objectKey, 9)), 2)
	for _, path := range []string{n.getStatePath() + marksSuffix, filepath.Join(getDiskPath(0), diskFileName)} {
		require.NotContains(t, string(n.readFile(path)), objectKey)
	}
	n.key.Store(nil)
	require.Len(t, n.submitClaims(makeClaims(1, 1, 9)[0], makeObjectClaim(objectKey, 9)), 1, "a mark without an object key needs no cluster key")
	require.NotContains(t, string(n.readFile(n.getStatePath()+marksSuffix)), objectKey)
}

func TestWitnessAbstainsWhileTheKeyOfItsMarksIsUnreadable(t *testing.T) {
	n := newTestNode(t, ".")
	n.submitClaims(makeObjectClaim("a", 10))
	key := n.key.Swap(nil)
	var isReadable atomic.Bool
	n.reloadKey = func() error {
		if !isReadable.Load() {
			return syscall.EIO
		}
		n.key.Store(key)
		return nil
	}
	n.runBoot(func(t *testing.T, s *Store) {
		require.ErrorIs(t, s.waitForLoad(t.Context()), errUnreadable)
		isReadable.Store(true)
		time.Sleep(2 * loadRetryInterval)
		response, err := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: []*pb.Claim{makeObjectClaim("a", 9)}})
		require.NoError(t, err)
		require.Len(t, response.Conflicts, 1)
	})
}

// The node has restarted without a controller, so only its contacts have the cluster version and, after a loss of the state, the set.
func TestContactsRefuseAnEarlierReleaseAndSupplyTheSet(t *testing.T) {
	n := newTestNode(t, ".")
	n.contacts = &pb.Contacts{ClusterVersion: clusterversion.Version5, WitnessSet: &pb.WitnessSet{Version: 3}}
	n.runBoot(func(t *testing.T, s *Store) {
		fence := witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))
		_, err := s.storeFences(t.Context(), &pb.FenceRequest{ClusterId: 1, CallerVersion: clusterversion.Version4, Fences: []*pb.Mark{fence}})
		require.ErrorContains(t, err, "the cluster has version 5")
		response, err := s.storeFences(t.Context(), &pb.FenceRequest{})
		require.NoError(t, err)
		require.Zero(t, response.HighestEpoch)
		require.EqualValues(t, 3, response.Stamp.Set.GetVersion())
	})
}

func TestNodeRefusesAnswersOfARangeThatItHasFenced(t *testing.T) {
	n := newTestNode(t, ".")
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		storeFence(t, s, keys.GetFullSpan())
		require.Error(t, s.CheckAnswer(keys.MakeSystemKey(), 1))
	})
	n.runBoot(func(t *testing.T, s *Store) {
		require.Error(t, s.CheckAnswer(keys.MakeSystemKey(), 1))
		require.NoError(t, s.CheckAnswer(keys.MakeSystemKey(), witness.GetNextRebuildEpoch(0)))
	})
}
