package operator

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
)

const signingKey = "signing-key-of-the-catalog"

// receiver is a webhook that records the events that it accepts.
type receiver struct {
	*httptest.Server
	t            *testing.T
	status       atomic.Int64
	refusalCount atomic.Int64
	mutex        sync.Mutex
	events       []string
}

func startReceiver(t *testing.T) *receiver {
	r := &receiver{t: t}
	r.status.Store(http.StatusNoContent)
	r.Server = httptest.NewServer(r)
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // The sender was killed.
	}
	mac := hmac.New(sha256.New, []byte(signingKey))
	mac.Write(body)
	assert.Equal(r.t, hex.EncodeToString(mac.Sum(nil)), request.Header.Get("X-Rangestore-Signature"))
	assert.Equal(r.t, "/events", request.URL.Path, "a redirect was followed")
	status := int(r.status.Load())
	response.Header().Set("Location", "/redirected")
	response.WriteHeader(status)
	if status >= http.StatusMultipleChoices {
		r.refusalCount.Add(1)
		return
	}
	var message struct {
		Records []struct {
			EventName string
			S3        struct {
				Bucket struct{ Name string }
				Object struct {
					Key, VersionID, ETag string
					Size                 int
				}
			}
		}
	}
	assert.NoError(r.t, json.Unmarshal(body, &message))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range message.Records {
		changed := record.S3.Object
		event := fmt.Sprintf("%s %s %s %s %d %s", record.EventName, record.S3.Bucket.Name, changed.Key, changed.VersionID, changed.Size, changed.ETag)
		if !slices.Contains(r.events, event) {
			r.events = append(r.events, event)
		}
	}
}

// waitForEvents takes all events since the start, without repetitions.
func (r *receiver) waitForEvents(expected ...string) {
	waitUntil(r.t, "the last event arrives", func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return slices.Contains(r.events, expected[len(expected)-1])
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.Equal(r.t, expected, r.events)
}

func (o *failureFixture) addWebhook(name, bucketName, url string) {
	path := filepath.Join(o.TempDir(), "key")
	require.NoError(o, os.WriteFile(path, []byte(signingKey+"\r\n"), 0o600))
	o.cluster.RunCommand(o, "webhook", "add", name, "--bucket", bucketName, "--url", url+"/events", "--signing-key-file", path)
}

func makeQueue(name string, events ...types.Event) types.QueueConfiguration {
	return types.QueueConfiguration{Id: &name, QueueArn: new("arn:rangestore:sqs::" + name + ":webhook"), Events: events}
}

func (o *failureFixture) putNotifications(queues ...types.QueueConfiguration) error {
	_, err := o.client.PutBucketNotificationConfiguration(o.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: new(bucket), NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: queues},
	})
	return err
}

func TestWebhooksGetTheirEventsInOrder(t *testing.T) {
	o, all, images := startFailureFixture(t), startReceiver(t), startReceiver(t)
	require.NoError(t, createNamedBucket(t, o.client, "other"))
	o.addWebhook("foreign", "other", all.URL)
	o.addWebhook("all", bucket, all.URL)
	o.addWebhook("images", bucket, images.URL)
	require.ErrorContains(t, o.putNotifications(makeQueue("foreign", "s3:ObjectCreated:*")), `has no webhook "foreign"`)
	require.ErrorContains(t, o.putNotifications(makeQueue("all", "s3:ObjectTagging:*")), "NotImplemented")

	queues := []types.QueueConfiguration{makeQueue("all", "s3:ObjectCreated:*", "s3:ObjectRemoved:*"), makeQueue("images", "s3:ObjectCreated:*")}
	queues[1].Filter = &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: []types.FilterRule{
		{Name: "Prefix", Value: new("images/")}, {Name: "Suffix", Value: new(".vhdx")},
	}}}
	require.NoError(t, o.putNotifications(queues...))
	stored, err := o.client.GetBucketNotificationConfiguration(t.Context(), &s3.GetBucketNotificationConfigurationInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Equal(t, queues, stored.QueueConfigurations)
	requireFailure(t, "need its feed", "bucket", "set", bucket, "--feed", "off", "--dir", o.cluster.Directory)

	images.status.Store(http.StatusTemporaryRedirect)
	const key = "images/a b+.vhdx"
	put, err := o.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new(key), Body: strings.NewReader("image")})
	require.NoError(t, err)
	marker, err := o.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new(key)})
	require.NoError(t, err)
	_, err = o.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new(key), VersionId: marker.VersionId})
	require.NoError(t, err)
	created := fmt.Sprintf("ObjectCreated:Put backups images/a+b%%2B.vhdx %s 5 %s", *put.VersionId, strings.Trim(*put.ETag, `"`))
	all.waitForEvents(created, "ObjectRemoved:DeleteMarkerCreated backups images/a+b%2B.vhdx "+*marker.VersionId+" 0 ",
		"ObjectRemoved:Delete backups images/a+b%2B.vhdx "+*marker.VersionId+" 0 ")

	// Another process resumes the delivery, although the bucket is idle.
	o.putObject("images/other.txt")
	waitUntil(t, "the delivery is retried", func() bool { return images.refusalCount.Load() > 4 })
	require.True(t, runJSON[[]admin.Webhook](t, o.cluster, "webhook", "list", "--bucket", bucket)[1].IsBehind)
	killNodes(o.cluster, metadataNames...)
	images.status.Store(http.StatusOK)
	startNodes(t, o.cluster, metadataNames...)
	images.waitForEvents(created)
	require.NotContains(t, readLogs(t, o.cluster.Nodes), signingKey)

	o.waitUntilArchived()
	eraseNodes(t, o.cluster, metadataNames...)
	o.runRecover()
	images.waitForEvents(created, "rangestore:FeedReset backups   0 ")

	require.Len(t, runJSON[[]admin.Webhook](t, o.cluster, "webhook", "remove", "images", "--bucket", bucket), 1)
	require.NoError(t, o.putNotifications())
	o.cluster.RunCommand(t, "bucket", "set", bucket, "--feed", "off")
}

// startWebhookBucket creates an unversioned bucket whose webhook "catalog" gets the events of the keys with prefix.
func startWebhookBucket(t *testing.T, prefix string) (*failureFixture, *receiver) {
	o, catalog := startFailureFixture(t), startReceiver(t)
	_, err := o.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(webhookBucket)})
	require.NoError(t, err)
	o.addWebhook("catalog", webhookBucket, catalog.URL)
	o.selectPrefixes(prefix)
	return o, catalog
}

const webhookBucket = "events"

func (o *failureFixture) selectPrefixes(prefixes ...string) {
	configuration := &types.NotificationConfiguration{}
	for _, prefix := range prefixes {
		queue := makeQueue("catalog", "s3:ObjectCreated:*", "s3:ObjectRemoved:*")
		queue.Filter = &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: []types.FilterRule{{Name: "Prefix", Value: &prefix}}}}
		configuration.QueueConfigurations = append(configuration.QueueConfigurations, queue)
	}
	_, err := o.client.PutBucketNotificationConfiguration(o.Context(),
		&s3.PutBucketNotificationConfigurationInput{Bucket: new(webhookBucket), NotificationConfiguration: configuration})
	require.NoError(o, err)
}

// putEventObject returns the event of the write.
func (o *failureFixture) putEventObject(key string) string {
	put, err := o.client.PutObject(o.Context(), &s3.PutObjectInput{Bucket: new(webhookBucket), Key: &key, Body: strings.NewReader("image")})
	require.NoError(o, err)
	return fmt.Sprintf("ObjectCreated:Put %s %s  5 %s", webhookBucket, key, strings.Trim(*put.ETag, `"`))
}

func TestEventsAreSelectedByTheRulesAtTheirCommit(t *testing.T) {
	o, catalog := startWebhookBucket(t, "daily/")
	catalog.status.Store(http.StatusServiceUnavailable)
	o.putEventObject("weekly/1")
	expected := []string{o.putEventObject("daily/1")}
	o.selectPrefixes("weekly/")
	o.putEventObject("daily/2")
	expected = append(expected, o.putEventObject("weekly/2"))
	o.selectPrefixes()
	o.putEventObject("weekly/3")
	catalog.status.Store(http.StatusOK)
	o.selectPrefixes("monthly/")
	catalog.waitForEvents(append(expected, o.putEventObject("monthly/1"))...)
}

func TestDeleteBucketWaitsForItsEvents(t *testing.T) {
	o, catalog := startWebhookBucket(t, "")
	deleteKeyAndBucket := func(key string) (event string, _ error) {
		_, err := o.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(webhookBucket), Key: &key})
		require.NoError(t, err)
		_, err = o.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(webhookBucket)})
		return fmt.Sprintf("ObjectRemoved:Delete %s %s  0 ", webhookBucket, key), err
	}
	catalog.status.Store(http.StatusServiceUnavailable)
	expected := []string{o.putEventObject("first")}
	event, err := deleteKeyAndBucket("first")
	require.ErrorContains(t, err, "BucketNotEmpty")
	require.ErrorContains(t, err, `webhook "catalog"`)
	catalog.status.Store(http.StatusOK)
	expected = append(expected, event, o.putEventObject("second"))
	catalog.waitForEvents(expected...)
	event, err = deleteKeyAndBucket("second")
	require.NoError(t, err)
	catalog.waitForEvents(append(expected, event)...)
}

func TestResetReplacesTheEventsOfDroppedRules(t *testing.T) {
	o, catalog := startWebhookBucket(t, "0/")
	catalog.status.Store(http.StatusServiceUnavailable)
	var events []string
	for index := range 5 {
		events = append(events, o.putEventObject(fmt.Sprint(index, "/image")))
		o.selectPrefixes(fmt.Sprint(index+1, "/"))
	}
	refusalCount := catalog.refusalCount.Load()
	// This request may have been built before the last change.
	waitUntil(t, "the delivery is retried", func() bool { return catalog.refusalCount.Load() > refusalCount })
	catalog.status.Store(http.StatusOK)
	catalog.waitForEvents(append([]string{"rangestore:FeedReset " + webhookBucket + "   0 "}, events[2:]...)...)
}
