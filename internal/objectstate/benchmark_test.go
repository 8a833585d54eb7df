package objectstate_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const benchmarkBatchSize = 64

func newLockedBucket(t testing.TB, store *objectstatetest.Store) *objectstatetest.Store {
	return configureBucket(t, store, &pb.BucketConfig{
		Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED, IsLockEnabled: true,
		DefaultRetention: &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Years: 7},
	})
}

func makeImageKey(index int) string {
	return fmt.Sprintf("agent-%04d/2030-01-01/image-%09d.vhdx", index%3000, index)
}

// newCRCPart returns a part as the AWS CLI writes it, in one of two million volumes.
func newCRCPart(number uint32, size, uptime int64) *pb.Part {
	part := objectstatetest.NewPart(number, size, uptime, 2_000_000+rand.Uint64N(256))
	part.Checksum = &pb.Checksum{Algorithm: checksum.CRC64NVME, Value: binary.BigEndian.AppendUint64(nil, rand.Uint64())}
	return part
}

func addToken(command *pb.Command) *pb.Command {
	id := object.NewWriteID(rand.Int64())
	command.Token = &pb.RequestToken{Id: id[:], Fingerprint: id[:8], WindowUs: hour, StartedUptimeUs: command.Time.UptimeUs}
	return command
}

// timeRequests measures apply and the Pebble commit, without the encoding of the requests.
func timeRequests(b *testing.B, store *objectstatetest.Store, makeRequest func(index int) (string, *pb.Command)) {
	b.ReportAllocs()
	b.ResetTimer()
	for start := 0; start < b.N; start += 1024 * benchmarkBatchSize {
		b.StopTimer()
		requests := make([]objectstatetest.Request, min(1024*benchmarkBatchSize, b.N-start))
		for index := range requests {
			objectKey, command := makeRequest(start + index)
			requests[index] = objectstatetest.NewRequest(b, makeKey(objectKey), command)
		}
		b.StartTimer()
		for batch := range slices.Chunk(requests, benchmarkBatchSize) {
			store.ApplyBatch(batch...)
		}
	}
	b.StopTimer()
}

func BenchmarkCommitPart(b *testing.B) {
	store := newLockedBucket(b, objectstatetest.NewDiskStore(b))
	uploadIDs := make([][]byte, 3000)
	for index := range uploadIDs {
		uploadIDs[index] = applySuccessfully(b, store, makeImageKey(index), objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	}
	timeRequests(b, store, func(index int) (string, *pb.Command) {
		part := objectstatetest.NewPart(uint32(1+index/len(uploadIDs)), 4096, startUptime, testVolumeID)
		return makeImageKey(index % len(uploadIDs)), objectstatetest.NewCommitPart(makeTime(0), uploadIDs[index%len(uploadIDs)], part)
	})
}

func BenchmarkPutObject(b *testing.B) {
	for _, hasToken := range []bool{false, true} {
		b.Run(fmt.Sprintf("token=%t", hasToken), func(b *testing.B) {
			timeRequests(b, newLockedBucket(b, objectstatetest.NewDiskStore(b)), func(index int) (string, *pb.Command) {
				command := addToken(objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, 4096, startUptime+int64(index)*30, testVolumeID), nil))
				command.Token.IsGenerated = !hasToken
				return makeImageKey(index), command
			})
		})
	}
}

func BenchmarkCreateUpload(b *testing.B) {
	timeRequests(b, newLockedBucket(b, objectstatetest.NewDiskStore(b)), func(index int) (string, *pb.Command) {
		return makeImageKey(index), addToken(objectstatetest.NewCreateUpload(makeTime(0), nil))
	})
}

// uploadParts returns the Complete command of a new upload with partCount parts of 8 MiB.
func uploadParts(
	t testing.TB, store *objectstatetest.Store, objectKey string, partCount int, now *pb.CommandTime, changes ...func(*pb.Part),
) *pb.Command {
	create := objectstatetest.NewCreateUpload(now, &pb.Checksum{Algorithm: checksum.CRC64NVME})
	create.GetCreateUpload().Attributes = makeTypicalAttributes()
	uploadID := applySuccessfully(t, store, objectKey, create).UploadId
	parts, requests := make([]*pb.Part, partCount), make([]objectstatetest.Request, partCount)
	for index := range parts {
		parts[index] = newCRCPart(uint32(index+1), object.ChunkSize, now.UptimeUs+int64(index)*second+rand.Int64N(second))
		for _, change := range changes {
			change(parts[index])
		}
		requests[index] = objectstatetest.NewRequest(t, makeKey(objectKey), objectstatetest.NewCommitPart(now, uploadID, parts[index]))
	}
	store.ApplyBatch(requests...)
	return objectstatetest.NewComplete(now, uploadID, parts)
}

func makeTypicalAttributes() *pb.ObjectAttributes {
	return &pb.ObjectAttributes{Headers: []*pb.Attribute{{Name: "content-type", Value: []byte("application/octet-stream")}}}
}

func BenchmarkCompleteUpload(b *testing.B) {
	for _, partCount := range []int{1, 50, object.MaxPartCount} {
		b.Run(fmt.Sprintf("parts=%d", partCount), func(b *testing.B) {
			store := newLockedBucket(b, objectstatetest.NewDiskStore(b))
			timeRequests(b, store, func(index int) (string, *pb.Command) {
				return makeImageKey(index), addToken(uploadParts(b, store, makeImageKey(index), partCount, makeTime(0)))
			})
		})
	}
}

func timeQuery(b *testing.B, store *objectstatetest.Store, objectKey string, query *pb.Query) {
	require.NoError(b, store.DB.Flush())
	key := makeKey(objectKey)
	require.Nil(b, store.RunQuery(key, query).Error)
	encoded, err := query.MarshalVT()
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		store.ReadRange(key, func(view statemachine.View) error {
			_, err := objectstate.RunQuery(view, key, encoded)
			return err
		})
	}
}

func BenchmarkGetEndOfLargeImage(b *testing.B) {
	store := newLockedBucket(b, objectstatetest.NewDiskStore(b))
	applySuccessfully(b, store, "image", uploadParts(b, store, "image", object.MaxPartCount, makeTime(0)))
	timeQuery(b, store, "image", makeGetQuery(&pb.GetObject{Range: &pb.ByteRange{Last: new(int64(100))}, MaxParts: 100}))
}

// BenchmarkGetObject reads keys with a Zipf distribution from a store that has tables in several levels and a partly full memtable.
func BenchmarkGetObject(b *testing.B) {
	const objectCount = 700_000
	store := newLockedBucket(b, objectstatetest.NewDiskStore(b))
	putObjects(b, store, objectCount, makeImageKey)
	query, err := makeGetQuery(&pb.GetObject{MaxParts: 100}).MarshalVT()
	require.NoError(b, err)
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.1, 1, objectCount-1)
	b.ReportAllocs()
	for b.Loop() {
		key := makeKey(makeImageKey(int(popularity.Uint64() * 7919 % objectCount)))
		store.ReadRange(key, func(view statemachine.View) error {
			_, err := objectstate.RunQuery(view, key, query)
			return err
		})
	}
}

func BenchmarkListPage(b *testing.B) {
	store := newLockedBucket(b, objectstatetest.NewDiskStore(b))
	putObjects(b, store, 100_000, makeImageKey)
	for name, request := range map[string]*pb.List{
		"objects":   {Limit: 1000},
		"versions":  {Limit: 1000, Kind: pb.ListKind_LIST_KIND_VERSIONS},
		"delimiter": {Limit: 1000, Delimiter: []byte("/")},
	} {
		b.Run(name, func(b *testing.B) { timeQuery(b, store, "", &pb.Query{Operation: &pb.Query_List{List: request}}) })
	}
}

// applyInBatches applies count commands, 1,000 per batch like a DeleteObjects call.
func applyInBatches(t testing.TB, store *objectstatetest.Store, count int, makeCommand func(index int) (string, *pb.Command)) {
	for start := 0; start < count; start += 1000 {
		requests := make([]objectstatetest.Request, min(1000, count-start))
		for index := range requests {
			objectKey, command := makeCommand(start + index)
			requests[index] = objectstatetest.NewRequest(t, makeKey(objectKey), command)
		}
		store.ApplyBatch(requests...)
	}
}

func putObjects(t testing.TB, store *objectstatetest.Store, count int, makeObjectKey func(index int) string) {
	applyInBatches(t, store, count, func(index int) (string, *pb.Command) {
		now := makeTime(int64(index) * 37_000)
		part := newCRCPart(1, 1+rand.Int64N(object.ChunkSize), now.UptimeUs)
		return makeObjectKey(index), addVersionTag(objectstatetest.NewPut(now, part, makeTypicalAttributes()))
	})
}
