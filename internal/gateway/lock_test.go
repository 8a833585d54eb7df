package gateway

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

// The record does not show whether the request extends or shortens the one that the default has raised.
func TestLockRaisedBeforeVersion3RefusesAnEarlierDate(t *testing.T) {
	cluster, g := newFakeCluster(t)
	const compliance = pb.RetentionMode_RETENTION_MODE_COMPLIANCE
	cluster.changeConfig(func(config *pb.BucketConfig) {
		config.IsLockEnabled, config.DefaultRetention = true, &pb.DefaultRetention{Mode: compliance, Days: 30}
	})
	makeRetention := func(dayCount int64) *pb.Retention {
		return &pb.Retention{Mode: compliance, RetainUntilUs: cluster.GetTime().WallUs + dayCount*24*time.Hour.Microseconds()}
	}
	cluster.isUpgrading = true
	_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: makeRetention(7)}, Body: makeBody(nil)})
	require.NoError(t, err)
	cluster.isUpgrading = false
	_, err = g.PutRetention(t.Context(), Caller{}, currentTestVersion, makeRetention(8), false)
	require.ErrorIs(t, err, object.AccessDenied)
	_, err = g.PutRetention(t.Context(), Caller{}, currentTestVersion, makeRetention(31), false)
	require.NoError(t, err)
}

type delayedReader struct {
	io.Reader
	beforeRead func()
	once       sync.Once
}

func (r *delayedReader) Read(content []byte) (int, error) {
	r.once.Do(r.beforeRead)
	return r.Reader.Read(content)
}

func TestMinimumRetentionCountsFromTheStartOfAPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, g := newFakeCluster(t)
		minimum := &pb.RetentionPeriod{Days: 30}
		c.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled, config.MinRetention = true, minimum })
		putLockedObject := func(transferDuration, shortfall time.Duration) error {
			body := makeBody(generateBytes(1 << 20))
			body.Reader = &delayedReader{Reader: body.Reader, beforeRead: func() {
				time.Sleep(transferDuration)
				c.uptime.Add(transferDuration.Microseconds())
			}}
			retainUntil := object.AddPeriod(c.GetTime().WallUs, minimum) - shortfall.Microseconds()
			retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: retainUntil}
			_, err := g.PutObject(t.Context(), &PutObjectRequest{
				Caller: Caller{ArrivedAt: time.Now()}, ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: retention}, Body: body,
			})
			return err
		}
		require.NoError(t, putLockedObject(time.Hour, 0))
		require.ErrorIs(t, putLockedObject(time.Hour, 16*time.Minute), object.AccessDenied)
		require.ErrorIs(t, putLockedObject(0, 16*time.Minute), object.AccessDenied)
	})
}
