package operator

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// The statuses of a request with If-Modified-Since, and of one with If-Unmodified-Since.
var (
	unchangedStatuses = [2]int{http.StatusNotModified, http.StatusOK}
	modifiedStatuses  = [2]int{http.StatusOK, http.StatusPreconditionFailed}
)

// clockedCluster is a cluster whose nodes share an offset of their wall clocks.
type clockedCluster struct {
	*failureFixture
	offsetFile string
}

func startClockedCluster(t *testing.T) *clockedCluster {
	offsetFile := filepath.Join(t.TempDir(), "offset")
	options := devtest.Options{Environment: []string{clockOffsetVariable + "=" + offsetFile}}
	return &clockedCluster{startFailureFixtureWithOptions(t, options), offsetFile}
}

func (c *clockedCluster) setClocks(offset time.Duration) {
	require.NoError(c, os.WriteFile(c.offsetFile, []byte(offset.String()), 0o600))
}

// stepTime moves the clocks and the cluster time to offset.
func (c *clockedCluster) stepTime(offset time.Duration) {
	c.setClocks(offset)
	waitUntil(c.T, "the cluster time follows the clocks", func() bool {
		// The confirmation is refused, or moves nothing, until the nodes have reported their new clocks.
		_, _ = c.cluster.Admin.ConfirmClock(c.Context(), time.Now().Add(offset), false)
		return time.Until(c.getStatus().ClusterTime.Add(-offset)).Abs() < 5*time.Second
	})
}

func (c *clockedCluster) waitForClusterTime(expected time.Time) {
	waitUntil(c.T, "the cluster time reaches "+expected.String(), func() bool { return c.getStatus().ClusterTime.After(expected) })
}

// writeObject returns the LastModified.
func (c *clockedCluster) writeObject(key, content string) time.Time {
	require.NoError(c, putObject(c.Context(), c.client, key, content))
	head, err := c.client.HeadObject(c.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	require.NoError(c, err)
	return *head.LastModified
}

func (c *clockedCluster) getConditionStatuses(key string, date time.Time) (statuses [2]int) {
	for index, input := range []*s3.HeadObjectInput{{IfModifiedSince: &date}, {IfUnmodifiedSince: &date}} {
		input.Bucket, input.Key, statuses[index] = new(bucket), &key, http.StatusOK
		_, err := c.client.HeadObject(c.Context(), input)
		if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
			statuses[index] = response.HTTPStatusCode()
		} else {
			require.NoError(c, err)
		}
	}
	return statuses
}

func (c *clockedCluster) makeRollbackCommand(timeFlag string, rollbackTime time.Time, flags ...string) []string {
	command := []string{"bucket", "rollback", bucket, "--dir", c.cluster.Directory, "--prefix", "manifest", "--yes"}
	return append(append(command, timeFlag, rollbackTime.Format(time.RFC3339Nano)), flags...)
}

// markTime returns a cluster time that follows every earlier write, and precedes every later one.
func (c *clockedCluster) markTime() time.Time {
	marked := c.getStatus().ClusterTime.Add(3 * time.Second)
	c.waitForClusterTime(marked.Add(time.Second))
	return marked
}

func TestRepeatedPeriodFailsDateConditionsAndNeedsItsNumber(t *testing.T) {
	c := startClockedCluster(t)
	earlyDate := c.writeObject("early", "only content")
	c.writeObject("manifest", "first period")
	repeatedTime := c.markTime()
	c.writeObject("manifest", "overwritten")
	c.stepTime(-30 * time.Second)
	c.writeObject("manifest", "second period")
	require.True(t, c.getStatus().ClusterTime.Before(repeatedTime), "the setup has outlasted the step")
	c.waitForClusterTime(repeatedTime.Add(time.Second))

	require.Equal(t, modifiedStatuses, c.getConditionStatuses("repeated", c.writeObject("repeated", "only content")))
	require.Equal(t, unchangedStatuses, c.getConditionStatuses("early", earlyDate))

	c.writeObject("manifest", "overwritten again")
	requireFailure(t, "period 2: ", c.makeRollbackCommand("--to", repeatedTime)...)
	requireFailure(t, "within 2 periods", c.makeRollbackCommand("--cluster-time", repeatedTime)...)
	requireFailure(t, "--period needs --cluster-time", c.makeRollbackCommand("--to", repeatedTime, "--period", "1")...)
	requireObject(t, c.client, "manifest", "overwritten again")
	startProcess(t, c.makeRollbackCommand("--cluster-time", repeatedTime, "--period", "2")...).requireSuccess(t)
	requireObject(t, c.client, "manifest", "second period")
	// The bucket's creation date has occurred in the second period too.
	firstPeriod := c.makeRollbackCommand("--cluster-time", repeatedTime, "--period", "1")
	requireFailure(t, "may be before the creation", firstPeriod...)
	startProcess(t, append(firstPeriod, "--accept-incomplete-history")...).requireSuccess(t)
	requireObject(t, c.client, "manifest", "first period")
}

func TestRollbackAcrossAStopNeedsAClusterTime(t *testing.T) {
	c := startClockedCluster(t)
	c.writeObject("manifest", "before the stop")
	beforeStop := c.markTime()
	c.writeObject("manifest", "overwritten")
	c.markTime()
	var names []string
	for _, node := range c.cluster.Nodes {
		names = append(names, node.Name)
	}
	killNodes(c.cluster, names...)
	startNodes(t, c.cluster, names...)
	c.requireService("old")
	require.Equal(t, unchangedStatuses, c.getConditionStatuses("new", c.writeObject("new", "only content")))
	c.writeObject("manifest", "after the stop")
	afterStop := c.markTime()
	c.writeObject("manifest", "overwritten again")

	requireFailure(t, "precedes the last stop", c.makeRollbackCommand("--to", beforeStop)...)
	startProcess(t, c.makeRollbackCommand("--to", afterStop)...).requireSuccess(t)
	requireObject(t, c.client, "manifest", "after the stop")
	startProcess(t, c.makeRollbackCommand("--cluster-time", beforeStop)...).requireSuccess(t)
	requireObject(t, c.client, "manifest", "before the stop")
}

// The archive has neither the step forward nor the write, so only the storage nodes know of the lost date.
func TestRecoveryRetiresADateThatTheArchiveLacks(t *testing.T) {
	c := startClockedCluster(t)
	keptDate := c.writeObject("kept", "only content")
	c.markTime()
	c.writeObject("manifest", "archived")
	eraseWithLag := c.beginArchiveLag()
	c.stepTime(10 * time.Minute)
	lostDate := c.writeObject("manifest", "lost")
	c.setClocks(0)
	eraseWithLag(metadataNames...)
	c.runRecover("--accept-loss")

	requireObject(t, c.client, "manifest", "archived")
	require.Equal(t, modifiedStatuses, c.getConditionStatuses("manifest", lostDate))
	require.Equal(t, unchangedStatuses, c.getConditionStatuses("manifest", lostDate.Add(-5*time.Minute)), "a date that was skipped")
	require.Equal(t, unchangedStatuses, c.getConditionStatuses("kept", keptDate))
}
