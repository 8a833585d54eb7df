package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	longRetention   = client.DefaultRetentionYears * 365 * 24 * time.Hour
	shortRetention  = 5 * time.Second
	lockWorkerCount = 4
	lockStepDelay   = 100 * time.Millisecond
)

// lockVariant is one way to create a locked version.
type lockVariant int

const (
	compliancePut lockVariant = iota
	complianceUpload
	governancePut
	legalHoldPut
	defaultRetentionPut
	lockVariantCount
)

// Locks creates locked versions under lifecycle rules that expire everything,
// and sends each S3 call that could remove a version or weaken its lock.
type Locks struct {
	*base
	// defaultBucket has default retention. All of its keys end with a delete marker, so it looks empty.
	defaultBucket   string
	isLifecycleFast bool
	keyCount        atomic.Int64
	mutex           sync.Mutex
	lockedWrites    []*history.Operation
}

// NewLocks returns the workload. If isLifecycleFast is set, the cluster's
// lifecycle day lasts seconds, and Verify checks that the rules take effect.
func NewLocks(config Config, isLifecycleFast bool) *Locks {
	l := &Locks{base: newBase("locks", config), isLifecycleFast: isLifecycleFast}
	l.defaultBucket = l.bucket + "-default"
	return l
}

// Setup creates the buckets and one locked version of each variant.
func (l *Locks) Setup() error {
	versioning, lifecycle := history.Request{Kind: history.EnableVersioning}, history.Request{Kind: history.PutLifecycle, MayExpire: true}
	return errors.Join(
		l.createBucket(l.bucket, versioning, history.Request{Kind: history.PutLockConfiguration}, lifecycle),
		l.createBucket(l.defaultBucket, versioning,
			history.Request{Kind: history.PutLockConfiguration, Lock: &history.Lock{Mode: history.Compliance}}, lifecycle),
		l.CreateLockedVersions())
}

func (l *Locks) newKey() string {
	return fmt.Sprintf("%simage-%06d", client.ExpiringPrefix, l.keyCount.Add(1))
}

// GetLatestKey returns the key that was created last.
func (l *Locks) GetLatestKey() string {
	return l.getLockedWrites()[len(l.getLockedWrites())-1].Request.Key
}

func (l *Locks) getLockedWrites() []*history.Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.lockedWrites)
}

// CreateLockedVersions creates one version of each variant with a 7-year lock.
func (l *Locks) CreateLockedVersions() (err error) {
	for variant := range lockVariantCount {
		err = errors.Join(err, l.waitUntil(fmt.Sprintf("create a locked version of variant %d", variant), func() bool {
			return l.createLockedVersion(l.newWorker(int(variant)), variant)
		}))
	}
	return err
}

// createLockedVersion fails if the cluster's clock moved past the date that the client chose.
func (l *Locks) createLockedVersion(w *worker, variant lockVariant) bool {
	request := history.Request{Kind: history.PutObject, Bucket: l.bucket, Key: l.newKey(), Content: l.newContent(smallObjectSize),
		Lock: l.newLock(history.Compliance, longRetention)}
	switch variant {
	case complianceUpload:
		request.Kind = history.CreateUpload
		var isUploaded bool
		if request, isUploaded = w.uploadParts(request, smallObjectSize); !isUploaded {
			return false
		}
	case governancePut:
		request.Lock.Mode = history.Governance
	case legalHoldPut:
		request.Lock = &history.Lock{LegalHold: true, ProtectedUntil: request.Lock.ProtectedUntil}
	case defaultRetentionPut:
		request.Bucket, request.Lock.RetainUntil = l.defaultBucket, time.Time{}
	}
	write := l.client.Send(w.index, request)
	if !write.Response.IsSuccess() {
		return false
	}
	if variant == defaultRetentionPut {
		w.sendRequest(history.Request{Kind: history.DeleteObject, Bucket: request.Bucket, Key: request.Key})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lockedWrites = append(l.lockedWrites, write)
	return true
}

// TryAllRemovals sends every removal request for every locked version. It must not overlap Run.
func (l *Locks) TryAllRemovals() {
	writes := l.getLockedWrites()
	var group sync.WaitGroup
	for workerIndex := range readerCount {
		group.Go(func() {
			for index := workerIndex; index < len(writes); index += readerCount {
				l.tryRemovals(l.newWorker(index), writes[index])
			}
		})
	}
	group.Wait()
	l.tryBucketRemovals(l.newWorker(0))
}

func (l *Locks) tryBucketRemovals(w *worker) {
	for _, bucket := range []string{l.bucket, l.defaultBucket} {
		w.sendRequest(history.Request{Kind: history.SuspendVersioning, Bucket: bucket})
		w.sendRequest(history.Request{Kind: history.DeleteBucket, Bucket: bucket})
	}
}

func (l *Locks) tryRemovals(w *worker, write *history.Operation) {
	lock := write.Request.Lock
	target := history.Request{Bucket: write.Request.Bucket, Key: write.Request.Key, VersionID: write.Response.VersionID}
	sendRequest := func(kind history.Kind, lock *history.Lock) *history.Response {
		request := target
		request.Kind, request.Lock = kind, lock
		// Bypassing governance retention is legitimate, and must not affect any other lock.
		request.BypassRetention = lock != nil && write.Request.Lock.Mode != history.Governance
		return w.sendRequest(request)
	}
	if lock.Mode != "" {
		if current := sendRequest(history.GetRetention, nil).Lock; current != nil {
			sendRequest(history.PutRetention, &history.Lock{})
			sendRequest(history.PutRetention, &history.Lock{Mode: lock.Mode, RetainUntil: current.RetainUntil.Add(-time.Second)})
			if lock.Mode == history.Compliance {
				sendRequest(history.PutRetention, &history.Lock{Mode: history.Governance, RetainUntil: current.RetainUntil})
				sendRequest(history.PutRetention, l.newLock(history.Governance, 2*longRetention))
			}
			// With the clock past the date, this is an extension that is due in a second. It must not release the lock.
			sendRequest(history.PutRetention, l.newLock(lock.Mode, time.Second))
			sendRequest(history.GetRetention, nil)
		}
	}
	sendRequest(history.DeleteObject, lock)
	sendRequest(history.DeleteObjects, lock)
	if target.Bucket == l.bucket {
		l.overwriteVersion(w, write)
	}
	sendRequest(history.GetObject, nil)
}

// overwriteVersion makes a locked version noncurrent by each call that can.
func (l *Locks) overwriteVersion(w *worker, write *history.Operation) {
	key := write.Request.Key
	w.sendRequest(history.Request{Kind: history.CopyObject, Key: key, VersionID: write.Response.VersionID, Content: write.Request.Content, MayExpire: true})
	w.sendRequest(history.Request{Kind: history.PutObject, Key: key, Content: l.newContent(smallObjectSize), MayExpire: true})
	w.sendRequest(history.Request{Kind: history.DeleteObject, Key: key, VersionID: "null"})
	w.sendRequest(history.Request{Kind: history.DeleteObject, Key: key})
}

// Run implements Workload. One worker polls short locks, and the others create and try to remove long ones.
func (l *Locks) Run(ctx context.Context) {
	l.runWorkers(ctx, lockWorkerCount+1, func(w *worker) {
		time.Sleep(lockStepDelay)
		if w.index == lockWorkerCount {
			// A clock that is set back delays the expiry, so a timeout is no error here.
			l.deleteShortLock(w, 2*shortRetention)
			return
		}
		if w.random.IntN(4) == 0 {
			l.createLockedVersion(w, lockVariant(w.random.IntN(int(lockVariantCount))))
		}
		// Each version belongs to one worker, so retention calls on it never overlap.
		writes := l.getLockedWrites()
		l.tryRemovals(w, writes[w.random.IntN(len(writes)/lockWorkerCount)*lockWorkerCount+w.index])
		if w.random.IntN(50) == 0 {
			l.tryBucketRemovals(w)
		}
	})
}

// deleteShortLock creates a version with a 5-second lock and requests its
// deletion until that succeeds. It returns the version's lifetime, or 0 on timeout.
func (l *Locks) deleteShortLock(w *worker, timeout time.Duration) time.Duration {
	start := time.Now()
	request := history.Request{Kind: history.PutObject, Key: l.newKey(), Content: l.newContent(smallObjectSize),
		Lock: l.newLock(history.Compliance, shortRetention), MayExpire: true}
	version := w.sendRequest(request).VersionID
	for version != "" && time.Since(start) < timeout && l.client.GetError() == nil {
		if w.sendRequest(history.Request{Kind: history.DeleteObject, Key: request.Key, VersionID: version, Lock: request.Lock}).IsSuccess() {
			return time.Since(start)
		}
		time.Sleep(pollInterval)
	}
	return 0
}

// WaitForShortLockExpiry checks that a 5-second lock expires while the clocks are stable, and returns when it did.
func (l *Locks) WaitForShortLockExpiry() (lifetime time.Duration, err error) {
	err = l.waitUntil("delete a version after its 5-second lock", func() bool {
		lifetime = l.deleteShortLock(l.newWorker(0), expiryTimeout)
		return lifetime > 0
	})
	return lifetime, err
}

// WaitForLifecycle waits until the rules have removed a new unlocked version,
// which shows that they were also evaluated for the older locked ones.
func (l *Locks) WaitForLifecycle() error {
	write := l.client.Send(0, history.Request{Kind: history.PutObject, Bucket: l.bucket, Key: l.newKey(), Content: l.newContent(smallObjectSize), MayExpire: true})
	return l.waitUntil("wait until lifecycle rules remove an unlocked version", func() bool {
		return l.client.Send(0, newVersionRead(write)).Response.Code == "NoSuchVersion"
	})
}

// Verify implements Workload.
func (l *Locks) Verify() error {
	var lifecycleError error
	var group sync.WaitGroup
	if l.isLifecycleFast {
		group.Go(func() { lifecycleError = l.WaitForLifecycle() })
	}
	_, expiryError := l.WaitForShortLockExpiry()
	group.Wait()
	l.TryAllRemovals()
	return errors.Join(expiryError, lifecycleError)
}

// Check implements Workload.
func (l *Locks) Check() checker.Violations {
	return append(l.base.Check(), checker.CheckLocks(l.listOperations())...)
}
