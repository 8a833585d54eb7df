package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	partCount            = 2
	maxConcurrentUploads = 2000
	// maxRaceDelay is the largest offset between two competing requests.
	maxRaceDelay = 3 * time.Millisecond
)

// UploadOptions configures Uploads.
type UploadOptions struct {
	RatePerMinute int
	// PartSize must be at least the cluster's minimum part size.
	PartSize int
	// LifecycleDay is the cluster's --lifecycle-day. 0 omits the races with lifecycle aborts.
	LifecycleDay time.Duration
}

// Uploads starts multipart uploads at a fixed rate, each on its own key.
// Completions compete with aborts, lifecycle aborts, part replacements and reads.
type Uploads struct {
	*base
	options      UploadOptions
	startedCount atomic.Int64
	// abortAge estimates the upload age at which the lifecycle rule wins half of the races.
	abortAge                            atomic.Int64
	completionWins, abortWins           atomic.Int64
	lateCompletionWins, lifecycleAborts atomic.Int64
}

// NewUploads returns the workload.
func NewUploads(config Config, options UploadOptions) *Uploads {
	u := &Uploads{base: newBase("uploads", config), options: options}
	u.abortAge.Store(int64(2 * options.LifecycleDay))
	return u
}

// Setup implements Workload.
func (u *Uploads) Setup() error {
	return u.createBucket(u.bucket, history.Request{Kind: history.EnableVersioning}, history.Request{Kind: history.PutLifecycle})
}

// GetStartedCount returns the number of uploads started so far.
func (u *Uploads) GetStartedCount() int { return int(u.startedCount.Load()) }

// DescribeRaces returns how often each side of each race won.
func (u *Uploads) DescribeRaces() string {
	return fmt.Sprintf("completion against abort %d:%d, completion against lifecycle abort %d:%d",
		u.completionWins.Load(), u.abortWins.Load(), u.lateCompletionWins.Load(), u.lifecycleAborts.Load())
}

// Run implements Workload. Uploads that a stall delays are started afterward.
func (u *Uploads) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	semaphore := make(chan struct{}, maxConcurrentUploads)
	start := time.Now()
	for index := 0; u.client.GetError() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Minute / time.Duration(u.options.RatePerMinute))))
		if semaphore <- struct{}{}; ctx.Err() != nil {
			return
		}
		w := u.newWorker(int(u.startedCount.Add(1)) - 1)
		group.Go(func() {
			u.runUpload(w)
			<-semaphore
		})
	}
}

func (u *Uploads) runUpload(w *worker) {
	start := time.Now()
	percentile := w.random.IntN(100)
	request := history.Request{Kind: history.CreateUpload, Key: fmt.Sprintf("agent-%02d/image-%07d", w.index%100, w.index),
		Content: u.newContent(partCount * u.options.PartSize), MayExpire: percentile >= 80 && u.options.LifecycleDay > 0}
	if request.MayExpire {
		request.Key = client.ExpiringPrefix + request.Key
	}
	completion, isUploaded := w.uploadParts(request, u.options.PartSize)
	if !isUploaded {
		return
	}
	completion.MayExpire = false
	abort := history.Request{Kind: history.AbortUpload, Key: request.Key, UploadID: completion.UploadID}
	read := history.Request{Kind: history.GetObject, Key: request.Key}
	switch {
	case request.MayExpire && percentile >= 95:
		return // left to the lifecycle rule
	case request.MayExpire:
		u.raceLifecycle(w, completion, start)
	case percentile < 30:
		if w.raceRequests(completion, abort).IsSuccess() {
			u.completionWins.Add(1)
		} else {
			u.abortWins.Add(1)
		}
	case percentile < 35:
		w.sendRequest(abort)
		w.sendRequest(completion)
	case percentile < 45:
		replacement := history.Request{Kind: history.UploadPart, Key: request.Key, UploadID: completion.UploadID, PartNumber: 1,
			Content: u.newContent(u.options.PartSize)}
		w.raceRequests(completion, replacement)
		w.sendRequest(abort)
	case percentile < 55:
		if version := w.sendRequest(completion).VersionID; version != "" {
			w.raceRequests(history.Request{Kind: history.DeleteObject, Key: request.Key, VersionID: version},
				history.Request{Kind: history.GetObject, Key: request.Key, VersionID: version})
		}
		return
	default:
		w.raceRequests(completion, read)
	}
	w.sendRequest(read)
}

// raceLifecycle completes an upload at about the age at which the lifecycle rule aborts it.
func (u *Uploads) raceLifecycle(w *worker, completion history.Request, start time.Time) {
	day := u.options.LifecycleDay
	time.Sleep(time.Until(start.Add(min(time.Duration(u.abortAge.Load()), 10*day) - day/2 + w.getRandomDuration(day))))
	if w.sendRequest(completion).IsSuccess() {
		u.lateCompletionWins.Add(1)
		u.abortAge.Add(int64(day / 100))
	} else {
		u.lifecycleAborts.Add(1)
		u.abortAge.Add(-int64(day / 100))
	}
}

// uploadParts creates an upload, sends its parts, and returns the request that completes it.
func (w *worker) uploadParts(creation history.Request, partSize int) (completion history.Request, isUploaded bool) {
	response := w.sendRequest(creation)
	completion = creation
	completion.Kind, completion.UploadID = history.CompleteUpload, response.UploadID
	for offset := 0; response.IsSuccess() && offset < creation.Content.Size; offset += partSize {
		response = w.sendRequest(history.Request{Kind: history.UploadPart, Bucket: creation.Bucket, Key: creation.Key, UploadID: completion.UploadID,
			PartNumber: offset/partSize + 1, Content: creation.Content, Offset: offset, Length: partSize})
		completion.PartETags = append(completion.PartETags, response.ETag)
	}
	return completion, response.IsSuccess()
}

// raceRequests sends two requests at about the same time through different endpoints, and returns the response to the first.
func (w *worker) raceRequests(first, second history.Request) *history.Response {
	firstDelay, secondDelay := w.getRandomDuration(maxRaceDelay), w.getRandomDuration(maxRaceDelay)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		time.Sleep(secondDelay)
		w.newWorker(w.index + 1).sendRequest(second)
	})
	time.Sleep(firstDelay)
	return w.sendRequest(first)
}

// WaitForLifecycle waits until the lifecycle rule has aborted all remaining uploads.
func (u *Uploads) WaitForLifecycle() error {
	var entries []history.Entry
	var listError error
	err := u.waitUntil("wait until no upload is open", func() bool {
		entries, listError = u.listAllEntries(history.ListUploads)
		return len(entries) == 0 || listError != nil
	})
	if err != nil && len(entries) > 0 {
		err = fmt.Errorf("%w: %d uploads remain, among them %+v", err, len(entries), entries[0])
	}
	return errors.Join(err, listError)
}

// Verify implements Workload.
func (u *Uploads) Verify() error { return errors.Join(u.WaitForLifecycle(), u.base.Verify()) }

// Check implements Workload.
func (u *Uploads) Check() checker.Violations {
	return append(u.base.Check(), checker.CheckUploads(u.listOperations(), u.options.LifecycleDay)...)
}
