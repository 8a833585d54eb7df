package marks

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

type fakeDisks struct {
	clusterID   uint64
	directories []string
}

func (d fakeDisks) GetClusterID() uint64     { return d.clusterID }
func (fakeDisks) GetHighestVolumeID() uint64 { return 0 }

func (d fakeDisks) ListDisks() (reports []*pb.DiskReport) {
	for _, directory := range d.directories {
		reports = append(reports, &pb.DiskReport{Path: directory})
	}
	return reports
}

func makeOptions(t *testing.T, fileSystem volumefile.FS, disks fakeDisks) Options {
	return Options{Server: rpctest.Start(t, "", nil).Server, FS: fileSystem, Disks: disks, Logger: slog.New(slog.DiscardHandler),
		GetKey: func() *clusterkey.Key { return nil }, GetClusterVersion: func() clusterversion.Version { return 0 }}
}

// runKeeper starts a Keeper, submits the claims, stops it, and returns the conflicts.
func runKeeper(t *testing.T, disks fakeDisks, claims ...*pb.Claim) []*pb.Mark {
	return runKeeperWithOptions(t, makeOptions(t, nil, disks), claims)
}

func runKeeperWithOptions(t *testing.T, options Options, claims []*pb.Claim) []*pb.Mark {
	k := New(options)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	defer running.Wait()
	defer cancel()
	response, err := k.submitClaims(ctx, &pb.WitnessRequest{Claims: claims})
	require.NoError(t, err)
	return response.Conflicts
}

// makeClaims returns the claims of rangeCount adjacent ranges.
func makeClaims(rangeCount, eraID, progress uint64) (claims []*pb.Claim) {
	for id := range rangeCount {
		claims = append(claims, &pb.Claim{StartKey: keys.MakeVolumeKey(id), EndKey: keys.MakeVolumeKey(id + 1), Progress: progress,
			History: &pb.History{Eras: []*pb.Era{{Id: eraID}}}})
	}
	return claims
}

func TestConflictingClaimsReplaceNoMark(t *testing.T) {
	disks := fakeDisks{1, []string{t.TempDir()}}
	require.Empty(t, runKeeper(t, disks, makeClaims(1, 1, 10)...))
	for _, claim := range []*pb.Claim{makeClaims(1, 1, 9)[0], makeClaims(1, 2, 11)[0]} {
		conflicts := runKeeper(t, disks, claim)
		require.Len(t, conflicts, 1)
		require.True(t, conflicts[0].EqualVT(witness.MakeMark(makeClaims(1, 1, 10)[0])))
	}
	require.Empty(t, runKeeper(t, disks, makeClaims(1, 1, 10)...))
	require.Empty(t, runKeeper(t, fakeDisks{2, disks.directories}, makeClaims(1, 1, 9)...), "the marks are of another cluster")
}

func TestDamageLosesOneFrameAndInventsNoMark(t *testing.T) {
	const rangeCount = 4 * maxFrameMarkCount
	disks, random := fakeDisks{1, []string{t.TempDir()}}, rand.New(rand.NewPCG(1, 1))
	runKeeper(t, disks, makeClaims(rangeCount, 1, 10)...)
	path := filepath.Join(disks.directories[0], fileName)
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range 40 {
		damaged := append([]byte{}, intact...)
		if offset >= frameHeaderSize {
			offset = random.IntN(len(damaged))
		}
		damaged[offset] ^= 1 << random.IntN(8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.GreaterOrEqual(t, len(runKeeper(t, disks, makeClaims(rangeCount, 1, 0)...)), rangeCount-maxFrameMarkCount)
		require.Empty(t, runKeeper(t, disks, makeClaims(rangeCount, 1, 10)...))
		require.Len(t, runKeeper(t, disks, makeClaims(rangeCount, 1, 9)...), rangeCount, "the leaders have refilled the file")
	}
	for _, size := range []int{0, 3, volumefile.BlockSize + 1} {
		require.NoError(t, os.WriteFile(path, intact[:size], 0o600))
		require.Empty(t, runKeeper(t, disks, makeClaims(rangeCount, 1, 10)...))
	}
}

func TestFileStaysSmallAndMovesOffAFailingDisk(t *testing.T) {
	disks := fakeDisks{1, []string{filepath.Join(t.TempDir(), "missing"), t.TempDir()}}
	k := New(makeOptions(t, nil, disks))
	k.loadMarks(t.Context())
	const lastProgress = 3 * minRewriteSize / volumefile.BlockSize
	for progress := range uint64(lastProgress + 1) {
		_, err := k.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, progress)})
		require.NoError(t, err)
		k.writeMarks(false)
	}
	require.LessOrEqual(t, max(k.copies[0].getSize(), k.copies[1].getSize()), int64(minRewriteSize+2*volumefile.BlockSize))
	k.closeFiles()
	require.Len(t, runKeeper(t, disks, makeClaims(1, 1, lastProgress-1)...), 1)
}

func TestBootIsSyncedBeforeItIsAcknowledged(t *testing.T) {
	fileSystem, disks := volumefile.NewMemoryFS(), fakeDisks{1, []string{"/"}}
	registerBoot := func(fileSystem volumefile.FS, request *pb.BootRequest) (*pb.BootResponse, error) {
		k := New(makeOptions(t, fileSystem, disks))
		go k.Run(t.Context())
		return k.registerBoot(t.Context(), request)
	}
	// The second entry is appended to the file that the first one has created.
	k := New(makeOptions(t, fileSystem, disks))
	go k.Run(t.Context())
	for number := range uint64(2) {
		_, err := k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5, Number: number + 1, BootId: 10 + number}})
		require.NoError(t, err)
	}
	response, err := registerBoot(fileSystem.CloneAfterCrash(nil), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5, Number: 2, BootId: 99}})
	require.NoError(t, err)
	require.True(t, response.Entry.EqualVT(&pb.BootEntry{StoreId: 5, Number: 2, BootId: 11, ReplacedBootId: 10}), "%v", response)

	fileSystem.SetInterceptor(func(volumefile.Operation, string) error { return os.ErrPermission })
	_, err = k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5, Number: 3, BootId: 12}})
	require.ErrorContains(t, err, "cannot write its witness file")
}

func (c *fileCopy) getSize() int64 {
	if c.file == nil {
		return 0
	}
	return c.file.size
}
