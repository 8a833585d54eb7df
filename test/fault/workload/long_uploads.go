package workload

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	longUploadWorkerCount  = 96
	longUploadPartSize     = 1 << 10
	maxLongUploadPartCount = 200
)

// LongUploads sends uploads of many parts, in and out of order, with replaced parts and parts that the completion omits.
// Run leaves each worker's last upload open and Verify finishes it, so that the sweeper can examine the chunks of open uploads.
type LongUploads struct {
	*base
	// remainingSteps has, for each worker, the requests that its open upload still needs.
	remainingSteps [longUploadWorkerCount][]func()
}

// NewLongUploads returns the workload. The cluster's --min-part-size must be at most 1 KiB.
func NewLongUploads(config Config) *LongUploads {
	return &LongUploads{base: newBase("long-uploads", config)}
}

// Run implements Workload. A later call continues the open uploads.
func (u *LongUploads) Run(ctx context.Context) {
	u.runWorkers(ctx, longUploadWorkerCount, func(w *worker) {
		steps := &u.remainingSteps[w.index]
		if len(*steps) == 0 {
			*steps = u.createUpload(w)
		}
		(*steps)[0]()
		*steps = (*steps)[1:]
	})
}

// createUpload returns the steps that send the parts and end the upload.
func (u *LongUploads) createUpload(w *worker) (steps []func()) {
	listedCount := 1 + w.random.IntN(1+w.random.IntN(maxLongUploadPartCount))
	content := u.newContent(listedCount * longUploadPartSize)
	key := fmt.Sprintf("agent-%02d/image-%x", w.index, content.ID)
	uploadID := w.sendRequest(history.Request{Kind: history.CreateUpload, Key: key, Content: content}).UploadID
	sendPart := func(number int, source history.Content, offset int) (etag string) {
		return w.sendRequest(history.Request{Kind: history.UploadPart, Key: key, UploadID: uploadID, PartNumber: number,
			Content: source, Offset: offset, Length: longUploadPartSize}).ETag
	}
	if w.random.IntN(4) == 0 {
		// Each of these parts is replaced or omitted.
		for range 1 + listedCount/4 {
			steps = append(steps, func() { sendPart(1+w.random.IntN(2*listedCount), u.newContent(longUploadPartSize), 0) })
		}
	}
	indexes, etags := w.random.Perm(listedCount), make([]string, listedCount)
	if w.random.IntN(2) == 0 {
		slices.Sort(indexes)
	}
	for _, index := range indexes {
		steps = append(steps, func() { etags[index] = sendPart(index+1, content, index*longUploadPartSize) })
	}
	return append(steps, func() {
		completion := history.Request{Kind: history.CompleteUpload, Key: key, UploadID: uploadID, Content: content, PartETags: etags}
		if w.random.IntN(10) == 0 || !w.sendRequest(completion).IsSuccess() {
			w.sendRequest(history.Request{Kind: history.AbortUpload, Key: key, UploadID: uploadID})
		}
	})
}

// Verify implements Workload.
func (u *LongUploads) Verify() error {
	var group sync.WaitGroup
	for _, steps := range u.remainingSteps {
		group.Go(func() {
			for _, step := range steps {
				step()
			}
		})
	}
	group.Wait()
	return u.base.Verify()
}

// Check implements Workload.
func (u *LongUploads) Check() checker.Violations {
	return append(u.base.Check(), checker.CheckUploads(u.listOperations(), 0)...)
}
