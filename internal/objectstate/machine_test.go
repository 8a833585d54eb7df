package objectstate_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

func TestNewerFormatIsRefused(t *testing.T) {
	state, err := (&pb.ObjectRangeState{FormatVersion: clusterversion.Latest + 1}).MarshalVT()
	require.NoError(t, err)
	_, err = objectstate.NewMachine(keys.SpaceObject.GetSpan(), state)
	require.ErrorIs(t, err, clusterversion.ErrUnsupported)
}

// A newer build would execute each of these commands, so rejecting one would give the replicas different sequences.
func TestCommandOfNewerBuildStopsReplica(t *testing.T) {
	makePut := func(change func(*pb.Command, *pb.Part)) []byte {
		part := objectstatetest.NewPart(1, 5, startUptime, testVolumeID)
		command := objectstatetest.NewPut(makeTime(0), part, nil)
		change(command, part)
		return objectstatetest.NewRequest(t, nil, command).Command
	}
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 30, protowire.BytesType), nil)
	for name, command := range map[string][]byte{
		"version":      makePut(func(command *pb.Command, _ *pb.Part) { command.RequiredVersion = clusterversion.Latest + 1 }),
		"enum value":   makePut(func(_ *pb.Command, part *pb.Part) { part.Checksum = &pb.Checksum{Algorithm: 15} }),
		"nested field": makePut(func(_ *pb.Command, part *pb.Part) { part.ProtoReflect().SetUnknown(unknownField) }),
		"operation":    unknownField,
		"encoding":     {0xff},
	} {
		store := newLockedBucket(t, objectstatetest.NewStore(t))
		machine, err := objectstate.NewMachine(keys.SpaceObject.GetSpan(), nil)
		require.NoError(t, err)
		batch := store.DB.NewIndexedBatch()
		_, err = machine.Apply(batch, makeKey("k"), command, true)
		require.ErrorIs(t, err, clusterversion.ErrUnsupported, name)
		require.True(t, batch.Empty(), name)
		require.NoError(t, batch.Close())
	}
}

func TestCorruptRecordIsStorageFailure(t *testing.T) {
	store := newLockedBucket(t, objectstatetest.NewStore(t))
	require.NoError(t, store.DB.Set(keys.AppendRecordKey(nil, keys.ColumnLive, makeKey("k")), []byte{0, 1}, nil))
	query, err := makeGetQuery(&pb.GetObject{}).MarshalVT()
	require.NoError(t, err)
	store.ReadRange(makeKey("k"), func(view statemachine.View) error {
		_, err := objectstate.RunQuery(view, makeKey("k"), query)
		require.ErrorContains(t, err, "corrupt head record")
		return nil
	})
}

// Apply skips the lookup of a write ID that it knows to be new. That knowledge must stay right while
// start times arrive out of order and old IDs are forgotten.
func TestDuplicatePutIsRecognizedAtAnyAge(t *testing.T) {
	const putCount = 4000
	store, random := newLockedBucket(t, objectstatetest.NewStore(t)), rand.New(rand.NewPCG(1, 0))
	var commands []*pb.Command
	for index := range int64(putCount) {
		part := objectstatetest.NewPart(1, 1, startUptime+index*5000-random.Int64N(second), testVolumeID)
		commands = append(commands, objectstatetest.NewPut(makeTime(0), part, nil))
		applySuccessfully(t, store, "k", commands[index])
		duplicateIndex := max(0, index-random.Int64N(800))
		require.Equal(t, uint64(duplicateIndex+1), applySuccessfully(t, store, "k", commands[duplicateIndex]).Version.Id.Sequence)
		if index%1500 == 0 {
			store.RecreateMachines()
		}
	}
	require.Equal(t, putCount, store.CountRecords(keys.ColumnVersion))
}

func computeChecksum(algorithm pb.ChecksumAlgorithm, inputs ...[]byte) []byte {
	hasher := checksum.New(algorithm)
	hasher.Write(bytes.Join(inputs, nil))
	return hasher.Sum(nil)
}

// The sweeper's view lacks the part, then the write commits, and then the floor passes it.
func TestChunkThatCommitsAfterTheViewIsNotReclaimable(t *testing.T) {
	store, key := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1}), makeKey("key")
	part := objectstatetest.NewPart(1, 100, startUptime, testVolumeID)
	chunk := &pb.ChunkReference{WriteId: part.WriteId, Owner: &pb.ChunkOwner{RangeKey: key, ContentId: part.WriteId, PartNumber: 1}}
	view, err := store.ReadLocal(key)
	require.NoError(t, err)
	applySuccessfully(t, store, "key", objectstatetest.NewPut(makeTime(hour), part, nil))
	advanceFloors(t, store, makeTime(13*hour), 12*hour)

	query, err := (&pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: &pb.CheckChunks{VolumeId: testVolumeID,
		Chunks: []*pb.ChunkReference{chunk}}}}).MarshalVT()
	require.NoError(t, err)
	encoded, err := objectstate.RunQuery(view, key, query)
	require.NoError(t, err)
	require.NoError(t, view.Iterator.Close())
	var result pb.QueryResult
	require.NoError(t, result.UnmarshalVT(encoded))
	require.Equal(t, []pb.ChunkState{pb.ChunkState_CHUNK_STATE_UNDECIDED}, result.ChunkStates)
	require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, getChunkState(store, testVolumeID, chunk))
}

func TestCompleteCombinesChecksums(t *testing.T) {
	bodies := [][]byte{[]byte("first part"), {}, []byte("the last part")}
	for _, checksumType := range []*pb.Checksum{
		{Algorithm: checksum.CRC32}, {Algorithm: checksum.CRC32C}, {Algorithm: checksum.CRC64NVME},
		{Algorithm: checksum.CRC32, IsComposite: true}, {Algorithm: checksum.SHA1, IsComposite: true}, {Algorithm: checksum.SHA256, IsComposite: true},
	} {
		algorithm := checksumType.Algorithm
		t.Run(fmt.Sprintf("%s/composite=%t", algorithm, checksumType.IsComposite), func(t *testing.T) {
			store, now := newLockedBucket(t, objectstatetest.NewStore(t)), makeTime(0)
			uploadID := applySuccessfully(t, store, "k", objectstatetest.NewCreateUpload(now, checksumType)).UploadId
			var parts []*pb.Part
			var partChecksums [][]byte
			for index, body := range bodies {
				part := objectstatetest.NewPart(uint32(index+1), int64(len(body)), startUptime, testVolumeID)
				part.Checksum = &pb.Checksum{Algorithm: algorithm, Value: computeChecksum(algorithm, body)}
				parts, partChecksums = append(parts, part), append(partChecksums, part.Checksum.Value)
				applySuccessfully(t, store, "k", objectstatetest.NewCommitPart(now, uploadID, part))
			}
			expected := checksumType.CloneVT()
			if expected.Value = computeChecksum(algorithm, bodies...); expected.IsComposite {
				expected.Value = computeChecksum(algorithm, partChecksums...)
			}
			requireCode := func(code object.Code, command *pb.Command) {
				require.Equal(t, string(code), store.ApplyCommand(makeKey("k"), command).Error.GetCode())
			}
			otherPart := objectstatetest.NewPart(4, 1, startUptime, testVolumeID)
			otherAlgorithm := algorithm%checksum.SHA256 + 1
			otherPart.Checksum = &pb.Checksum{Algorithm: otherAlgorithm, Value: computeChecksum(otherAlgorithm)}
			requireCode(object.InvalidRequest, objectstatetest.NewCommitPart(now, uploadID, otherPart))

			complete := objectstatetest.NewComplete(now, uploadID, parts)
			request := complete.GetCompleteUpload()
			request.ExpectedChecksum = otherPart.Checksum
			requireCode(object.InvalidRequest, complete)
			request.ExpectedChecksum = parts[0].Checksum
			requireCode(object.BadDigest, complete)
			request.ExpectedChecksum = &pb.Checksum{Algorithm: algorithm, Value: expected.Value}
			request.ChecksumParts, request.ChecksumDigest = []*pb.PartRun{{First: 2, Count: 2}}, digestParts([]*pb.Part{{Md5: partChecksums[0]}})
			requireCode(object.InvalidPart, complete)
			request.ChecksumDigest = digestParts([]*pb.Part{{Md5: partChecksums[1]}, {Md5: partChecksums[2]}})
			require.True(t, expected.EqualVT(applySuccessfully(t, store, "k", complete).Version.Checksum))
			require.True(t, expected.EqualVT(store.RunQuery(makeKey("k"), makeGetQuery(&pb.GetObject{})).Version.Checksum))
		})
	}
}

func TestRangedGetReadsOnlyItsParts(t *testing.T) {
	store, now, random := newLockedBucket(t, objectstatetest.NewStore(t)), makeTime(0), rand.New(rand.NewPCG(1, 0))
	uploadID := applySuccessfully(t, store, "k", objectstatetest.NewCreateUpload(now, nil)).UploadId
	parts, offsets := make([]*pb.Part, object.MaxPartCount), make([]int64, object.MaxPartCount+1)
	applyInBatches(t, store, len(parts), func(index int) (string, *pb.Command) {
		parts[index] = objectstatetest.NewPart(uint32(index+1), 100+random.Int64N(3), startUptime, testVolumeID)
		offsets[index+1] = offsets[index] + parts[index].Size
		return "k", objectstatetest.NewCommitPart(now, uploadID, parts[index])
	})
	sequence := applySuccessfully(t, store, "k", objectstatetest.NewComplete(now, uploadID, parts)).Version.Id
	for _, index := range []int{0, 4711, object.MaxPartCount - 2} {
		query := makeGetQuery(&pb.GetObject{Range: &pb.ByteRange{First: new(offsets[index+1] - 1), Last: &offsets[index+1]}, MaxParts: 100})
		result := store.RunQuery(makeKey("k"), query)
		require.Equal(t, getWriteIDs(parts[index:index+2]), getWriteIDs(result.Parts))
		require.Equal(t, offsets[index], result.FirstPartOffset)
		require.Less(t, countVisitedEntries(t, store, "k", query), 10)
	}

	// The part records of so large an image go under one range tombstone.
	applySuccessfully(t, store, "k", objectstatetest.NewDelete(makeTime(8*366*day), sequence))
	require.Len(t, reclaimGarbage(t, store, startUptime+8*366*day), object.MaxPartCount)
	require.Zero(t, store.CountRecords(keys.ColumnPart))
}

func TestNullVersionIsFoundWithoutScan(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	makeObjectKey := func(int) string { return "k" }
	putObjects(t, store, 1, makeObjectKey)
	configureBucket(t, store, &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED})
	putObjects(t, store, 3000, makeObjectKey)
	query := makeGetQuery(&pb.GetObject{Version: &pb.VersionID{IsNull: true}})
	require.Equal(t, uint64(1), store.RunQuery(makeKey("k"), query).Version.Id.Sequence)
	require.Less(t, countVisitedEntries(t, store, "k", query), 10)
}

// Steps end in the middle of a key's versions, and between a delete marker and what it hides.
func TestLifecycleContinuesAcrossSteps(t *testing.T) {
	const versionCount, retainedCount, hiddenKeyCount = 1500, 100, 600
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{
		Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED,
		Lifecycle: &pb.Lifecycle{Rules: []*pb.LifecycleRule{
			{IsEnabled: true, Prefix: new("z"), NoncurrentDays: 1, NewerNoncurrentVersions: retainedCount},
			{IsEnabled: true, ExpiredObjectDeleteMarker: new(true)},
		}},
	})
	putObjects(t, store, 1, func(int) string { return "a" })
	putObjects(t, store, hiddenKeyCount, makeNumberedKey)
	applyInBatches(t, store, hiddenKeyCount, func(index int) (string, *pb.Command) {
		return makeNumberedKey(index), objectstatetest.NewDelete(makeTime(0), nil)
	})
	putObjects(t, store, versionCount, func(int) string { return "z" })

	require.Positive(t, runPass(t, store, makeLifecycleScan(makeTime(2*day))))
	require.Zero(t, runPass(t, store, makeLifecycleScan(makeTime(2*day))))
	require.Equal(t, 1+2*hiddenKeyCount+1+retainedCount, store.CountRecords(keys.ColumnVersion))
	entries, _ := store.ListPage(makeKey("z"), &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Limit: 1000})
	require.Equal(t, entries[0].Sequence-retainedCount, entries[len(entries)-1].Sequence)
}

func TestExpiryKeepsUnexpiredTokens(t *testing.T) {
	const tokenCount, survivorInterval = 10_000, 10
	store := newLockedBucket(t, objectstatetest.NewStore(t))
	commands := make([]*pb.Command, tokenCount)
	applyInBatches(t, store, tokenCount, func(index int) (string, *pb.Command) {
		if commands[index] = addToken(objectstatetest.NewDelete(makeTime(0), nil)); index%survivorInterval == 0 {
			commands[index].Token.WindowUs = day
		}
		return makeNumberedKey(index % 3), commands[index]
	})
	require.Zero(t, runPass(t, store, makeExpiryScan(makeTime(2*hour), day)))
	require.Equal(t, 3, runPass(t, store, makeExpiryScan(makeTime(3*hour), day)))
	require.Equal(t, tokenCount/survivorInterval, store.CountRecords(keys.ColumnToken))
	for index := 0; index < tokenCount; index += survivorInterval {
		require.Equal(t, uint64(index+1), applySuccessfully(t, store, makeNumberedKey(index%3), commands[index]).Version.Id.Sequence)
	}
}

// FuzzApplyAndQuery checks that no query, and no command that a leader admits to the log, stops a replica.
func FuzzApplyAndQuery(f *testing.F) {
	now, uploadID := makeTime(0), []byte("\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00")
	part := objectstatetest.NewPart(1, 5, startUptime, testVolumeID)
	chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: makeKey("k"), ContentId: uploadID, PartNumber: 1}, WriteId: part.WriteId}
	queries := []*pb.Query{
		makeGetQuery(&pb.GetObject{Range: &pb.ByteRange{First: new(int64(2))}, MaxParts: 1}),
		{Operation: &pb.Query_GetParts{GetParts: &pb.GetParts{ContentId: uploadID, MaxParts: 1, RequireUpload: true}}},
		{Operation: &pb.Query_List{List: &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Limit: 5, Delimiter: []byte("k")}}},
		{Operation: &pb.Query_CheckChunks{CheckChunks: &pb.CheckChunks{Chunks: []*pb.ChunkReference{chunk, {}}}}},
	}
	for index, command := range []*pb.Command{
		addToken(objectstatetest.NewPut(now, part, makeTypicalAttributes())),
		objectstatetest.NewComplete(now, uploadID, []*pb.Part{part}),
		objectstatetest.NewCommitPart(now, uploadID, &pb.Part{Number: 2}),
		objectstatetest.NewCommitPart(now, uploadID[1:], part),
		objectstatetest.NewAbort(nil, nil),
		objectstatetest.NewPut(nil, nil, nil),
		{Operation: &pb.Command_ApplyLifecycle{ApplyLifecycle: &pb.ApplyLifecycle{Cursor: keys.AppendRecordKey(nil, keys.ColumnUpload, makeKey("k")), DayUs: 1}}},
		{Operation: &pb.Command_ExpireRecords{ExpireRecords: &pb.ExpireRecords{Cursor: []byte{0xff}, FloorLagUs: 1}}},
		{Operation: &pb.Command_RemoveGarbage{RemoveGarbage: &pb.RemoveGarbage{Records: []*pb.GarbageID{{RangeKey: makeKey("k"), Id: uploadID}}}}},
		{},
	} {
		query, err := queries[index%len(queries)].MarshalVT()
		require.NoError(f, err)
		f.Add(objectstatetest.NewRequest(f, nil, command).Command, query)
	}
	f.Add([]byte{0xff}, []byte{0xff})
	f.Fuzz(func(t *testing.T, command, query []byte) {
		store := newLockedBucket(t, objectstatetest.NewStore(t))
		applySuccessfully(t, store, "k", &pb.Command{Time: now, Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}})
		applySuccessfully(t, store, "k", objectstatetest.NewCommitPart(now, uploadID, part))
		if objectstate.CommandSchema.CheckMessage(command) == nil {
			store.ApplyRequest(objectstatetest.Request{Key: makeKey("k"), Command: command})
		}
		store.ReadRange(makeKey("k"), func(view statemachine.View) error {
			encoded, err := objectstate.RunQuery(view, makeKey("k"), query)
			require.NoError(t, err)
			return new(pb.QueryResult).UnmarshalVT(encoded)
		})
	})
}

// The upload has no part of this number, so only the fence shows that the write has been discarded before.
func TestDuplicateOfRefusedCopiedPartAddsNoGarbage(t *testing.T) {
	store := newLockedBucket(t, objectstatetest.NewStore(t))
	uploadID := applySuccessfully(t, store, "k", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	token := &pb.RequestToken{Id: []byte("copy"), WindowUs: hour, StartedUptimeUs: startUptime}
	rejection := &pb.Command_RejectRequest{RejectRequest: &pb.Error{Code: string(object.NoSuchKey)}}
	store.ApplyCommand(makeKey("k"), &pb.Command{Time: makeTime(0), Token: token, Operation: rejection})
	commit := objectstatetest.NewCommitPart(makeTime(0), uploadID, objectstatetest.NewPart(1, 5, startUptime, testVolumeID))
	commit.Token = token
	for _, expectedChunkCount := range []int{1, 0} {
		require.Equal(t, string(object.NoSuchKey), store.ApplyCommand(makeKey("k"), commit).Error.GetCode())
		require.Len(t, reclaimGarbage(t, store, startUptime), expectedChunkCount)
	}
}
