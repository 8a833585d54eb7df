package objectstate_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

const delegatedKey = "image"

// delegatedUpload plays the holder of an upload.
type delegatedUpload struct {
	*testing.T
	store    *objectstatetest.Store
	uploadID []byte
	id       delegation.ID
	// parts are all that the holder has acknowledged, and list has those of the current delegation.
	parts []*pb.Part
	list  []byte
	// writeCount is the number of parts in list.
	writeCount       int
	hasRenewalTokens bool
	// restarted, if set, applies each command too, without the caches of the earlier ones.
	restarted *objectstatetest.Store
}

func makeDelegation(id delegation.ID) *pb.Delegation {
	return &pb.Delegation{Id: id[:], VolumeIds: []uint64{testVolumeID}, MemberCounts: []byte{3}}
}

func requestDelegation(t *testing.T, store *objectstatetest.Store, key string) (*pb.Outcome, delegation.ID) {
	id, command := delegation.NewID(startUptime), objectstatetest.NewCreateUpload(makeTime(0), nil)
	command.Delegation, command.Token = &pb.DelegationChange{Next: makeDelegation(id)}, makePartToken(string(id[:]), 0, nil, startUptime)
	outcome := applySuccessfully(t, store, key, command)
	require.True(t, outcome.EqualVT(store.ApplyCommand(makeKey(key), command)), "a duplicate has the same outcome")
	return outcome, id
}

// startDelegatedUpload returns an upload with two acknowledged parts.
func startDelegatedUpload(t *testing.T) *delegatedUpload {
	config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED,
		Lifecycle: &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "abort", IsEnabled: true, AbortUploadDays: 1}}}}
	u := &delegatedUpload{T: t, store: configureBucket(t, objectstatetest.NewStore(t), config)}
	outcome, id := requestDelegation(t, u.store, delegatedKey)
	require.EqualValues(t, testBucketID, outcome.Grant.GetBucketId())
	u.uploadID, u.id = outcome.UploadId, id
	u.acknowledgePart()
	u.acknowledgePart()
	return u
}

func (u *delegatedUpload) makeToken(number uint32) *pb.RequestToken {
	return makePartToken("part", number, u.uploadID, startUptime)
}

func (u *delegatedUpload) makeNextPart() *pb.Part {
	part := objectstatetest.NewPart(uint32(len(u.parts)+1), 100, startUptime, testVolumeID)
	part.Encryption, u.parts = pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY, append(u.parts, part)
	return part
}

func (u *delegatedUpload) acknowledgePart() {
	writeID, part := u.id.MakeWriteID(u.writeCount), u.makeNextPart()
	u.writeCount++
	part.WriteId = writeID[:]
	u.list = delegation.AppendListedPart(u.list, writeID, testVolumeID, delegation.AppendRecord(nil, part, u.makeToken(part.Number)))
}

func (u *delegatedUpload) makeEnd() *pb.DelegationChange {
	return &pb.DelegationChange{EndedId: new(u.id)[:], Parts: u.list}
}

func (u *delegatedUpload) applyCommand(command *pb.Command, change *pb.DelegationChange) *pb.Outcome {
	command.Delegation, command.RequiredVersion = change, clusterversion.Version6
	outcome := u.store.ApplyCommand(makeKey(delegatedKey), command)
	if u.restarted != nil {
		u.restarted.RecreateMachines()
		require.True(u, outcome.EqualVT(u.restarted.ApplyCommand(makeKey(delegatedKey), command)))
	}
	return outcome
}

func (u *delegatedUpload) applyRecall(change *pb.DelegationChange) {
	change.IsRecall = true
	require.Nil(u, u.applyCommand(&pb.Command{Operation: &pb.Command_ChangeDelegation{ChangeDelegation: &pb.Empty{}}}, change).Error)
}

// renewDelegation returns the command, which has committed one more part.
func (u *delegatedUpload) renewDelegation() (command *pb.Command, isGranted bool) {
	change := u.makeEnd()
	u.id, u.list, u.writeCount = delegation.NewID(startUptime), nil, 0
	change.Next, command = makeDelegation(u.id), objectstatetest.NewCommitPart(makeTime(0), u.uploadID, u.makeNextPart())
	if u.hasRenewalTokens {
		command.Token = u.makeToken(uint32(len(u.parts)))
	}
	outcome := u.applyCommand(command, change)
	require.Nil(u, outcome.Error)
	return command, outcome.Grant != nil
}

func (u *delegatedUpload) listParts() *pb.QueryResult {
	return u.store.RunQuery(makeKey(delegatedKey), &pb.Query{Operation: &pb.Query_GetParts{GetParts: &pb.GetParts{ContentId: u.uploadID, MaxParts: 1000}}})
}

func (u *delegatedUpload) requireParts() {
	u.Helper()
	result := u.listParts()
	require.Nil(u, result.Error)
	require.True(u, (&pb.QueryResult{Parts: u.parts}).EqualVT(result), "%v", result)
	require.Zero(u, u.store.CountRecords(keys.ColumnDelegation))
}

func requireDelegated(t *testing.T, failure *pb.Error) {
	t.Helper()
	require.ErrorIs(t, object.DecodeError(failure), object.KeyDelegated)
}

func TestDelegationRefusesEveryReaderOfParts(t *testing.T) {
	for name, interrupt := range map[string]func(*objectstatetest.Store){
		"cached":  func(*objectstatetest.Store) {},
		"restart": (*objectstatetest.Store).RestartStore,
		"split":   func(store *objectstatetest.Store) { store.SplitRange(makeKey(delegatedKey)) },
	} {
		t.Run(name, func(t *testing.T) {
			u := startDelegatedUpload(t)
			interrupt(u.store)
			now, records := makeTime(0), u.store.DumpRecords(keys.SpaceObject.GetColumns()...)
			for _, command := range []*pb.Command{
				objectstatetest.NewCommitPart(now, u.uploadID, objectstatetest.NewPart(9, 1, startUptime, testVolumeID)),
				objectstatetest.NewCommitPart(now, make([]byte, object.IDSize), objectstatetest.NewPart(1, 1, startUptime, testVolumeID)),
				objectstatetest.NewComplete(now, u.uploadID, u.parts),
				objectstatetest.NewAbort(now, u.uploadID),
				objectstatetest.NewCreateUpload(now, nil),
				{Time: now, Token: u.makeToken(1), Operation: &pb.Command_RenewToken{RenewToken: &pb.Empty{}}},
			} {
				requireDelegated(t, u.applyCommand(command, nil).Error)
				requireDelegated(t, u.applyCommand(command, &pb.DelegationChange{EndedId: new(delegation.NewID(startUptime))[:]}).Error)
			}
			requireDelegated(t, u.listParts().Error)
			findOutcome := &pb.Query{Operation: &pb.Query_FindOutcome{FindOutcome: u.makeToken(2)}}
			requireDelegated(t, u.store.RunQuery(makeKey(delegatedKey), findOutcome).Error)
			require.Equal(t, records, u.store.DumpRecords(keys.SpaceObject.GetColumns()...))

			runPass(t, u.store, makeLifecycleScan(makeTime(2*day)))
			_, isGranted := u.renewDelegation()
			require.False(t, isGranted, "a lifecycle rule is due")
			u.requireParts()
			runPass(t, u.store, makeLifecycleScan(makeTime(2*day)))
			require.Zero(t, u.store.CountRecords(keys.ColumnUpload))
		})
	}
}

func TestCompletionCarriesTheDelegatedPartsAndTheirTokens(t *testing.T) {
	u := startDelegatedUpload(t)
	completion := objectstatetest.NewComplete(makeTime(0), u.uploadID, u.parts)
	outcome := u.applyCommand(completion, u.makeEnd())
	require.EqualValues(t, 200, outcome.Version.GetSize(), "%v", outcome)
	require.True(t, outcome.EqualVT(u.applyCommand(completion, u.makeEnd())))
	u.requireParts()

	retry := objectstatetest.NewCommitPart(makeTime(0), u.uploadID, objectstatetest.NewPart(2, 100, startUptime, testVolumeID))
	retry.Token = u.makeToken(2)
	require.Equal(t, u.parts[1].Md5, u.applyCommand(retry, nil).Part.GetMd5())
}

func TestRejectedCompletionKeepsTheDelegatedParts(t *testing.T) {
	u := startDelegatedUpload(t)
	completion := objectstatetest.NewComplete(makeTime(0), u.uploadID, []*pb.Part{{Number: 3}})
	require.ErrorIs(t, object.DecodeError(u.applyCommand(completion, u.makeEnd()).Error), object.InvalidPart)
	u.requireParts()
}

func TestRecallWithoutARewriteEndsTheDelegationOnlyWithItsUpload(t *testing.T) {
	u := startDelegatedUpload(t)
	applyAbort := func(change func(*pb.Command, *pb.DelegationChange)) *pb.Error {
		abort, end := objectstatetest.NewAbort(makeTime(0), u.uploadID), u.makeEnd()
		end.IsRecall, end.RequiresAbort = true, true
		change(abort, end)
		return u.applyCommand(abort, end).Error
	}
	requireDelegated(t, applyAbort(func(abort *pb.Command, _ *pb.DelegationChange) {
		abort.GetAbortUpload().UploadId = make([]byte, object.IDSize)
	}))
	requireDelegated(t, applyAbort(func(abort *pb.Command, _ *pb.DelegationChange) {
		abort.Token = &pb.RequestToken{Id: make([]byte, object.IDSize), WindowUs: -1}
	}))
	requireDelegated(t, applyAbort(func(_ *pb.Command, end *pb.DelegationChange) { end.WasRevoked = true }))
	requireDelegated(t, u.listParts().Error)

	require.Nil(t, applyAbort(func(*pb.Command, *pb.DelegationChange) {}))
	require.Empty(t, u.store.DumpRecords(keys.ColumnDelegation, keys.ColumnUpload))
	require.Len(t, reclaimGarbage(t, u.store, math.MaxInt64), len(u.parts))
}

func TestDelayedCommandsEndNoLaterDelegation(t *testing.T) {
	u := startDelegatedUpload(t)
	firstEnd := u.makeEnd()
	renewal, isGranted := u.renewDelegation()
	require.True(t, isGranted)
	u.acknowledgePart()
	require.NotNil(t, u.applyCommand(renewal, renewal.Delegation).Grant)
	requireDelegated(t, u.applyCommand(objectstatetest.NewAbort(makeTime(0), u.uploadID), renewal.Delegation).Error)

	u.applyRecall(firstEnd)
	requireDelegated(t, u.listParts().Error)
	_, isGranted = u.renewDelegation()
	require.False(t, isGranted, "a renewal has escaped a recall before")
	require.Nil(t, u.applyCommand(renewal, renewal.Delegation).Grant)
	u.requireParts()
}

func TestDelegatedChunksStayUndecidedBehindTheFloor(t *testing.T) {
	u := startDelegatedUpload(t)
	advanceFloors(t, u.store, makeTime(2*hour), hour)
	getState := func(index int) pb.ChunkState {
		owner := &pb.ChunkOwner{RangeKey: makeKey(delegatedKey), ContentId: u.uploadID, PartNumber: uint32(index + 1)}
		return getChunkState(u.store, testVolumeID, &pb.ChunkReference{Owner: owner, WriteId: new(u.id.MakeWriteID(index))[:]})
	}
	getScannedFloor := func() int64 {
		scan := &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: &pb.ScanReferences{}}}
		return u.store.RunQuery(makeKey("another key"), scan).ReferencePage.FloorUptimeUs
	}
	require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, getState(0))
	require.Equal(t, pb.ChunkState_CHUNK_STATE_UNDECIDED, getState(2))
	require.Equal(t, startUptime, getScannedFloor())

	u.applyRecall(u.makeEnd())
	require.Equal(t, pb.ChunkState_CHUNK_STATE_REFERENCED, getState(0))
	require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getState(2))
	require.Equal(t, startUptime+hour, getScannedFloor())
}

func TestRangeThatMayHaveLostCommandsAcceptsOnlyANewRecall(t *testing.T) {
	const epoch = 1 << 40
	for name, commands := range map[string][]*pb.Command{
		"restart": {{Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}}},
		"recovery": {
			{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: epoch}}},
			{Time: makeTime(0), Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{Epoch: epoch, FloorLagUs: hour}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := startDelegatedUpload(t)
			for _, command := range commands {
				require.Nil(t, u.applyCommand(command, nil).Error)
			}
			requireDelegated(t, u.applyCommand(objectstatetest.NewComplete(makeTime(0), u.uploadID, u.parts), u.makeEnd()).Error)
			part := objectstatetest.NewCommitPart(makeTime(0), u.uploadID, objectstatetest.NewPart(9, 1, startUptime, testVolumeID))
			requireDelegated(t, u.applyCommand(part, &pb.DelegationChange{Next: makeDelegation(u.id)}).Error)
			u.applyRecall(u.makeEnd())
			requireDelegated(t, u.listParts().Error)

			recall := u.makeEnd()
			recall.WasRevoked = true
			u.applyRecall(recall)
			u.requireParts()
		})
	}
}

func TestNoDelegationUnlessTheHolderCanKnowEveryOutcome(t *testing.T) {
	u := startDelegatedUpload(t)
	quota := &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, Quota: &pb.Quota{MaxBytes: 1 << 30}}}}
	require.Equal(t, [][]byte{append(u.id[:], makeKey(delegatedKey)...)}, applySuccessfully(t, u.store, "", quota).Delegations)
	_, isGranted := u.renewDelegation()
	require.False(t, isGranted, "the bucket has a quota")
	require.Empty(t, applySuccessfully(t, u.store, "", quota).Delegations)
	u.requireParts()
	outcome, _ := requestDelegation(t, u.store, "under a quota")
	require.Nil(t, outcome.Grant)

	require.Nil(t, u.store.ConfigureBucket(testBucketID, &pb.BucketConfig{Generation: 3}))
	for _, key := range []string{delegatedKey, "under a quota"} {
		outcome, _ = requestDelegation(t, u.store, key)
		require.Nil(t, outcome.Grant, "key %q has request tokens", key)
	}
	outcome, _ = requestDelegation(t, u.store, "new")
	require.NotNil(t, outcome.Grant)
}

func TestMalformedListLeavesTheDelegationOpen(t *testing.T) {
	u := startDelegatedUpload(t)
	truncated := u.makeEnd()
	truncated.Parts = truncated.Parts[:len(truncated.Parts)-1]
	require.ErrorIs(t, object.DecodeError(u.applyCommand(objectstatetest.NewAbort(makeTime(0), u.uploadID), truncated).Error), object.InternalError)
	u.applyRecall(u.makeEnd())
	u.requireParts()
}

// A holder does not learn of a resumption. After a recovery it acknowledges nothing, and the range can recall only once it is configured.
func TestQuotaWaitsForARevokedDelegationUnlessTheRangeWasRecovered(t *testing.T) {
	u := startDelegatedUpload(t)
	quota := &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, Quota: &pb.Quota{MaxBytes: 1 << 30}}}}
	applySuccessfully(t, u.store, "", &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}})
	require.Len(t, applySuccessfully(t, u.store, "", quota).Delegations, 1)
	applySuccessfully(t, u.store, "", &pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: 1 << 40}}})
	require.Empty(t, applySuccessfully(t, u.store, "", quota).Delegations)
}

// Lists of every length follow each other, so parts reach their packs both through the part log and past it.
func TestDelegatedPartsAreEqualOnAReplicaWithoutCaches(t *testing.T) {
	for seed := range uint64(20) {
		random, u := rand.New(rand.NewPCG(seed, 0)), &delegatedUpload{T: t, id: delegation.NewID(startUptime), hasRenewalTokens: true}
		u.store, u.restarted = newLockedBucket(t, objectstatetest.NewStore(t)), newLockedBucket(t, objectstatetest.NewStore(t))
		u.uploadID = u.applyCommand(objectstatetest.NewCreateUpload(makeTime(0), nil), &pb.DelegationChange{Next: makeDelegation(u.id)}).UploadId
		for range 8 {
			for range random.IntN(delegation.MaxPartCount - 1) {
				u.acknowledgePart()
			}
			_, isGranted := u.renewDelegation()
			require.True(t, isGranted)
		}
		u.acknowledgePart()
		listed := slices.Delete(slices.Clone(u.parts), 1, 1+random.IntN(2))
		require.Nil(t, u.applyCommand(objectstatetest.NewComplete(makeTime(0), u.uploadID, listed), u.makeEnd()).Error)
		for _, part := range u.parts {
			retry := objectstatetest.NewCommitPart(makeTime(0), u.uploadID, objectstatetest.NewPart(part.Number, 100, startUptime, testVolumeID))
			retry.Token = u.makeToken(part.Number)
			require.Equal(t, part.Md5, u.applyCommand(retry, nil).Part.GetMd5(), "part %d", part.Number)
		}
		u.parts = listed
		u.requireParts()
		columns := keys.SpaceObject.GetColumns()
		require.Equal(t, u.store.DumpRecords(columns...), u.restarted.DumpRecords(columns...))
	}
}

func TestFullDelegationsLeaveNoPartInTheLog(t *testing.T) {
	u := startDelegatedUpload(t)
	for range 3 {
		for range delegation.MaxPartCount - 2 {
			u.acknowledgePart()
		}
		u.renewDelegation()
		require.Zero(t, u.store.CountRecords(keys.ColumnPartLog))
	}
}
