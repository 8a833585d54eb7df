package systemstate

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (r *testRange) beginChange(request *pb.BeginBucketChange) (*pb.SystemResult, error) {
	if request.Change.RequestId == nil {
		request.Change.RequestId = []byte(rand.Text())
	}
	if request.NewBucketId == 0 {
		request.NewBucketId = object.NewRandomID()
	}
	return r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_BeginBucketChange{BeginBucketChange: request}})
}

func (r *testRange) advanceChange(pending *pb.PendingBucketChange, isNotEmpty bool) *pb.PendingBucketChange {
	result, _ := r.applyCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_AdvanceBucketChange{AdvanceBucketChange: &pb.AdvanceBucketChange{
		Name: pending.Target.Name, BucketId: pending.Target.Id, Generation: pending.Target.Config.Generation, IsNotEmpty: isNotEmpty,
	}}})
	return result.PendingChange
}

func (r *testRange) runChange(request *pb.BeginBucketChange) (*pb.Bucket, error) {
	for {
		result, err := r.beginChange(request)
		if err != nil {
			return nil, err
		}
		if result.PendingChange == nil {
			return result.Buckets[0], nil
		}
		r.advanceChange(result.PendingChange, false)
	}
}

func (r *testRange) getBucket() (*pb.Bucket, error) {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: "b"}, IncludesTags: true, IncludesLifecycle: true}
	result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), query)
	if err != nil {
		return nil, err
	}
	return result.Buckets[0], nil
}

func makeCreate(name string) *pb.BeginBucketChange {
	return &pb.BeginBucketChange{Change: &pb.BucketChange{Name: name, Change: &pb.BucketChange_Create{Create: &pb.CreateBucket{}}}}
}

func makeDelete() *pb.BeginBucketChange {
	return &pb.BeginBucketChange{Change: &pb.BucketChange{Name: "b", Change: &pb.BucketChange_Delete{Delete: true}}}
}

func TestBucketIsPublishedOnlyAfterItsRangesAreConfigured(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	result, err := r.beginChange(create)
	require.NoError(t, err)
	_, err = r.getBucket()
	require.ErrorIs(t, err, object.NoSuchBucket)
	queued, err := r.beginChange(makeDelete())
	require.NoError(t, err)
	require.True(t, queued.PendingChange.EqualVT(result.PendingChange))

	require.Nil(t, r.advanceChange(result.PendingChange, false))
	published, err := r.getBucket()
	require.NoError(t, err)
	_, err = r.runChange(makeCreate("b"))
	require.ErrorIs(t, err, object.BucketAlreadyOwnedByYou)

	_, err = r.runChange(makeDelete())
	require.NoError(t, err)
	replayed, err := r.runChange(create)
	require.NoError(t, err)
	require.True(t, replayed.EqualVT(published))
	_, err = r.getBucket()
	require.ErrorIs(t, err, object.NoSuchBucket, "a delayed duplicate must not create the bucket again")

	reuse := makeCreate("other")
	reuse.NewBucketId = published.Id
	_, err = r.runChange(reuse)
	require.ErrorIs(t, err, object.SlowDown)
}

// If a late "every range is frozen" counted after the unfreeze had begun, a bucket that accepts
// writes again would be deleted.
func TestFreezeIsDecidedOnce(t *testing.T) {
	r, request := newTestRange(t), makeDelete()
	_, err := r.runChange(makeCreate("b"))
	require.NoError(t, err)
	result, err := r.beginChange(request)
	require.NoError(t, err)
	freeze := result.PendingChange
	unfreeze := r.advanceChange(freeze, true)
	require.True(t, unfreeze.Target.Config.EqualVT(&pb.BucketConfig{Generation: 3}))
	require.True(t, unfreeze.EqualVT(r.advanceChange(freeze, false)))
	_, err = r.runChange(request)
	require.ErrorIs(t, err, object.BucketNotEmpty)

	result, err = r.beginChange(makeDelete())
	require.NoError(t, err)
	require.True(t, result.PendingChange.Target.Config.EqualVT(&pb.BucketConfig{Generation: 4, State: pb.BucketState_BUCKET_STATE_FROZEN}))
	require.True(t, result.PendingChange.EqualVT(r.advanceChange(unfreeze, false)))
}

func TestVersioningAndLockRules(t *testing.T) {
	r := newTestRange(t)
	setVersioning := func(versioning pb.Versioning) *pb.BucketChange {
		return &pb.BucketChange{Change: &pb.BucketChange_SetVersioning{SetVersioning: versioning}}
	}
	setLock := func(days, years uint32) *pb.BucketChange {
		retention := &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: days, Years: years}
		return &pb.BucketChange{Change: &pb.BucketChange_SetObjectLock{SetObjectLock: &pb.SetObjectLock{DefaultRetention: retention}}}
	}
	for index, step := range []struct {
		change   *pb.BucketChange
		expected error
	}{
		{setVersioning(pb.Versioning_VERSIONING_ENABLED), object.NoSuchBucket},
		{makeCreate("b").Change, nil},
		{setLock(1, 0), object.InvalidBucketState},
		{setVersioning(pb.Versioning_VERSIONING_SUSPENDED), nil},
		{setLock(1, 0), object.InvalidBucketState},
		{setVersioning(pb.Versioning_VERSIONING_NEVER_ENABLED), object.InvalidArgument},
		{setVersioning(pb.Versioning_VERSIONING_ENABLED), nil},
		{setLock(1, 1), object.InvalidArgument},
		{setLock(0, 7), nil},
		{setVersioning(pb.Versioning_VERSIONING_SUSPENDED), object.InvalidBucketState},
	} {
		step.change.Name = "b"
		_, err := r.runChange(&pb.BeginBucketChange{Change: step.change})
		require.ErrorIs(t, err, step.expected, "step %d", index)
	}
	bucket, err := r.getBucket()
	require.NoError(t, err)
	require.EqualValues(t, 7, bucket.Config.DefaultRetention.Years)
	require.Equal(t, pb.Versioning_VERSIONING_ENABLED, bucket.Config.Versioning)
}

func TestLifecycleDateSurvivesAClockJump(t *testing.T) {
	r := newTestRange(t)
	_, err := r.runChange(makeCreate("b"))
	require.NoError(t, err)
	getDeadline := func(ruleID string, now *pb.CommandTime) int64 {
		lifecycle := &pb.Lifecycle{Rules: []*pb.LifecycleRule{{Id: ruleID, ExpirationDateUs: 5000}}}
		_, err := r.runChange(&pb.BeginBucketChange{
			Change: &pb.BucketChange{Name: "b", Change: &pb.BucketChange_SetLifecycle{SetLifecycle: lifecycle}}, Time: now,
		})
		require.NoError(t, err)
		bucket, err := r.getBucket()
		require.NoError(t, err)
		return bucket.Config.Lifecycle.Rules[0].ExpirationUptimeUs
	}
	require.EqualValues(t, 4105, getDeadline("a", &pb.CommandTime{WallUs: 1000, UptimeUs: 100, ElapsedUs: 5}))
	require.EqualValues(t, 4105, getDeadline("a", &pb.CommandTime{WallUs: 9000, UptimeUs: 200, SignedAtUs: 9000}))
	require.EqualValues(t, 4100, getDeadline("b", &pb.CommandTime{WallUs: 9000, UptimeUs: 300, SignedAtUs: 1200}))
	require.EqualValues(t, 400, getDeadline("c", &pb.CommandTime{WallUs: 9000, UptimeUs: 400, SignedAtUs: 9000}))
	require.EqualValues(t, 4500, getDeadline("d", &pb.CommandTime{WallUs: 9000, UptimeUs: 500, SignedAtUs: 9000, UnverifiedOffsetUs: 8000}))
}

func TestBucketsAreListedInPages(t *testing.T) {
	r := newTestRange(t)
	for _, name := range []string{"b", "ab", "a", "a-b"} {
		_, err := r.runChange(makeCreate(name))
		require.NoError(t, err)
	}
	_, err := r.beginChange(makeCreate("aa"))
	require.NoError(t, err)
	result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(),
		&pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: &pb.ListBuckets{AfterName: "a", Limit: 2}}})
	require.NoError(t, err)
	require.Len(t, result.Buckets, 2)
	require.Equal(t, []string{"a-b", "ab"}, []string{result.Buckets[0].Name, result.Buckets[1].Name})
}

func TestOutcomeQueryReturnsTheSignedDateOfAToken(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	_, err := r.applyCommand(&pb.SystemCommand{
		RequiredVersion: clusterversion.Version4, Operation: &pb.SystemCommand_RaiseClusterVersion{RaiseClusterVersion: clusterversion.Version4},
	})
	require.NoError(t, err)
	create.Requester = &pb.BucketRequester{}
	create.Change.TokenId, create.Change.SignedAtUs, create.Change.ClockOffsetUs = []byte("token"), 7, -3
	_, err = r.beginChange(create)
	require.NoError(t, err)
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_FindOutcome{FindOutcome: create.Change.TokenId}}
	result, err := r.runQuery(keys.SpaceSystem.GetSpan(), keys.MakeSystemKey(), query)
	require.NoError(t, err)
	require.Equal(t, []int64{7, -3}, []int64{result.TokenSignedAtUs, result.TokenClockOffsetUs})
}

func TestBucketChangeNeedsItsExpectedSettings(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	create.Change.GetCreate().IsLockEnabled = true
	_, err := r.runChange(create)
	require.NoError(t, err)
	setDefault := func(dayCount uint32, expected *pb.BucketConfig) error {
		lock := &pb.SetObjectLock{DefaultRetention: &pb.DefaultRetention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, Days: dayCount}}
		change := &pb.BucketChange{Name: "b", Change: &pb.BucketChange_SetObjectLock{SetObjectLock: lock}, ExpectedSettings: expected}
		_, err := r.runChange(&pb.BeginBucketChange{Change: change})
		return err
	}
	original := &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED}
	require.ErrorIs(t, setDefault(1, &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_SUSPENDED}), object.Conflict)
	require.NoError(t, setDefault(2, original))
	require.ErrorIs(t, setDefault(3, original), object.Conflict)
	bucket, err := r.getBucket()
	require.NoError(t, err)
	require.EqualValues(t, 2, bucket.Config.DefaultRetention.Days)
}

func TestBucketChangeNeedsItsExpectedMaximum(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	create.Change.GetCreate().IsLockEnabled = true
	_, err := r.runChange(create)
	require.NoError(t, err)
	setMaximum := func(dayCount uint32, expected *pb.RetentionPeriod) error {
		_, err := r.runChange(&pb.BeginBucketChange{Change: &pb.BucketChange{
			Name: "b", Change: &pb.BucketChange_SetMaxRetention{SetMaxRetention: &pb.RetentionPeriod{Days: dayCount}},
			ExpectedSettings: &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED, MaxRetention: expected},
		}})
		return err
	}
	implicit := object.GetMaxRetention(nil)
	require.NoError(t, setMaximum(1, implicit))
	require.ErrorIs(t, setMaximum(2, implicit), object.Conflict)
	require.NoError(t, setMaximum(3, &pb.RetentionPeriod{Days: 1}))
}

func TestPassOfAnImportMustKnowOfAClientsSetting(t *testing.T) {
	r, create := newTestRange(t), makeCreate("b")
	create.Change.GetCreate().Versioning = pb.Versioning_VERSIONING_ENABLED
	create.Change.GetCreate().Link = &pb.Link{Id: 1, Role: pb.LinkRole_LINK_ROLE_SECONDARY, Import: &pb.Import{Phase: pb.ImportPhase_IMPORT_PHASE_COPYING}}
	_, err := r.runChange(create)
	require.NoError(t, err)
	enableVersioning := func(expected *pb.BucketConfig) error {
		change := &pb.BucketChange_SetVersioning{SetVersioning: pb.Versioning_VERSIONING_ENABLED}
		_, err := r.runChange(&pb.BeginBucketChange{Change: &pb.BucketChange{Name: "b", Change: change, ExpectedSettings: expected}})
		return err
	}
	expected := &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED, Link: &pb.Link{Import: &pb.Import{}}}
	require.NoError(t, enableVersioning(expected))
	require.NoError(t, enableVersioning(expected), "a pass is no client")
	require.NoError(t, enableVersioning(nil))
	require.ErrorIs(t, enableVersioning(expected), object.Conflict)
}
