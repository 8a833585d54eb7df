package s3_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func (f *fixture) setFeed(state string) {
	f.cluster.RunCommand(f, "bucket", "set", *f.bucket, "--feed", state)
}

// changeConsumer continues each request at the cursor of the previous one.
type changeConsumer struct {
	*fixture
	client *s3.Client
	query  url.Values
}

// newConsumer takes pairs of names and values.
func (f *fixture) newConsumer(parameters ...string) *changeConsumer {
	c := &changeConsumer{fixture: f, client: f.reader, query: url.Values{}}
	for index := 0; index < len(parameters); index += 2 {
		c.query.Set(parameters[index], parameters[index+1])
	}
	return c
}

func (c *changeConsumer) readPage() devtest.ChangePage {
	c.Helper()
	page, err := devtest.ListChanges(c.ctx, c.client, *c.bucket, c.query)
	require.NoError(c, err)
	c.query.Set("cursor", page.Cursor)
	return page
}

func (c *changeConsumer) requireError(expected string) {
	c.Helper()
	_, err := devtest.ListChanges(c.ctx, c.client, *c.bucket, c.query)
	require.EqualError(c, err, expected)
}

// readUntilPresent returns the changes up to a cut that covers every earlier write.
func (c *changeConsumer) readUntilPresent() (changes []devtest.Change) {
	c.Helper()
	// The margin covers the uncertainty of commit times.
	for present := time.Now().Add(100 * time.Millisecond); ; time.Sleep(20 * time.Millisecond) {
		page := c.readPage()
		require.False(c, page.IsReset)
		if changes = append(changes, page.Changes...); page.ResolvedTime.After(present) {
			return changes
		}
		require.Less(c, time.Since(present), time.Minute, "the resolved time does not advance")
	}
}

func describeChanges(changes []devtest.Change) (descriptions []string) {
	for _, change := range changes {
		descriptions = append(descriptions, fmt.Sprint(change.Type, " ", change.Key, " ", change.VersionID, " ", change.IsLatest))
	}
	return descriptions
}

func TestChangesOfOneKeyAreInCommitOrder(t *testing.T) {
	f := newFixture(t, lockedBucket)
	f.setFeed("on")
	f.putObject("earlier", "earlier")
	consumer := f.newConsumer("cursor", "now")
	require.Empty(t, consumer.readPage().Changes)

	startedAt := time.Now()
	put := f.putObject("key", "first")
	completed, err := f.writer.CompleteMultipartUpload(f.ctx, f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part")))
	require.NoError(t, err)
	for _, status := range []types.ObjectLockLegalHoldStatus{types.ObjectLockLegalHoldStatusOn, types.ObjectLockLegalHoldStatusOff} {
		f.requireSuccess(f.writer.PutObjectLegalHold(f.ctx, &s3.PutObjectLegalHoldInput{
			Bucket: f.bucket, Key: new("key"), VersionId: put.VersionId, LegalHold: &types.ObjectLockLegalHold{Status: status},
		}))
	}
	f.requireSuccess(f.writer.PutObjectTagging(f.ctx, &s3.PutObjectTaggingInput{
		Bucket: f.bucket, Key: new("key"), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("name"), Value: new("value")}}},
	}))
	marker := f.deleteObject("key", nil)
	f.deleteObject("key", put.VersionId)

	changes := consumer.readUntilPresent()
	require.Equal(t, []string{
		"created key " + *put.VersionId + " true", "created key " + *completed.VersionId + " true",
		"updated key " + *put.VersionId + " false", "hold_released key " + *put.VersionId + " false",
		"updated key " + *completed.VersionId + " true", "marker_created key " + *marker.VersionId + " true",
		"removed key " + *put.VersionId + " false",
	}, describeChanges(changes))
	require.Equal(t, strings.Trim(*put.ETag, `"`), changes[0].ETag)
	require.Equal(t, strings.Trim(*completed.ETag, `"`), changes[1].ETag)
	require.EqualValues(t, len("first"), changes[0].Size)
	require.Empty(t, changes[5].ETag)
	for _, change := range changes {
		require.Equal(t, f.cluster.AccessKey, change.AccessKey)
		require.WithinRange(t, change.Time, startedAt.Add(-time.Second), time.Now().Add(time.Second))
	}
}

func TestScanOfAPrefixContinuesWithItsChanges(t *testing.T) {
	f := newFixture(t, versionedBucket)
	var expected []string
	for _, key := range []string{"a", "in/a", "in/b b", "in/c", "in0"} {
		first, second := f.putObject(key, "first"), f.putObject(key, "second")
		if strings.HasPrefix(key, "in/") {
			expected = append(expected, "existing "+key+" "+*first.VersionId+" false", "existing "+key+" "+*second.VersionId+" true")
		}
	}
	f.splitRange("in/b")
	f.setFeed("on")

	consumer := f.newConsumer("prefix", "in/", "max-changes", "3")
	first := consumer.readPage()
	require.Len(t, first.Changes, 3)
	require.True(t, first.IsTruncated)
	require.Zero(t, first.ResolvedTime)
	f.putObject("outside", "outside")
	added := f.putObject("in/0", "behind the scan")
	require.Equal(t, append(expected, "created in/0 "+*added.VersionId+" true"),
		describeChanges(append(first.Changes, consumer.readUntilPresent()...)))

	consumer.query.Set("wait", "20")
	var late *s3.PutObjectOutput
	var lateErr error
	isWritten := make(chan struct{})
	time.AfterFunc(200*time.Millisecond, func() {
		defer close(isWritten)
		late, lateErr = f.writer.PutObject(f.ctx, f.makePut("in/late", "late"))
	})
	changes := consumer.readPage().Changes
	<-isWritten
	require.NoError(t, lateErr)
	require.Equal(t, []string{"created in/late " + *late.VersionId + " true"}, describeChanges(changes))
}

func TestCursorOfAnEarlierFeedStartsAScan(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	consumer := f.newConsumer("cursor", "now")
	consumer.requireError("409 FeedNotEnabled")
	f.setFeed("on")
	consumer.readPage()
	f.setFeed("ON")
	require.False(t, consumer.readPage().IsReset, "repeating the command keeps the feed")

	f.setFeed("off")
	consumer.requireError("409 FeedNotEnabled")
	f.putObject("missed", "missed")
	f.setFeed("on")
	page := consumer.readPage()
	require.True(t, page.IsReset)
	require.Equal(t, []string{"existing missed null true"}, describeChanges(page.Changes))

	f.putObject("missed", "replaced")
	f.deleteObject("missed", nil)
	require.Equal(t, []string{"created missed null true", "removed missed null false"}, describeChanges(consumer.readUntilPresent()))
}

func TestChangesNeedAValidCursorAndAGrantOnThePrefix(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.setFeed("on")
	var key struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	require.NoError(t, json.Unmarshal(f.cluster.RunCommand(f, "key", "create", *f.bucket, "--json"), &key))
	f.cluster.RunCommand(f, "key", "grant", key.AccessKey, "--bucket", *f.bucket, "--prefix", "own/", "--actions", "list")
	client := f.cluster.NewS3Client(0, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, "")
	})
	consumer, outsider := f.newConsumer("cursor", "now", "prefix", "own/"), f.newConsumer("prefix", "o")
	consumer.client, outsider.client = client, client
	outsider.requireError("403 AccessDenied")
	cursor := consumer.readPage().Cursor

	f.putObject("own/key", "content")
	changes := consumer.readUntilPresent()
	require.Len(t, changes, 1)
	require.Empty(t, changes[0].AccessKey, "only the root key sees access keys")

	for _, parameters := range [][]string{
		{"cursor", cursor}, {"cursor", cursor, "prefix", "own/other"}, {"cursor", cursor[:len(cursor)-2], "prefix", "own/"},
		{"cursor", "later"}, {"max-changes", "0"}, {"max-changes", "-1"}, {"wait", "soon"},
	} {
		f.newConsumer(parameters...).requireError("400 InvalidArgument")
	}
}
