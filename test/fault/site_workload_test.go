//go:build linux

package fault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/cluster"
)

const (
	siteBucket         = "backups"
	siteAgentCount     = 4
	siteAttemptTimeout = 3 * time.Second

	manifestBeforeImage checker.Rule = "manifest before its image"
)

// siteClient sends each request once, to a random endpoint of one site.
type siteClient []*s3.Client

func newSiteClient(site *cluster.Cluster) (clients siteClient) {
	for _, endpoint := range site.ListEndpoints() {
		clients = append(clients, s3.New(s3.Options{
			Region: site.Credentials.Region, BaseEndpoint: &endpoint, UsePathStyle: true, RetryMaxAttempts: 1,
			Credentials: credentials.NewStaticCredentialsProvider(site.Credentials.AccessKey, site.Credentials.SecretKey, ""),
			HTTPClient:  &http.Client{Timeout: siteAttemptTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Second}},
		}))
	}
	return clients
}

func (c siteClient) chooseClient() *s3.Client { return c[rand.IntN(len(c))] }

// imageRecord is the content of a manifest: what the primary has said of an image.
type imageRecord struct {
	Key, VersionID, ETag      string
	LastModified, RetainUntil time.Time
	Digest                    [sha256.Size]byte
}

func isNotFound(err error) bool {
	failure, isFailure := errors.AsType[*smithyhttp.ResponseError](err)
	return isFailure && failure.HTTPStatusCode() == http.StatusNotFound
}

func getManifestKey(agent int) *string { return new(fmt.Sprint("manifests/", agent)) }

// restoreImage returns what the site says of a version.
func (c siteClient) restoreImage(ctx context.Context, key, versionID string) (imageRecord, error) {
	output, err := c.chooseClient().GetObject(ctx, &s3.GetObjectInput{Bucket: new(siteBucket), Key: &key, VersionId: &versionID})
	if err != nil {
		return imageRecord{}, err
	}
	defer output.Body.Close()
	data, err := io.ReadAll(output.Body)
	record := imageRecord{Key: key, VersionID: *output.VersionId, ETag: *output.ETag, LastModified: *output.LastModified, Digest: sha256.Sum256(data)}
	if output.ObjectLockMode == types.ObjectLockModeCompliance {
		record.RetainUntil = *output.ObjectLockRetainUntilDate
	}
	return record, err
}

// checkImage returns a violation if the site answers, and lacks the image or has another. Otherwise it may return an error.
func (c siteClient) checkImage(ctx context.Context, expected imageRecord) (violation string, _ error) {
	actual, err := c.restoreImage(ctx, expected.Key, expected.VersionID)
	switch {
	case isNotFound(err):
		return fmt.Sprintf("%s: version %s of key %s is absent", manifestBeforeImage, expected.VersionID, expected.Key), nil
	case err == nil && fmt.Sprint(actual) != fmt.Sprint(expected):
		return fmt.Sprintf("the image is %v, expected %v", actual, expected), nil
	}
	return "", err
}

func (c siteClient) readManifest(ctx context.Context, agent int) (record imageRecord, etag *string, _ error) {
	output, err := c.chooseClient().GetObject(ctx, &s3.GetObjectInput{Bucket: new(siteBucket), Key: getManifestKey(agent)})
	if err != nil {
		return record, nil, err
	}
	defer output.Body.Close()
	return record, output.ETag, json.NewDecoder(output.Body).Decode(&record)
}

func (c siteClient) uploadImage(ctx context.Context, key string, random *rand.ChaCha8) (imageRecord, error) {
	retainUntil := time.Now().Add(7 * year).UTC().Truncate(time.Second)
	created, err := c.chooseClient().CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: new(siteBucket), Key: &key, ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: &retainUntil,
	})
	if err != nil {
		return imageRecord{}, err
	}
	data, parts := make([]byte, (1+random.Uint64()%8)*partSize), &types.CompletedMultipartUpload{}
	_, _ = random.Read(data)
	for number := int32(1); int(number)*partSize <= len(data); number++ {
		part, err := c.chooseClient().UploadPart(ctx, &s3.UploadPartInput{
			Bucket: new(siteBucket), Key: &key, UploadId: created.UploadId, PartNumber: &number, Body: bytes.NewReader(data[(number-1)*partSize:][:partSize]),
		})
		if err != nil {
			return imageRecord{}, err
		}
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: new(number), ETag: part.ETag})
	}
	completed, err := c.chooseClient().CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: new(siteBucket), Key: &key, UploadId: created.UploadId, MultipartUpload: parts,
	})
	if err != nil {
		return imageRecord{}, err
	}
	head, err := c.chooseClient().HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(siteBucket), Key: &key, VersionId: completed.VersionId})
	if err != nil {
		return imageRecord{}, err
	}
	return imageRecord{key, *completed.VersionId, *completed.ETag, *head.LastModified, retainUntil, sha256.Sum256(data)}, nil
}

// acknowledgedImage is an image that the primary had acknowledged by a time.
type acknowledgedImage struct {
	imageRecord
	acknowledgedBy time.Time
}

// siteWorkload runs the nightly job at the primary, and restores from the secondary.
type siteWorkload struct {
	primary, secondary siteClient

	mutex  sync.Mutex
	images []acknowledgedImage
	// restoredIndexes has, for each agent, the highest index in images that a manifest at the secondary has named.
	restoredIndexes [siteAgentCount]int
	indexesByID     map[string]int
	violations      []string
}

// runAgent gives an image up after any failure.
func (w *siteWorkload) runAgent(ctx context.Context, agent int) {
	random := rand.NewChaCha8([32]byte{byte(agent), byte(*seed), byte(*seed >> 8)})
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		record, err := w.primary.uploadImage(ctx, fmt.Sprintf("images/%02x", random.Uint64()%256), random)
		if err != nil {
			continue
		}
		w.mutex.Lock()
		w.indexesByID[record.VersionID], w.images = len(w.images), append(w.images, acknowledgedImage{record, time.Now()})
		w.mutex.Unlock()
		encoded, _ := json.Marshal(record)
		if _, etag, err := w.primary.readManifest(ctx, agent); err == nil || isNotFound(err) {
			_, _ = w.primary.chooseClient().PutObject(ctx, &s3.PutObjectInput{
				Bucket: new(siteBucket), Key: getManifestKey(agent), IfMatch: etag, Body: bytes.NewReader(encoded),
			})
		}
	}
}

// restoreManifest fails unless the secondary has answered for both the manifest and its image.
func (w *siteWorkload) restoreManifest(ctx context.Context, agent int) error {
	record, _, err := w.secondary.readManifest(ctx, agent)
	if err != nil {
		return err
	}
	violation, err := w.secondary.checkImage(ctx, record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if violation != "" {
		w.violations = append(w.violations, violation)
	} else if err == nil {
		w.restoredIndexes[agent] = max(w.restoredIndexes[agent], w.indexesByID[record.VersionID])
	}
	return err
}

func (w *siteWorkload) runRestores(ctx context.Context, agent int) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		_ = w.restoreManifest(ctx, agent)
	}
}

func (w *siteWorkload) getState() (images []acknowledgedImage, restoredIndexes [siteAgentCount]int, violations []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.images, w.restoredIndexes, w.violations
}
