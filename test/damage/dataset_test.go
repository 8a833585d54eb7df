package damage

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	bucket      = "vault"
	manifestKey = "manifest"
	// A chunk of largeSize is erasure-coded where the cluster can, and spans several checksum blocks.
	smallSize, largeSize = 1 << 10, 130 << 10
	year                 = 365 * 24 * time.Hour
)

type version struct {
	history.Entry
	content history.Content
	// lock is nil for a version that the next batch deletes.
	lock *history.Lock
}

// dataset writes to the cluster from one goroutine, and so knows the only correct answer to each request.
type dataset struct {
	*cluster
	client *client.Client
	random *rand.Rand
	// versions is in the order of the writes.
	versions []*version
	// upload is the request that completes the open upload.
	upload *history.Request
	// consumedManifests are the versions against whose ETag a conditional write has won.
	consumedManifests []*version
	batchCount        int
}

// createDataset sends its requests to the first storage node, which prefers its own shards, unless that is down.
func createDataset(c *cluster, random *rand.Rand) *dataset {
	options := client.Options{Region: "us-east-1", AccessKey: c.rootKey.Id, SecretKey: c.rootKey.Secret,
		AttemptTimeout: *progressTimeout, OperationTimeout: *progressTimeout}
	for _, p := range c.storageNodes {
		options.Endpoints = append(options.Endpoints, "http://"+p.S3Address)
	}
	d := &dataset{cluster: c, client: client.New(options), random: random}
	c.Cleanup(d.client.Close)
	for _, kind := range []history.Kind{history.CreateBucket, history.EnableVersioning, history.PutLockConfiguration} {
		d.sendRequest(history.Request{Kind: kind}, http.StatusOK)
	}
	record, err := c.admin.GetBucket(c.Context(), bucket)
	require.NoError(c, err)
	require.NoError(c, c.admin.SplitRange(c.Context(), keys.MakeObjectKey(record.Id, "image/8")))
	return d
}

func (d *dataset) sendRequest(request history.Request, expectedStatus int) history.Response {
	d.Helper()
	request.Bucket = bucket
	operation := d.client.Send(0, request)
	if operation.Response.Status != expectedStatus {
		d.Fatalf("status is %d, expected %d: %v", operation.Response.Status, expectedStatus, operation)
	}
	return operation.Response
}

func (d *dataset) newImage(kind history.Kind, size int) history.Request {
	content := history.Content{ID: d.random.Uint64(), Size: size}
	return history.Request{Kind: kind, Key: fmt.Sprintf("image/%016x", content.ID), Content: content, Lock: newLock(7 * year)}
}

func newLock(duration time.Duration) *history.Lock {
	return &history.Lock{Mode: history.Compliance, RetainUntil: time.Now().Add(duration).Truncate(time.Second).UTC()}
}

func (d *dataset) writeVersion(request history.Request) *version {
	d.Helper()
	response := d.sendRequest(request, http.StatusOK)
	written := &version{history.Entry{Key: request.Key, VersionID: response.VersionID, ETag: response.ETag}, request.Content, request.Lock}
	d.versions = append(d.versions, written)
	return written
}

// writeBatch adds every kind of record, and changes records and chunks of earlier batches.
func (d *dataset) writeBatch() {
	d.Helper()
	d.versions = slices.DeleteFunc(d.versions, func(v *version) bool {
		if v.lock == nil {
			d.sendRequest(history.Request{Kind: history.DeleteObject, Key: v.Key, VersionID: v.VersionID}, http.StatusNoContent)
		}
		return v.lock == nil
	})
	if d.batchCount++; d.upload != nil {
		completed := d.writeVersion(*d.upload)
		completed.lock = newLock(8 * year)
		extension := history.Request{Kind: history.PutRetention, Key: completed.Key, VersionID: completed.VersionID, Lock: completed.lock}
		d.sendRequest(extension, http.StatusOK)
	}
	for _, size := range []int{smallSize, largeSize, smallSize, smallSize, largeSize, smallSize} {
		d.writeVersion(d.newImage(history.PutObject, size))
	}
	unlocked := d.newImage(history.PutObject, smallSize)
	unlocked.Lock = nil
	d.writeVersion(unlocked)

	manifest := d.newImage(history.PutObject, smallSize)
	manifest.Key = manifestKey
	consumed := d.writeVersion(manifest)
	manifest.Content.ID, manifest.IfMatch = d.random.Uint64(), consumed.ETag
	d.writeVersion(manifest)
	d.consumedManifests = append(d.consumedManifests, consumed)

	upload := d.newImage(history.CreateUpload, 2*smallSize)
	upload.UploadID = d.sendRequest(upload, http.StatusOK).UploadID
	for index := range 2 {
		part := d.sendRequest(history.Request{Kind: history.UploadPart, Key: upload.Key, UploadID: upload.UploadID, PartNumber: index + 1,
			Content: upload.Content, Offset: index * smallSize, Length: smallSize}, http.StatusOK)
		upload.PartETags = append(upload.PartETags, part.ETag)
	}
	// Another upload of the key recalls the parts, so that the damaged metadata has their records.
	other := upload
	other.UploadID = ""
	other.Kind, other.UploadID = history.AbortUpload, d.sendRequest(other, http.StatusOK).UploadID
	d.sendRequest(other, http.StatusNoContent)
	upload.Kind = history.CompleteUpload
	d.upload = &upload
	d.logger.Info("wrote a batch", "batch_count", d.batchCount)
}

// verifyReads needs only one readable copy of each chunk.
func (d *dataset) verifyReads() {
	d.Helper()
	var expectedVersions []history.Entry
	for _, v := range slices.Backward(d.versions) {
		expectedVersions = append(expectedVersions, v.Entry)
	}
	slices.SortStableFunc(expectedVersions, func(left, right history.Entry) int { return strings.Compare(left.Key, right.Key) })
	d.requireListing(history.ListVersions, expectedVersions)
	expectedObjects := slices.CompactFunc(expectedVersions, func(left, right history.Entry) bool { return left.Key == right.Key })
	for index := range expectedObjects {
		expectedObjects[index].VersionID = ""
	}
	d.requireListing(history.ListObjectsV2, expectedObjects)
	d.requireListing(history.ListUploads, []history.Entry{{Key: d.upload.Key, VersionID: d.upload.UploadID}})
	for _, v := range d.versions {
		request := history.Request{Kind: history.GetObject, Key: v.Key, VersionID: v.VersionID}
		require.Equal(d, history.Response{Status: http.StatusOK, ETag: v.ETag, VersionID: v.VersionID, Content: v.content},
			d.sendRequest(request, http.StatusOK))
		if v.lock != nil {
			request.Kind = history.GetRetention
			require.Equal(d, v.lock, d.sendRequest(request, http.StatusOK).Lock, "retention of %+v", v.Entry)
		}
	}
	d.logger.Info("verified all versions", "version_count", len(d.versions))
}

func (d *dataset) requireListing(kind history.Kind, expected []history.Entry) {
	d.Helper()
	actual := d.sendRequest(history.Request{Kind: kind, Listing: &history.Listing{PageSize: 1000}}, http.StatusOK).Page.Entries
	require.Equal(d, len(expected), len(actual), "entry count of %s", kind)
	require.Equal(d, expected, actual, "entries of %s", kind)
}

// verifyRefusals checks that no locked version can be deleted, and that no consumed ETag wins again, even if its content returns.
func (d *dataset) verifyRefusals() {
	d.Helper()
	for _, v := range d.versions {
		if v.lock != nil {
			deletion := history.Request{Kind: history.DeleteObject, Key: v.Key, VersionID: v.VersionID, BypassRetention: true}
			d.sendRequest(deletion, http.StatusForbidden)
		}
	}
	for _, consumed := range d.consumedManifests {
		request := history.Request{Kind: history.PutObject, Key: manifestKey, Content: consumed.content, Lock: newLock(7 * year)}
		d.writeVersion(request)
		request.IfMatch = consumed.ETag
		d.sendRequest(request, http.StatusPreconditionFailed)
	}
}

// newLogFiller returns a function that adds some MiB to the WAL of every metadata node, by deleting absent keys in another bucket.
func (d *dataset) newLogFiller() func() error {
	sdk := s3.New(s3.Options{BaseEndpoint: new("http://" + d.storageNodes[1].S3Address), Region: "us-east-1", UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(d.rootKey.Id, d.rootKey.Secret, "")})
	request := &s3.DeleteObjectsInput{Bucket: new(fmt.Sprintf("filler-%d", d.batchCount)), Delete: &types.Delete{Quiet: new(true)}}
	for index := range 1000 {
		request.Delete.Objects = append(request.Delete.Objects, types.ObjectIdentifier{Key: new(fmt.Sprintf("%01000d", index))})
	}
	_, err := sdk.CreateBucket(d.Context(), &s3.CreateBucketInput{Bucket: request.Bucket})
	require.NoError(d, err)
	return func() error {
		_, err := sdk.DeleteObjects(d.Context(), request)
		return err
	}
}
