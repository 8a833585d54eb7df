package objectstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// trackedUpload holds the acknowledged parts of an upload.
type trackedUpload struct {
	objectKey string
	id        []byte
	parts     map[uint32]*pb.Part
}

// verifyParts reads every part through GetParts, in pages, and as the sweeper does.
func (u *trackedUpload) verifyParts(t *testing.T, store *objectstatetest.Store, random *rand.Rand) {
	key, expected, actual := makeKey(u.objectKey), sortParts(u.parts), []*pb.Part(nil)
	request := &pb.GetParts{ContentId: u.id, MaxParts: 50 + random.Uint32N(500)}
	for ; ; request.AfterNumber = actual[len(actual)-1].Number {
		result := store.RunQuery(key, &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
		if actual = append(actual, result.Parts...); !result.HasMoreParts {
			break
		}
	}
	require.Equal(t, getWriteIDs(expected), getWriteIDs(actual))
	check := &pb.CheckChunks{VolumeId: testVolumeID}
	for _, part := range expected {
		owner := &pb.ChunkOwner{RangeKey: key, ContentId: u.id, PartNumber: part.Number}
		check.Chunks = append(check.Chunks, &pb.ChunkReference{Owner: owner, WriteId: part.WriteId})
	}
	states := store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates
	require.Len(t, states, len(expected))
	for _, state := range states {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, state)
	}
}

// Both small and large entries fill the log several times. One replica keeps its memory, and the other
// replays its log from the records at random entries.
func TestPartLogIsBoundedAndEqualOnReplicas(t *testing.T) {
	for _, testCase := range []struct{ entryCount, maxCommandCount int }{{8000, 1}, {150, 400}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			random, now := rand.New(rand.NewPCG(uint64(testCase.entryCount), 0)), makeTime(0)
			store, restarted := newLockedBucket(t, objectstatetest.NewStore(t)), newLockedBucket(t, objectstatetest.NewStore(t))
			uploads, completed := make([]*trackedUpload, 20), []*trackedUpload(nil)
			for entryIndex := range testCase.entryCount {
				for index, upload := range uploads {
					if upload == nil {
						create, objectKey := objectstatetest.NewCreateUpload(now, nil), makeImageKey(index/2)
						uploadID := applySuccessfully(t, store, objectKey, create).UploadId
						uploads[index] = &trackedUpload{objectKey, uploadID, map[uint32]*pb.Part{}}
						applySuccessfully(t, restarted, objectKey, create)
					}
				}
				var requests []objectstatetest.Request
				for range 1 + random.IntN(testCase.maxCommandCount) {
					index := random.IntN(len(uploads))
					if upload := uploads[index]; upload != nil {
						command := upload.generateCommand(random, now)
						requests = append(requests, objectstatetest.NewRequest(t, makeKey(upload.objectKey), command))
						if command.GetCommitPart() == nil {
							uploads[index] = nil
						}
						if command.GetCompleteUpload() != nil {
							completed = append(completed, upload)
						}
					}
				}
				results := store.ApplyBatch(requests...)
				require.Equal(t, results, restarted.ApplyBatch(requests...))
				for _, result := range results {
					outcome := &pb.Outcome{}
					require.NoError(t, outcome.UnmarshalVT(result))
					require.Nil(t, outcome.Error)
				}
				if random.IntN(testCase.entryCount) < 30 {
					restarted.RecreateMachines()
				}
				if upload := pickOne(random, uploads...); upload != nil && entryIndex%(testCase.entryCount/30) == 0 {
					upload.verifyParts(t, store, random)
					requireBoundedPartLog(t, store)
				}
			}
			columns := keys.SpaceObject.GetColumns()
			require.Equal(t, store.DumpRecords(columns...), restarted.DumpRecords(columns...))
			require.NotEmpty(t, completed)
			for _, upload := range append(completed, uploads...) {
				if upload != nil {
					upload.verifyParts(t, store, random)
				}
			}
		})
	}
}

// generateCommand mostly adds the next part. It also repeats, replaces and reorders parts, and closes the upload.
func (u *trackedUpload) generateCommand(random *rand.Rand, now *pb.CommandTime) *pb.Command {
	number := uint32(len(u.parts) + 1)
	switch choice := random.IntN(1000); {
	case choice < 1:
		return objectstatetest.NewAbort(now, u.id)
	case choice < 6 && len(u.parts) > 1:
		omitted := pickOne(random, sortParts(u.parts)...)
		delete(u.parts, omitted.Number)
		return objectstatetest.NewComplete(now, u.id, sortParts(u.parts))
	case choice < 30 && len(u.parts) > 0:
		return objectstatetest.NewCommitPart(now, u.id, pickOne(random, sortParts(u.parts)...))
	case choice < 150:
		number = 1 + random.Uint32N(number+100)
	case choice < 152:
		number = object.MaxPartCount
	}
	u.parts[number] = objectstatetest.NewPart(number, 4096, now.UptimeUs, testVolumeID)
	return objectstatetest.NewCommitPart(now, u.id, u.parts[number])
}

func requireBoundedPartLog(t *testing.T, store *objectstatetest.Store) {
	size := 0
	for _, value := range store.DumpRecords(keys.ColumnPartLog) {
		size += len(value) + 128
	}
	require.Less(t, size, (20*8+1)<<10, "8 KiB for each of 20 uploads")
}

// With a fixed size of the log, each write-out would rewrite every pack for one or two parts.
func TestManyUploadsInOneRangeWriteFewBytesPerPart(t *testing.T) {
	const uploadCount, partCount = 3000, 64
	store, uploadIDs := newLockedBucket(t, objectstatetest.NewStore(t)), make([][]byte, uploadCount)
	for index := range uploadIDs {
		uploadIDs[index] = applySuccessfully(t, store, makeImageKey(index), objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	}
	applyInBatches(t, store, uploadCount*partCount, func(index int) (string, *pb.Command) {
		part := objectstatetest.NewPart(uint32(1+index/uploadCount), 4096, startUptime, testVolumeID)
		return makeImageKey(index % uploadCount), objectstatetest.NewCommitPart(makeTime(0), uploadIDs[index%uploadCount], part)
	})
	require.Less(t, store.DB.Metrics().WAL.BytesIn/(uploadCount*partCount), uint64(150))
}

func TestUploadOfVersion2HasOneRecordPerPart(t *testing.T) {
	store, now := newLockedBucket(t, objectstatetest.NewStore(t)), makeTime(0)
	create := objectstatetest.NewCreateUpload(now, nil)
	create.RequiredVersion = clusterversion.Version2
	upload := &trackedUpload{"k", applySuccessfully(t, store, "k", create).UploadId, map[uint32]*pb.Part{}}
	for number := uint32(1); number <= 200; number++ {
		upload.parts[number] = objectstatetest.NewPart(number, 1, startUptime, testVolumeID)
		command := objectstatetest.NewCommitPart(now, upload.id, upload.parts[number])
		command.RequiredVersion = clusterversion.Version2 + number%2
		applySuccessfully(t, store, "k", command)
	}
	require.Equal(t, 200, store.CountRecords(keys.ColumnPart))
	require.Zero(t, store.CountRecords(keys.ColumnPartLog))
	upload.verifyParts(t, store, rand.New(rand.NewPCG(1, 0)))
}

func TestMissingSegmentFailsTheSweep(t *testing.T) {
	store, now := newLockedBucket(t, objectstatetest.NewStore(t)), makeTime(0)
	uploadID := applySuccessfully(t, store, "k", objectstatetest.NewCreateUpload(now, nil)).UploadId
	for number := range uint32(3) {
		applySuccessfully(t, store, "k", objectstatetest.NewCommitPart(now, uploadID, objectstatetest.NewPart(number+1, 1, startUptime, 1)))
	}
	secondSegment := append(keys.AppendRecordKey(nil, keys.ColumnPartLog, store.ListSpans()[0].Start), 0, 0, 0, 0, 0, 0, 0, 1)
	require.NoError(t, store.DB.Delete(secondSegment, nil))
	chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: makeKey("k"), ContentId: uploadID, PartNumber: 2}, WriteId: uploadID}
	check := &pb.CheckChunks{Chunks: []*pb.ChunkReference{chunk}}
	query, err := (&pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).MarshalVT()
	require.NoError(t, err)
	store.ReadRange(makeKey("k"), func(view statemachine.View) error {
		_, err := objectstate.RunQuery(view, makeKey("k"), query)
		require.ErrorContains(t, err, "corrupt part log")
		return nil
	})
}
