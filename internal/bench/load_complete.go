package bench

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

var errUploadFailed = errors.New("a request of the upload failed")

// measureCompletion uploads one image at a time, times only its CompleteMultipartUpload, and reads it back.
func (w *workload) measureCompletion(ctx context.Context, owner *customer) ([]Operation, error) {
	partCount := w.options.PartsPerImage
	return []Operation{w.measureOperation(ctx, "Complete", 1, 0, func(c *client, random *rand.Rand) (time.Duration, error) {
		upload := w.newImageUpload(c, owner.agents[0], fmt.Sprintf("%016x.img", random.Uint64()), random)
		upload.partMD5s, upload.image.size = make([]byte, partCount*md5.Size), int64(partCount)*w.payload.partSize
		if !upload.createUpload(ctx) {
			return 0, errUploadFailed
		}
		if err := w.visitIndexes(ctx, partCount, upload.uploadConcurrentPart); err != nil {
			upload.abortUpload(ctx)
			return 0, err
		}
		if !upload.completeUpload(ctx) {
			return 0, errUploadFailed
		}
		stored := &upload.image
		expected := expectedObject{key: stored.key, etag: stored.etag, size: stored.size,
			matchesRange: func(offset int64, data []byte) bool { return w.payload.matchesRange(stored.contentSeed, offset, data) }}
		return upload.completionLatency, w.checkDownload(ctx, c, owner.bucket, expected, "restored bytes")
	})}, nil
}

// uploadConcurrentPart changes only the part's element of u.partMD5s, which must have its final length.
func (u *imageUpload) uploadConcurrentPart(ctx context.Context, c *client, index int) error {
	part := imageUpload{workload: u.workload, client: c, image: u.image, query: u.query,
		host: &agent{customer: u.host.customer, meter: &transferMeter{}}}
	if !part.uploadPart(ctx, int64(index)) {
		return errUploadFailed
	}
	copy(u.partMD5s[index*md5.Size:], part.partMD5s)
	return nil
}
