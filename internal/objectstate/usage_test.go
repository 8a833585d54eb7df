package objectstate_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func sumUsage(t testing.TB, store *objectstatetest.Store, span keys.Span) *metadataclient.UsageSums {
	sums, err := metadataclient.SumUsage(t.Context(), func(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
		return store.RunQuery(key, query), nil
	}, []keys.Span{span})
	require.NoError(t, err)
	return sums
}

func backfillUsage(t testing.TB, store *objectstatetest.Store, key keys.RangeKey) {
	command := &pb.Command{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_BackfillUsage{BackfillUsage: &pb.Empty{}}}
	require.Nil(t, store.ApplyCommand(key, command).Error)
}

// requireListedUsage compares the counters of a bucket with its full listings, and reports false if they are incomplete.
func requireListedUsage(t testing.TB, store *objectstatetest.Store, bucketID uint64) (isComplete bool) {
	sums := sumUsage(t, store, keys.GetBucketSpan(bucketID))
	if len(sums.IncompleteSpans) > 0 {
		return false
	}
	listEntries := func(kind pb.ListKind) []*pb.ListEntry { return listAllEntries(t, store, bucketID, kind) }
	actual := sums.Buckets[bucketID]
	expected := &pb.Usage{BucketId: bucketID, ObjectCount: int64(len(listEntries(pb.ListKind_LIST_KIND_OBJECTS)))}
	for _, entry := range listEntries(pb.ListKind_LIST_KIND_VERSIONS) {
		if entry.IsDeleteMarker {
			expected.DeleteMarkerCount++
			continue
		}
		expected.VersionCount, expected.VersionBytes = expected.VersionCount+1, expected.VersionBytes+entry.Size
		require.GreaterOrEqual(t, actual.GetLastWriteUs(), entry.LastModifiedUs)
	}
	for _, entry := range listEntries(pb.ListKind_LIST_KIND_UPLOADS) {
		expected.UploadCount++
		query := &pb.Query{Operation: &pb.Query_GetParts{GetParts: &pb.GetParts{ContentId: entry.UploadId, MaxParts: 10_000}}}
		for _, part := range store.RunQuery(keys.MakeObjectKey(bucketID, entry.Key), query).Parts {
			expected.UploadBytes += part.Size
		}
	}
	if expected.LastWriteUs = actual.GetLastWriteUs(); actual == nil {
		actual = &pb.Usage{BucketId: bucketID}
	}
	require.True(t, expected.EqualVT(actual), "expected usage %v, actual %v", expected, actual)
	return true
}

// verifyUsage backfills one random range, and compares each bucket whose counters are complete.
func (s *simulation) verifyUsage() {
	key := pickOne(s.random, s.store.ListSpans()...).Start
	s.forEachStore(func(store *objectstatetest.Store) { backfillUsage(s.t, store, key) })
	for _, bucket := range s.buckets {
		requireListedUsage(s.t, s.store, bucket.id)
	}
}

func (s *simulation) verifyFinalUsage() {
	s.forEachStore(func(store *objectstatetest.Store) {
		for _, span := range store.ListSpans() {
			backfillUsage(s.t, store, span.Start)
		}
		for _, bucket := range s.buckets {
			require.True(s.t, requireListedUsage(s.t, store, bucket.id))
		}
	})
}

// TestBackfillUnderWritesAndSplits changes records on both sides of the cursor between the steps of a backfill.
func TestBackfillUnderWritesAndSplits(t *testing.T) {
	const keyCount = 9000
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 1))
		store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_SUSPENDED})
		uploadIDs := map[string][]byte{}
		makeCommand := func(name string, choice int) *pb.Command {
			part := objectstatetest.NewPart(1, 1+random.Int64N(100), startUptime, testVolumeID)
			switch {
			case choice == 0:
				return objectstatetest.NewPut(makeTime(0), part, nil)
			case choice == 1:
				return &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
			case choice == 2:
				return &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{Version: &pb.VersionID{IsNull: true}}}}
			case uploadIDs[name] == nil:
				return objectstatetest.NewCreateUpload(makeTime(0), nil)
			case choice == 3:
				return objectstatetest.NewAbort(makeTime(0), uploadIDs[name])
			}
			return objectstatetest.NewCommitPart(makeTime(0), uploadIDs[name], part)
		}
		for _, choice := range []int{0, 4, 4} {
			for index := range keyCount {
				name := fmt.Sprint(index)
				command := makeCommand(name, choice)
				command.RequiredVersion = clusterversion.Version2
				if uploadID := applySuccessfully(t, store, name, command).UploadId; uploadID != nil {
					uploadIDs[name] = uploadID
				}
			}
		}
		require.Empty(t, store.DumpRecords(keys.ColumnUsage, keys.ColumnUsageLog), "cluster version 2 has no counters")
		stepCount := 0
		for ; !requireListedUsage(t, store, testBucketID); stepCount++ {
			backfillUsage(t, store, pickOne(random, store.ListSpans()...).Start)
			applyInBatches(t, store, 300, func(int) (string, *pb.Command) {
				name := fmt.Sprint(random.IntN(keyCount))
				return name, makeCommand(name, random.IntN(5))
			})
			if stepCount == int(2*seed) {
				store.SplitRange(makeKey(fmt.Sprint(random.IntN(keyCount))))
			}
			store.RecreateMachines()
		}
		require.Greater(t, stepCount, 5)
	}
}

func TestEntryWritesOneUsageRecordForAllBuckets(t *testing.T) {
	const bucketCount = 5000
	store := objectstatetest.NewStore(t)
	var requests []objectstatetest.Request
	for id := range uint64(bucketCount) {
		require.Nil(t, store.ConfigureBucket(id, &pb.BucketConfig{Generation: 1}))
		requests = append(requests, objectstatetest.NewRequest(t, keys.MakeObjectKey(id, "a"), objectstatetest.NewCreateUpload(makeTime(0), nil)))
	}
	store.ApplyBatch(requests...)
	require.Len(t, store.DumpRecords(keys.ColumnUsage, keys.ColumnUsageLog), 1)
	store.WriteOutPartLogs()
	store.ApplyBatch(requests...)
	sums := sumUsage(t, store, keys.SpaceObject.GetSpan())
	require.Len(t, sums.Buckets, bucketCount)
	for _, usage := range sums.Buckets {
		require.EqualValues(t, 2, usage.UploadCount)
	}
}

func TestEncodeStatePanicsWithUnstoredUsageChanges(t *testing.T) {
	store := objectstatetest.NewStore(t)
	require.Nil(t, store.ConfigureBucket(1, &pb.BucketConfig{Generation: 1}))
	machine, err := objectstate.NewMachine(keys.SpaceObject.GetSpan(), nil)
	require.NoError(t, err)
	batch := store.DB.NewIndexedBatch()
	defer batch.Close()
	request := objectstatetest.NewRequest(t, keys.MakeObjectKey(1, "a"), objectstatetest.NewCreateUpload(makeTime(0), nil))
	_, err = machine.Apply(batch, request.Key, request.Command, false)
	require.NoError(t, err)
	require.Panics(t, func() { machine.EncodeState() })
	require.NoError(t, machine.FinishEntry(batch))
	require.NotEmpty(t, machine.EncodeState())
}

func listAllEntries(t testing.TB, store *objectstatetest.Store, bucketID uint64, kind pb.ListKind) (entries []*pb.ListEntry) {
	for key, request := keys.MakeObjectKey(bucketID, ""), (&pb.List{Kind: kind, Limit: 1000}); ; {
		page, failure := store.ListPage(key, request)
		require.Nil(t, failure)
		if entries = append(entries, page...); len(page) < int(request.Limit) {
			return entries
		}
		last := page[len(page)-1]
		key, request.AfterUploadId = keys.MakeObjectKey(bucketID, last.Key), last.UploadId
		switch kind {
		case pb.ListKind_LIST_KIND_OBJECTS:
			key = append(key, 0)
		case pb.ListKind_LIST_KIND_VERSIONS:
			request.AfterVersion = &pb.VersionID{Sequence: last.Sequence}
		}
	}
}
