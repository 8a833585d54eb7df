package volumefile

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const testVolumeID = 7

func newTestOptions(fileSystem FS) Options {
	return Options{FS: fileSystem, Directory: "/disk", DiskID: 1, IdleDelay: time.Nanosecond, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		store.Close()
		requireCurrentSummary(t, store)
	})
	return store
}

func createMember(t testing.TB, options Options) *Member {
	t.Helper()
	member, err := openStore(t, options).CreateMember(testVolumeID, 2, false)
	require.NoError(t, err)
	return member
}

func reopenMember(t testing.TB, options Options) *Member {
	t.Helper()
	member, err := openStore(t, options).GetMember(testVolumeID)
	require.NoError(t, err)
	return member
}

// testShard has an ID and content that depend only on its fields.
type testShard struct{ number, size int }

func (s testShard) getID() (id ChunkID) {
	binary.BigEndian.PutUint64(id[:], object.MixBits(uint64(s.number)))
	binary.BigEndian.PutUint32(id[16:], uint32(s.number%3))
	return id
}

func (s testShard) getHeader() *pb.ShardHeader {
	id := s.getID()
	owner := &pb.ChunkOwner{RangeKey: []byte("bucket01images/host-0001/2027-01-07.img"), ContentId: id[:16], PartNumber: uint32(s.number)}
	return &pb.ShardHeader{Chunk: &pb.ChunkReference{Owner: owner, WriteId: id[:16], ChunkIndex: id.getIndex()}, ChunkSize: uint32(s.size)}
}

func (s testShard) getContent() *buffer.Buffer {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(s.number))
	content := buffer.GetBuffer(s.size)
	_, _ = rand.NewChaCha8(seed).Read(content.Bytes)
	return content
}

func makeShards(first, count, size int) (shards []testShard) {
	for number := range count {
		shards = append(shards, testShard{first + number, size})
	}
	return shards
}

func getIDs(shards []testShard) (ids []ChunkID) {
	for _, shard := range shards {
		ids = append(ids, shard.getID())
	}
	return ids
}

// writeShards queues all shards before the first batch starts, and returns the first error.
func writeShards(member *Member, isRepair bool, shards ...testShard) (firstErr error) {
	results := make(chan error, len(shards))
	member.commitMutex.Lock()
	for _, shard := range shards {
		member.WriteShard(shard.getHeader(), shard.getContent().GetSlice(), isRepair, func(err error) { results <- err })
	}
	member.commitMutex.Unlock()
	for range shards {
		if err := <-results; firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func encodeShards(t testing.TB, shards []testShard) (ShardHeaders, buffer.Slice) {
	var headers []*pb.ShardHeader
	var payload []byte
	for _, shard := range shards {
		headers, payload = append(headers, shard.getHeader()), append(payload, shard.getContent().Bytes...)
	}
	encoded, err := EncodeShardHeaders(headers, payload)
	require.NoError(t, err)
	return encoded, buffer.Slice{Bytes: payload}
}

// writeEncodedShards overwrites its copy of headers before the write has finished, as an RPC server does.
func writeEncodedShards(member *Member, headers ShardHeaders, payload buffer.Slice) error {
	result := make(chan error, 1)
	headers = append(ShardHeaders(nil), headers...)
	member.WriteShards(headers, payload, false, func(err error) { result <- err })
	clear(headers)
	return <-result
}

// writeShardsTogether writes shards with one call of WriteShards.
func writeShardsTogether(t testing.TB, member *Member, shards ...testShard) error {
	headers, payload := encodeShards(t, shards)
	return writeEncodedShards(member, headers, payload)
}

// readShard fails the test if the member returns wrong bytes.
func readShard(t testing.TB, member *Member, shard testShard) error {
	t.Helper()
	actual, err := member.ReadShard(shard.getID(), 0, 0)
	if err == nil {
		expected := shard.getContent()
		if string(expected.Bytes) != string(actual.Bytes) {
			t.Errorf("shard %+v has wrong content of %d bytes", shard, len(actual.Bytes))
		}
		expected.Release()
		actual.Release()
	}
	return err
}

// requireShards checks that the member holds exactly shards, all intact.
func requireShards(t testing.TB, member *Member, shards []testShard) {
	t.Helper()
	var digest uint64
	for _, shard := range shards {
		require.NoError(t, readShard(t, member, shard))
		digest ^= shard.getID().getHash()
	}
	info := getInfo(t, member)
	require.EqualValues(t, len(shards), info.ShardCount)
	require.Equal(t, digest, info.InventoryDigest)
	require.False(t, info.IsDamaged)
}

func getInfo(t testing.TB, member *Member) *pb.MemberInfo {
	t.Helper()
	info, err := member.GetInfo()
	require.NoError(t, err)
	return info
}

func findEntry(t testing.TB, member *Member, shard testShard) (found entry) {
	t.Helper()
	require.NoError(t, member.useFile(func(f *memberFile) (err error) {
		found, _, err = f.findEntry(shard.getID())
		return err
	}))
	return found
}

func getFileSize(t testing.TB, member *Member) (size, allocated int64) {
	t.Helper()
	require.NoError(t, member.useFile(func(f *memberFile) (err error) {
		size, allocated, err = f.file.GetSize()
		return err
	}))
	return size, allocated
}

// sealWithFooter waits for the footer too, because the second seal queues behind it.
func sealWithFooter(member *Member) error {
	if err := member.SealWrites(); err != nil {
		return err
	}
	return member.SealWrites()
}

func skipThrottle(context.Context, int64) error { return nil }
