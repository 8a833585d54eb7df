package systemstate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeChange(change *pb.BucketChange) *pb.BeginBucketChange {
	change.Name = "b"
	return &pb.BeginBucketChange{Change: change}
}

func (r *testRange) runChanges(requests ...*pb.BeginBucketChange) {
	for _, request := range requests {
		_, err := r.runChange(request)
		require.NoError(r, err)
	}
}

// addGrant grants actions on bucket "b" to the key with this ID, which it creates if needed.
func (r *testRange) addGrant(id string, actions ...string) {
	_, err := r.changeKey("", &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: &pb.AccessKey{Id: id, Secret: "12345678"}}})
	require.NoError(r, err)
	_, err = r.changeKey("", &pb.AccessKeyChange{Id: id, Change: &pb.AccessKeyChange_Grant{Grant: &pb.Grant{Bucket: "b", Actions: actions}}})
	require.NoError(r, err)
}

func (r *testRange) listGrants() (lines []string) {
	accessKeys, err := ReadAccessKeys(r.openView(keys.SpaceSystem.GetSpan()))
	require.NoError(r, err)
	for _, key := range accessKeys {
		for _, grant := range key.Grants {
			lines = append(lines, fmt.Sprint(key.Id, grant.Actions))
		}
	}
	return lines
}

func (r *testRange) querySystem(query *pb.SystemQuery) *pb.SystemResult {
	result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), query)
	require.NoError(r, err)
	return result
}

func (r *testRange) getStoredSize() (size int) {
	iterator := r.openView(keys.SpaceSystem.GetSpan()).Iterator
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		size += len(iterator.Key()) + len(iterator.Value())
	}
	return size
}

func TestLargeConfigurationStaysOutOfPagesAndOutcomes(t *testing.T) {
	lifecycle, tags := &pb.Lifecycle{}, &pb.AttributeList{}
	for index := range 1000 {
		lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000))})
	}
	for index := range 50 {
		tags.Attributes = append(tags.Attributes, &pb.Attribute{Name: fmt.Sprint(index), Value: make([]byte, 256)})
	}
	for _, isFormat1 := range []bool{false, true} {
		r := openTestRange(t, isFormat1)
		r.runChanges(makeCreate("b"), makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}),
			makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetTags{SetTags: tags}}))
		original, err := r.getBucket()
		require.NoError(t, err)
		r.isFormat1 = false
		r.beginTerm(2)
		converted, err := r.getBucket()
		require.NoError(t, err)
		require.True(t, original.EqualVT(converted))

		sizeBefore := r.getStoredSize()
		for index := range 10 {
			r.runChanges(makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetTags{SetTags: tags}}),
				makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning(1 + index%2)}}))
		}
		require.Less(t, r.getStoredSize()-sizeBefore, 20*200)
		require.Less(t, r.querySystem(&pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "b"}}).SizeVT(), 200)
		require.Less(t, r.querySystem(&pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: &pb.ListBuckets{}}}).SizeVT(), 200)
		changed, err := r.getBucket()
		require.NoError(t, err)
		require.True(t, changed.Config.Lifecycle.EqualVT(lifecycle))
		require.Len(t, changed.Tags, len(tags.Attributes))

		r.runChanges(makeDelete(), makeCreate("b"))
		recreated, err := r.getBucket()
		require.NoError(t, err)
		require.Less(t, recreated.SizeVT(), 200)
	}
}

func TestBucketListingIsSelectedInTheRange(t *testing.T) {
	r := newTestRange(t)
	r.runChanges(makeCreate("a"), makeCreate("ab"), makeCreate("abc"), makeCreate("ac"), makeCreate("b"))
	for expected, list := range map[string]*pb.ListBuckets{
		"ab abc": {Prefix: "ab", AfterName: "a"},
		"abc ac": {Prefix: "a", AfterName: "ab"},
		"":       {Prefix: "a", AfterName: "ad"},
		"ab b":   {Names: []string{"a", "ab", "absent", "b"}, AfterName: "a"},
		"ab":     {Names: []string{"a", "ab", "abc", "b"}, Prefix: "ab", Limit: 1},
	} {
		var names []string
		for _, bucket := range r.querySystem(&pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: list}}).Buckets {
			names = append(names, bucket.Name)
		}
		require.Equal(t, expected, strings.Join(names, " "))
	}
}

func TestGrantsEndWhenTheirBucketIsDeleted(t *testing.T) {
	for _, isFormat1 := range []bool{false, true} {
		r := openTestRange(t, isFormat1)
		r.addGrant("agent", "write")
		r.addGrant("owner", "create-bucket", "write")
		r.runChanges(makeCreate("b"))
		r.isFormat1 = false
		staleVersion := r.beginTerm(2).ConfigVersion

		failed, err := r.beginChange(makeDelete())
		require.NoError(t, err)
		r.advanceChange(r.advanceChange(failed.PendingChange, true), false)
		require.Len(t, r.listGrants(), 2, "the bucket was not empty")
		r.runChanges(makeDelete(), makeCreate("b"))
		require.Equal(t, []string{"owner[create-bucket write]"}, r.listGrants())

		deletion := makeDelete()
		deletion.Change.ConfigVersion = staleVersion
		_, err = r.runChange(deletion)
		require.ErrorIs(t, err, object.AccessDenied)
		deletion = makeDelete()
		deletion.Change.ConfigVersion = r.beginTerm(3).ConfigVersion
		r.runChanges(deletion)
	}
}

func TestGrantThatOutlivedItsBucketInFormat1OpensNoOther(t *testing.T) {
	for _, expected := range [][]string{nil, {"agent[read]"}} {
		r := openTestRange(t, true)
		r.addGrant("agent", "write")
		r.runChanges(makeCreate("b"), makeDelete())
		require.Len(t, r.listGrants(), 1)
		r.isFormat1 = false
		staleVersion := r.beginTerm(2).ConfigVersion
		if expected != nil {
			r.addGrant("agent", "read")
		}
		bucket, err := r.runChange(makeCreate("b"))
		require.NoError(t, err)
		require.Equal(t, expected, r.listGrants())
		require.Greater(t, bucket.MinConfigVersion, staleVersion)
	}
}

func TestMaxRetentionIsNotSetBelowTheDefault(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	create.Change.GetCreate().IsLockEnabled = true
	lock := &pb.SetObjectLock{DefaultRetention: &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Years: 7}}
	r.runChanges(create, makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetObjectLock{SetObjectLock: lock}}))
	for dayCount, expected := range map[uint32]error{2556: object.InvalidArgument, 2557: nil, 0: nil} {
		change := &pb.BucketChange_SetMaxRetention{SetMaxRetention: &pb.RetentionPeriod{Days: dayCount}}
		_, err := r.runChange(makeChange(&pb.BucketChange{Change: change}))
		require.ErrorIs(t, err, expected)
	}
}

func TestBucketQueryReportsThePendingConfiguration(t *testing.T) {
	r := newTestRange(t)
	r.runChanges(makeCreate("b"))
	lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: "a", ExpirationDays: 1}}}
	begun, err := r.beginChange(makeChange(&pb.BucketChange{Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}))
	require.NoError(t, err)
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "b"}, IncludesLifecycle: true, IncludesPendingChange: true}
	result := r.querySystem(query)
	require.Nil(t, result.Buckets[0].Config.Lifecycle)
	require.True(t, lifecycle.EqualVT(result.PendingChange.GetTarget().GetConfig().GetLifecycle()))
	r.advanceChange(begun.PendingChange, false)
	require.Nil(t, r.querySystem(query).PendingChange)
}

func TestMissingBucketNamesItsPredecessor(t *testing.T) {
	r := newTestRange(t)
	deleted, err := r.runChange(makeCreate("b"))
	require.NoError(t, err)
	r.runChanges(makeDelete())
	// The second query follows the beginning of a creation.
	for range 2 {
		result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "b"}})
		require.ErrorIs(t, err, object.NoSuchBucket)
		require.Equal(t, deleted.Id, result.DeletedBucketId)
		_, err = r.beginChange(makeCreate("b"))
		require.NoError(t, err)
	}
}

func newRangeAtVersion(t *testing.T, version clusterversion.Version) *testRange {
	r := newVersion3Range(t)
	_, err := r.applyCommand(&pb.SystemCommand{RequiredVersion: version, Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: version}})
	require.NoError(t, err)
	return r
}

// A replica of version 5 applies the same commands, and would diverge.
func TestBucketHasNoPredecessorsAtVersion5(t *testing.T) {
	r := newRangeAtVersion(t, clusterversion.Version5)
	r.runChanges(withRequester("root", makeCreate("b")), withRequester("root", makeDelete()))
	bucket, err := r.runChange(withRequester("root", makeCreate("b")))
	require.NoError(t, err)
	require.Empty(t, bucket.PredecessorIds)
}

func TestPredecessorsLastUntilTheInheritanceEnds(t *testing.T) {
	r := newRangeAtVersion(t, clusterversion.Version6)
	var err error
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "b"}}
	endInheritance := func(id uint64) {
		_, err := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_EndInheritance{EndInheritance: &pb.Bucket{Name: "b", Id: id}}})
		require.NoError(t, err)
	}
	var ids []uint64
	for range 2 {
		bucket, err := r.runChange(withRequester("root", makeCreate("b")))
		require.NoError(t, err)
		ids = append([]uint64{bucket.Id}, ids...)
		r.runChanges(withRequester("root", makeDelete()))
	}
	// The second query follows the beginning of a creation.
	var begun *pb.SystemResult
	for range 2 {
		result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), query)
		require.ErrorIs(t, err, object.NoSuchBucket)
		require.Equal(t, ids, append([]uint64{result.DeletedBucketId}, result.DeletedPredecessorIds...))
		begun, err = r.beginChange(withRequester("root", makeCreate("b")))
		require.NoError(t, err)
	}
	r.advanceChange(begun.PendingChange, false)
	endInheritance(ids[0])
	require.Equal(t, ids, r.querySystem(query).Buckets[0].PredecessorIds, "the delayed command of a former bucket ends nothing")

	begun, err = r.beginChange(&pb.BeginBucketChange{Requester: &pb.BucketRequester{},
		Change: &pb.BucketChange{Name: "b", Change: &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED}}})
	require.NoError(t, err)
	endInheritance(begun.PendingChange.Target.Id)
	r.advanceChange(begun.PendingChange, false)
	require.Empty(t, r.querySystem(query).Buckets[0].PredecessorIds)
}
