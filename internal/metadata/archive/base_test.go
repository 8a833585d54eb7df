package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/pb"
)

// snapshotSource exports records in chunks of 1,000 bytes.
type snapshotSource struct {
	RangeStore
	records []byte
}

func (snapshotSource) ConfirmLeadership(context.Context, []*pb.RangeDescriptor) map[uint64]bool {
	return map[uint64]bool{0: true}
}

func (s snapshotSource) ExportSnapshot(_ uint64, write func(*pb.ArchiveBase, []byte) error) (*pb.ArchiveBase, error) {
	base := makeTestBase("az", Position{}, 0).message.(*pb.ArchiveBase)
	for chunk := range slices.Chunk(s.records, 1000) {
		if err := write(base, chunk); err != nil {
			return nil, err
		}
	}
	return base, nil
}

func TestBaseIsWrittenInBoundedPieces(t *testing.T) {
	for recordsSize, expectedPieceCount := range map[int]int{0: 0, 3000: 1, 10_000: 4} {
		c, source := &testCluster{T: t}, snapshotSource{records: make([]byte, recordsSize)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(source.records)
		w := newWriter(Options{Store: source, Blobs: &c.blobs, Cluster: c}, limits{segmentSize: 3500})
		_, _, err := w.writeBase(&trackedRange{ctx: t.Context()}, nil, rate.NewLimiter(rate.Inf, 0))
		require.NoError(t, err)

		blobs, records := c.listBlobs(), []byte{}
		name := blobs.groupNames(KindBase, isReadable)[chainID{}][0]
		require.EqualValues(t, expectedPieceCount, name.Index)
		for index := range expectedPieceCount {
			piece, err := c.blobs.ReadBlob(t.Context(), blobs[name.MakePieceName(index)][0].Blob)
			require.NoError(t, err)
			records, err = w.codec.DecodePiece(records, piece)
			require.NoError(t, err)
		}
		require.Equal(t, source.records, records)
	}
}

func TestLongerIdleRangeRenewsItsBaseForFewerLogs(t *testing.T) {
	t.Parallel()
	const baseSize = 256 << 20
	for idleTime, minLogSize := range map[time.Duration]int64{0: baseSize, time.Minute: 32 << 20, time.Hour: 2 << 20, 1000 * time.Hour: 2 << 20} {
		for _, logSize := range []int64{minLogSize - 1, minLogSize} {
			w := NewWriter(Options{})
			w.ranges[1] = &trackedRange{changedAt: time.Now().Add(-idleTime),
				checkpoint: &pb.ArchiveCheckpoint{IsRestorable: true, BaseSize: baseSize, LogSize: logSize}}
			require.Equal(t, logSize == minLogSize, w.makeRenewalJob().selectRange() != nil, "idle for %v with %d bytes of logs", idleTime, logSize)
		}
	}
}
