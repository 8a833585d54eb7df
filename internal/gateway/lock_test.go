package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestDefaultRaisesNoRetentionChange(t *testing.T) {
	const governance, compliance = pb.RetentionMode_RETENTION_MODE_GOVERNANCE, pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	c, g := newFakeCluster(t)
	c.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled, config.DefaultRetention = true, &pb.DefaultRetention{Mode: compliance, Days: 30}
	})
	now := c.GetTime()
	makeRetention := func(mode pb.RetentionMode, dayCount uint32) *pb.Retention {
		return &pb.Retention{Mode: mode, RetainUntilUs: object.AddPeriod(now.WallUs, &pb.RetentionPeriod{Days: dayCount})}
	}
	expected, name := makeRetention(governance, 3), VersionName{ObjectName: testName}
	put := objectstatetest.NewPut(now, objectstatetest.NewPart(1, 0, now.UptimeUs, 1), &pb.ObjectAttributes{Retention: expected})
	require.Nil(t, c.store.ApplyCommand(c.makeKey(testName.Key), put).Error)
	for _, step := range []struct {
		mode              pb.RetentionMode
		dayCount          uint32
		bypass, isAllowed bool
	}{
		{governance, 4, false, true}, {governance, 3, true, false}, {governance, 5000, false, false}, {governance, 50, false, true},
		{governance, 40, true, true}, {compliance, 5000, true, false}, {compliance, 40, true, true},
	} {
		requested := makeRetention(step.mode, step.dayCount)
		if _, err := g.PutRetention(t.Context(), Caller{}, name, requested, step.bypass); step.isAllowed {
			require.NoError(t, err, "%+v", step)
			expected = requested
		} else {
			require.ErrorIs(t, err, object.AccessDenied, "%+v", step)
		}
		head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: name})
		require.NoError(t, err)
		require.True(t, expected.EqualVT(head.Version.Attributes.Retention), "%+v", step)
	}
}

func TestDateConditionsAfterAStepBack(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	// The cluster issued the dates from 600 s to 700 s, and stepped back at uptime 100 s.
	stepped := &pb.TimeSample{WallUs: 9000 * second, PastPeriods: []*pb.DatePeriod{
		{FirstWallUs: 600 * second, LastWallUs: 700 * second, EndUptimeUs: 100 * second},
	}}
	retracted := &pb.TimeSample{WallUs: 200 * second, RetractedWallUs: 700 * second}
	for name, test := range map[string]struct {
		sample                             *pb.TimeSample
		lastModified, createdUptime, date  int64
		expectsNotModified, expectsFailure bool
	}{
		"written after the step":            {stepped, 110, 110, 650, false, true},
		"written at the same date again":    {stepped, 650, 650, 650, false, true},
		"written before the step":           {stepped, 650, 50, 650, true, false},
		"date before the period":            {stepped, 110, 110, 110, true, false},
		"date after the period":             {stepped, 110, 110, 701, true, false},
		"cluster version 2, future date":    {retracted, 110, 110, 650, false, true},
		"cluster version 2, past date":      {retracted, 110, 110, 150, false, true},
		"cluster version 2, version's date": {retracted, 650, 50, 650, true, false},
	} {
		layout := &pb.QueryResult{Version: &pb.Version{LastModifiedUs: test.lastModified * second}, CreatedUptimeUs: test.createdUptime * second}
		date := test.date * second
		isNotModified, err := (&ReadConditions{IfModifiedSince: date}).evaluateVersion(layout, test.sample)
		require.NoError(t, err)
		require.Equal(t, test.expectsNotModified, isNotModified, name)
		_, err = (&ReadConditions{IfUnmodifiedSince: date}).evaluateVersion(layout, test.sample)
		require.Equal(t, test.expectsFailure, err != nil, name)
	}
}

func TestDateConditionsFollowTheLastChange(t *testing.T) {
	const second = int64(time.Second / time.Microsecond)
	// The date 100 s was also issued before a step back.
	sample := &pb.TimeSample{PastPeriods: []*pb.DatePeriod{{FirstWallUs: 100 * second, LastWallUs: 100 * second}}}
	layout := &pb.QueryResult{Version: &pb.Version{LastModifiedUs: 100*second + 7}, ChangedAtUs: 200*second + 7,
		DateUniqueness: pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE}
	for date, expected := range map[int64]bool{99: true, 100: false, 101: true, 200: true, 201: false} {
		require.Equal(t, expected, mayBeModifiedSince(date*second, layout, sample), "date %d", date)
	}
	layout.DateUniqueness = pb.DateUniqueness_DATE_UNIQUENESS_SHARED
	require.True(t, mayBeModifiedSince(100*second, layout, nil))
}

// repeatedDateCase is the history of a key that is written at a date that was issued before a step of the cluster time.
type repeatedDateCase struct {
	// deletionVersion, unless 0, is the cluster version at which an object with that date was deleted.
	deletionVersion clusterversion.Version
	// bucketOffset is the bucket's creation relative to that date. The step back ends an hour before the date.
	bucketOffset                                             time.Duration
	wasCorrected, hidesDowntime, stepsForward, expectsUnique bool
}

func (test repeatedDateCase) readWithOwnDate(t *testing.T) ObjectResult {
	c, g := newFakeCluster(t)
	c.buckets[testBucket] = &pb.Bucket{Name: testBucket, Id: object.NewRandomID(), Config: &pb.BucketConfig{}}
	c.changeConfig(func(*pb.BucketConfig) {})
	bucket, date := c.buckets[testBucket], c.GetTime().WallUs
	newPut := func() *pb.Command {
		return objectstatetest.NewPut(nil, objectstatetest.NewPart(1, 1, c.GetTime().UptimeUs, 1), nil)
	}
	applyAt := func(wall int64, version clusterversion.Version, command *pb.Command) {
		if command.Time, command.RequiredVersion = c.GetTime(), version; version >= clusterversion.Version4 {
			uptime := command.Time.UptimeUs
			command.CommitTime = &pb.CommitTime{SampleUptimeUs: uptime, LatestUptimeUs: uptime, EarliestWallUs: wall, LatestWallUs: wall}
		}
		require.Nil(t, c.store.ApplyCommand(keys.MakeObjectKey(bucket.Id, testName.Key), command).Error)
	}
	if test.deletionVersion != 0 {
		applyAt(date, test.deletionVersion, newPut())
		applyAt(date+time.Minute.Microseconds(), test.deletionVersion, objectstatetest.NewDelete(nil, nil))
	}
	bucket.CreatedAtUs, c.periodStartWall = date+test.bucketOffset.Microseconds(), date-time.Hour.Microseconds()
	if test.stepsForward {
		c.periodStartWall = date
	}
	c.pastPeriods = []*pb.DatePeriod{{
		LastWallUs: date + clock.PeriodMargin.Microseconds(), EndUptimeUs: c.GetTime().UptimeUs, WasCorrected: test.wasCorrected, HasUnmeasuredDowntime: test.hidesDowntime,
	}}
	applyAt(date, clusterversion.Version4, newPut())
	result, err := g.HeadObject(t.Context(), &GetObjectRequest{
		VersionName: VersionName{ObjectName: testName}, Conditions: ReadConditions{IfModifiedSince: time.UnixMicro(date).Truncate(time.Second).UnixMicro()},
	})
	require.NoError(t, err)
	return result
}

func TestDeletedObjectsDateIsNotUniqueAfterAStepBack(t *testing.T) {
	for name, test := range map[string]repeatedDateCase{
		"deleted key":              {deletionVersion: clusterversion.Version4, bucketOffset: -2 * time.Hour, wasCorrected: true},
		"step at a restart":        {deletionVersion: clusterversion.Version4, bucketOffset: -2 * time.Hour, hidesDowntime: true},
		"step at version 3":        {deletionVersion: clusterversion.Version3, bucketOffset: -2 * time.Hour},
		"recreated bucket":         {bucketOffset: time.Minute, wasCorrected: true},
		"recreated after the step": {bucketOffset: -time.Minute, wasCorrected: true},
		"new key":                  {bucketOffset: -2 * time.Hour, wasCorrected: true, expectsUnique: true},
		"new key after a restart":  {bucketOffset: -2 * time.Hour, hidesDowntime: true, expectsUnique: true},
		"only a stop":              {deletionVersion: clusterversion.Version4, bucketOffset: time.Minute, stepsForward: true, expectsUnique: true},
	} {
		t.Run(name, func(t *testing.T) {
			result := test.readWithOwnDate(t)
			require.Equal(t, test.expectsUnique, result.HasUniqueDate)
			require.Equal(t, test.expectsUnique, result.IsNotModified)
		})
	}
}

func TestKnownIssueStepBackRepeatsADateDeletedAtVersion3(t *testing.T) {
	result := repeatedDateCase{deletionVersion: clusterversion.Version3, bucketOffset: -2 * time.Hour, wasCorrected: true}.readWithOwnDate(t)
	knownissue.RequireSymptom(t, result.IsNotModified, "the date of an object that was deleted at cluster version 3 gets 304 after a step back")
}

func TestRetryOfARetentionChangeKeepsItsOutcomeDuringAnUpgrade(t *testing.T) {
	const governance, compliance = pb.RetentionMode_RETENTION_MODE_GOVERNANCE, pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	for name, beforeRetry := range map[string]func(*fakeCluster){
		"finalized":       func(c *fakeCluster) { c.isUpgrading = false },
		"default removed": func(c *fakeCluster) { c.changeConfig(func(config *pb.BucketConfig) { config.DefaultRetention = nil }) },
		"maximum lowered": func(c *fakeCluster) {
			c.changeConfig(func(config *pb.BucketConfig) {
				config.DefaultRetention.Days, config.MaxRetention = 5, &pb.RetentionPeriod{Days: 5}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, g := newFakeCluster(t)
			c.isUpgrading = true
			c.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled = true })
			putBytes(t, g, testName.Key, []byte("a"))
			c.changeConfig(func(config *pb.BucketConfig) {
				config.DefaultRetention = &pb.DefaultRetention{Mode: compliance, Days: 30}
			})
			retention := &pb.Retention{Mode: governance, RetainUntilUs: object.AddPeriod(c.GetTime().WallUs, &pb.RetentionPeriod{Days: 10})}
			_, err := g.PutRetention(t.Context(), testCaller, VersionName{ObjectName: testName}, retention, true)
			require.NoError(t, err)
			beforeRetry(c)
			_, err = g.PutRetention(t.Context(), testCaller, VersionName{ObjectName: testName}, retention, true)
			require.NoError(t, err)
		})
	}
}

func TestExemptKeyCannotCompleteAnOldUploadBelowTheDefault(t *testing.T) {
	cluster, g := newFakeCluster(t)
	const compliance = pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	cluster.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled, config.DefaultRetention = true, &pb.DefaultRetention{Mode: compliance, Years: 7}
	})
	// In the record, an exempt creator of cluster version 2 equals any creator of format 1.
	cluster.isUpgrading = true
	retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_GOVERNANCE, RetainUntilUs: cluster.GetTime().WallUs + time.Hour.Microseconds()}
	request := uploadOnePart(t, g, &CreateUploadRequest{
		Caller: Caller{MayConfigureLock: true}, ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: retention},
	}, "a")
	cluster.isUpgrading, request.MayConfigureLock = false, true
	_, err := g.CompleteUpload(t.Context(), request)
	require.ErrorIs(t, err, object.AccessDenied)
	request.MayConfigureLock = false
	result, err := g.CompleteUpload(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, compliance, result.Version.Attributes.Retention.Mode)
}

// makeSlowBody returns a body whose transfer takes duration.
func (c *fakeCluster) makeSlowBody(size int, duration time.Duration) Body {
	body := makeBody(generateBytes(size))
	body.Reader = &hookReader{Reader: body.Reader, hook: sync.OnceFunc(func() { c.uptime.Add(duration.Microseconds()) })}
	return body
}

func TestWriteThatOutlastsTheCommitFloorIsRefused(t *testing.T) {
	cluster, g := newFakeCluster(t)
	for _, size := range []int{1, object.ChunkSize + 1} {
		_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: cluster.makeSlowBody(size, testCommitFloor+time.Second)})
		require.ErrorIs(t, err, object.ServiceUnavailable)
	}
	require.Zero(t, countVersions(t, g))
}

func TestSlowBodyDoesNotLengthenItsLock(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled = true })
	putLocked := func(period time.Duration) string {
		signedAt := cluster.GetTime().WallUs
		retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: signedAt + period.Microseconds()}
		result, err := g.PutObject(t.Context(), &PutObjectRequest{
			Caller: Caller{SignedAt: signedAt}, ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: retention},
			Body: cluster.makeSlowBody(1, time.Hour),
		})
		require.NoError(t, err)
		return result.VersionID
	}
	putLocked(time.Minute) // This date passes during the transfer.
	versionID := putLocked(time.Hour + time.Minute)
	cluster.uptime.Add((59 * time.Second).Microseconds())
	_, err := deleteVersion(t, g, versionID)
	require.ErrorIs(t, err, object.AccessDenied)
	cluster.uptime.Add((2 * time.Second).Microseconds())
	_, err = deleteVersion(t, g, versionID)
	require.NoError(t, err)
}
