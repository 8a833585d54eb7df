package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	siteManifestCount, siteObjectCount = 2, 10
	siteRequestTimeout                 = 30 * time.Second
	siteRequestInterval                = 20 * time.Millisecond
)

// siteLoad sends each request to a random site, and checks the answers that it gets.
type siteLoad struct {
	t     *testing.T
	sites []*testSite
	// isRecovering is set while the primary runs `recover`.
	isRecovering                          atomic.Bool
	winCount, restoreCount, mutationCount atomic.Int64
	// images maps the version ID of each acknowledged image to its key, and winners an ETag to the manifestWrite that has replaced it.
	images, winners sync.Map
	// doubtfulImages has the version IDs of the images that a recovery has lost, and forcedEpochs the epochs that a forced promotion has ended.
	doubtfulImages, forcedEpochs sync.Map
}

// excuseLostWrites follows a recovery of the primary. Every promise holds again for the writes that it has kept, and for later ones.
func (l *siteLoad) excuseLostWrites(recovered *testSite) {
	// This client retries, because a gateway may answer 503 until it has found the new controller.
	primary := *recovered
	primary.client = recovered.cluster.NewS3Client(0)
	for id, key := range l.images.Range {
		if !primary.hasVersion(key.(string), new(id.(string))) {
			l.doubtfulImages.Store(id, nil)
		}
	}
	for etag, winner := range l.winners.Range {
		if write := winner.(manifestWrite); !primary.hasVersion(write.key, &write.versionID) {
			l.winners.CompareAndDelete(etag, winner)
		}
	}
	l.isRecovering.Store(false)
}

func (l *siteLoad) mayHaveLostImage(versionID string) bool {
	isRecovering := l.isRecovering.Load()
	_, isDoubtful := l.doubtfulImages.Load(versionID)
	return isRecovering || isDoubtful
}

// manifestWrite is a conditional write that has succeeded.
type manifestWrite struct {
	imageID, key, versionID string
	epoch                   uint32
}

// mayBothWin reports whether a forced promotion or a recovery can have lost one of two writes.
func (l *siteLoad) mayBothWin(first, second manifestWrite) bool {
	for epoch := min(first.epoch, second.epoch); epoch < max(first.epoch, second.epoch); epoch++ {
		if _, isForced := l.forcedEpochs.Load(epoch); isForced {
			return true
		}
	}
	return l.isRecovering.Load()
}

func newSiteLoad(t *testing.T, sites ...*testSite) *siteLoad { return &siteLoad{t: t, sites: sites} }

func (l *siteLoad) startClients(ctx context.Context, group *sync.WaitGroup) {
	for _, sendRequests := range []func(context.Context, *s3.Client){l.backUpImage, l.backUpImage, l.restoreImage, l.mutateObject, l.mutateObject} {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(siteRequestInterval) {
				// A request that is cancelled could take effect after the comparison.
				requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), siteRequestTimeout)
				sendRequests(requestContext, l.sites[rand.IntN(len(l.sites))].client)
				cancel()
			}
		})
	}
}

func (l *siteLoad) hasProgressed() bool {
	return min(l.winCount.Load(), l.restoreCount.Load(), l.mutationCount.Load()) > 0
}

func chooseManifestKey() *string {
	return new(fmt.Sprint("manifests/", 5*rand.IntN(siteManifestCount)))
}

// backUpImage writes a locked image, and then names it in a manifest.
func (l *siteLoad) backUpImage(ctx context.Context, client *s3.Client) {
	key := fmt.Sprint("images/", rand.IntN(10))
	input := &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: makeRandomBody(2000)}
	withRetention(types.ObjectLockModeCompliance, time.Hour)(input)
	image, err := client.PutObject(ctx, input)
	if err != nil {
		return
	}
	l.images.Store(*image.VersionId, key)
	update := &s3.PutObjectInput{Bucket: new(bucket), Key: chooseManifestKey(), Body: strings.NewReader(key + " " + *image.VersionId), IfNoneMatch: new("*")}
	if current, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: update.Key}); err == nil {
		update.IfMatch, update.IfNoneMatch = current.ETag, nil
	}
	manifest, err := client.PutObject(ctx, update)
	if err != nil || update.IfMatch == nil {
		return
	}
	l.winCount.Add(1)
	sequence, _ := object.ParseLocalID(*manifest.VersionId)
	epoch, _ := object.SplitVersionSequence(sequence)
	write := manifestWrite{*image.VersionId, *update.Key, *manifest.VersionId, epoch}
	if other, found := l.winners.Swap(*update.IfMatch, write); found && !l.mayBothWin(other.(manifestWrite), write) {
		l.t.Errorf("the manifests of %s and %s have both replaced ETag %s", other.(manifestWrite).imageID, *image.VersionId, *update.IfMatch)
	}
}

func isIncomplete(response *smithyhttp.Response) bool {
	return response.Header.Get("x-rangestore-incomplete") != ""
}

// restoreImage reads a manifest, and then the image that it names.
func (l *siteLoad) restoreImage(ctx context.Context, client *s3.Client) {
	manifest, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: chooseManifestKey()})
	if err != nil {
		return
	}
	defer manifest.Body.Close()
	content, err := io.ReadAll(manifest.Body)
	if err != nil || isIncomplete(awsmiddleware.GetRawResponse(manifest.ResultMetadata).(*smithyhttp.Response)) {
		return
	}
	key, versionID, _ := strings.Cut(string(content), " ")
	_, err = client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, VersionId: &versionID})
	_, isAbsent := errors.AsType[*types.NotFound](err)
	if failure, _ := errors.AsType[*smithyhttp.ResponseError](err); isAbsent && !isIncomplete(failure.Response) && !l.mayHaveLostImage(versionID) {
		l.t.Errorf("manifest %s at %s names the absent image %s", *manifest.VersionId, *client.Options().BaseEndpoint, content)
	} else if err == nil {
		l.restoreCount.Add(1)
	}
}

// mutateObject applies a random operation to one of a few keys, whose contents repeat so that ETags are consumed.
func (l *siteLoad) mutateObject(ctx context.Context, client *s3.Client) {
	name, key := new(bucket), new(fmt.Sprint("objects/", rand.IntN(siteObjectCount)))
	listing, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: name, Prefix: key, MaxKeys: new(int32(4))})
	if err != nil {
		return
	}
	chosen, body := types.ObjectVersion{VersionId: new("null")}, strings.NewReader(fmt.Sprint(rand.IntN(3)))
	if len(listing.Versions) > 0 {
		chosen = listing.Versions[rand.IntN(len(listing.Versions))]
	}
	switch id := chosen.VersionId; rand.IntN(12) {
	case 0, 1:
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: body})
	case 2, 3:
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: body, IfMatch: chosen.ETag})
	case 4:
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: key})
	case 5:
		if len(listing.DeleteMarkers) > 0 {
			id = listing.DeleteMarkers[0].VersionId
		}
		fallthrough
	case 6, 7:
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: key, VersionId: id, BypassGovernanceRetention: new(true)})
	case 8:
		_, err = client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: name, Key: key, VersionId: id, BypassGovernanceRetention: new(true),
			Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: new(time.Now().Add(time.Hour + rand.N(time.Hour)))}})
	case 9:
		_, err = client.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{Bucket: name, Key: key, VersionId: id,
			LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatus("").Values()[rand.IntN(2)]}})
	case 10:
		_, err = client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: name, Key: key, VersionId: id,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("tag"), Value: new(fmt.Sprint(rand.IntN(100)))}}}})
	default:
		_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: key, CopySource: new(bucket + "/" + *key + "?versionId=" + *id)})
	}
	if err == nil {
		l.mutationCount.Add(1)
	}
}

func (l *siteLoad) requireLockedImages(site *testSite) {
	imageCount := 0
	for id, key := range l.images.Range {
		if imageCount++; !l.mayHaveLostImage(id.(string)) && !site.hasVersion(key.(string), new(id.(string))) {
			l.t.Errorf("site %s lacks the acknowledged image %s %s", site.name, key, id)
		}
	}
	l.t.Logf("%d images, %d manifest updates, %d restores, %d other changes", imageCount, l.winCount.Load(), l.restoreCount.Load(), l.mutationCount.Load())
}
