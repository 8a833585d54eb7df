package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	sequenceWorkerCount = 32
	// A worker starts a new key every stepsPerKey steps, and mostly uses its newest activeKeyCount keys.
	stepsPerKey      = 20
	activeKeyCount   = 4
	maxSequenceDelay = 50 * time.Millisecond
	sequencePartSize = 8 << 10
	// codedObjectSize is above the size from which chunks are erasure-coded.
	codedObjectSize = 300 << 10
)

// Sequences runs through a recovery that may lose its newest writes. Each key has one client, which sends puts, uploads,
// deletions, lock extensions, reads and listings in sequence.
type Sequences struct {
	*base
	// Recovery must be set before Check. The zero value permits no loss.
	Recovery   checker.Recovery
	keys       [sequenceWorkerCount][]*sequenceKey
	stepCounts [sequenceWorkerCount]atomic.Int64
}

// sequenceKey holds what was acknowledged for a key, including what has been deleted or lost since.
type sequenceKey struct {
	name     string
	versions []sequenceVersion
	// completions has the request that completes each upload, by upload ID.
	completions map[string]history.Request
}

type sequenceVersion struct {
	id, etag     string // etag is empty for a delete marker
	hasRetention bool
}

// NewSequences returns the workload. The cluster's --min-part-size must be at most 8 KiB.
func NewSequences(name string, config Config) *Sequences {
	return &Sequences{base: newBase(name, config)}
}

// Setup implements Workload.
func (s *Sequences) Setup() error {
	return s.createBucket(s.bucket, history.Request{Kind: history.EnableVersioning}, history.Request{Kind: history.PutLockConfiguration})
}

func getSequenceKey(workerIndex, keyIndex int) string {
	return fmt.Sprintf("agent-%02d/key-%06d", workerIndex, keyIndex)
}

// GetActiveKey returns the newest key of a random worker.
func (s *Sequences) GetActiveKey(random *rand.Rand) string {
	workerIndex := random.IntN(sequenceWorkerCount)
	return getSequenceKey(workerIndex, int(s.stepCounts[workerIndex].Load()/stepsPerKey))
}

// Run implements Workload.
func (s *Sequences) Run(ctx context.Context) {
	s.runWorkers(ctx, sequenceWorkerCount, func(w *worker) {
		time.Sleep(w.getRandomDuration(maxSequenceDelay))
		keys := s.keys[w.index]
		if s.stepCounts[w.index].Add(1)%stepsPerKey == 1 {
			keys = append(keys, &sequenceKey{name: getSequenceKey(w.index, len(keys)), completions: map[string]history.Request{}})
			s.keys[w.index] = keys
		}
		if w.random.IntN(5) > 0 {
			keys = keys[max(0, len(keys)-activeKeyCount):]
		}
		s.sendRandomRequest(w, selectRandom(w.random, keys...))
	})
}

func (s *Sequences) sendRandomRequest(w *worker, key *sequenceKey) {
	if len(key.versions) == 0 {
		key.sendWrite(w, s.newPut(w))
		return
	}
	version := selectRandom(w.random, key.versions...)
	switch percentile := w.random.IntN(100); {
	case percentile < 20:
		key.sendWrite(w, s.newPut(w))
	case percentile < 30:
		request := s.newPut(w)
		request.IfMatch = key.versions[len(key.versions)-1].etag
		request.IfNoneMatch = request.IfMatch == ""
		key.sendWrite(w, request)
	case percentile < 45:
		s.sendUpload(w, key)
	case percentile < 50:
		key.sendWrite(w, history.Request{Kind: history.DeleteObject})
	case percentile < 70:
		w.sendRequest(history.Request{Kind: history.DeleteObject, Key: key.name, VersionID: version.id})
		// An upload from before a recovery must outlast this until deletions are resumed.
		if uploadIDs := slices.Sorted(maps.Keys(key.completions)); percentile < 55 && len(uploadIDs) > 0 {
			w.sendRequest(history.Request{Kind: history.AbortUpload, Key: key.name, UploadID: uploadIDs[0]})
		}
	case percentile < 85 && version.hasRetention:
		w.sendRequest(history.Request{Kind: history.PutRetention, Key: key.name, VersionID: version.id,
			Lock: s.newLock(history.Compliance, longRetention+time.Duration(s.stepCounts[w.index].Load())*time.Hour)})
	case percentile < 90:
		key.readVersion(w, version)
	default:
		key.readCurrentState(w)
	}
}

func (s *Sequences) newPut(w *worker) history.Request {
	size := selectRandom(w.random, smallObjectSize, sequencePartSize)
	if w.random.IntN(50) == 0 {
		size = codedObjectSize
	}
	longLock := s.newLock(history.Compliance, longRetention)
	return history.Request{Kind: history.PutObject, Content: s.newContent(size), Lock: selectRandom(w.random, nil, nil, nil, longLock,
		s.newLock(history.Compliance, shortRetention), &history.Lock{LegalHold: true, ProtectedUntil: longLock.ProtectedUntil})}
}

func (s *Sequences) sendUpload(w *worker, key *sequenceKey) {
	completion, isUploaded := w.uploadParts(history.Request{Kind: history.CreateUpload, Key: key.name,
		Content: s.newContent(partCount * sequencePartSize), Lock: selectRandom(w.random, nil, s.newLock(history.Compliance, longRetention)),
	}, sequencePartSize)
	if !isUploaded {
		return
	}
	key.completions[completion.UploadID] = completion
	switch w.random.IntN(5) {
	case 0: // left open for Verify
	case 1:
		w.sendRequest(history.Request{Kind: history.AbortUpload, Key: key.name, UploadID: completion.UploadID})
	default:
		key.sendWrite(w, completion)
	}
}

// sendWrite records the version of every attempt, because the retry of a lost write creates another one.
func (k *sequenceKey) sendWrite(w *worker, request history.Request) {
	request.Bucket, request.Key = w.bucket, k.name
	operation := w.client.Send(w.index, request)
	for _, attempt := range append([]history.Attempt{operation.Attempt}, operation.OtherAttempts...) {
		version := sequenceVersion{attempt.Response.VersionID, attempt.Response.ETag, request.Lock != nil && request.Lock.Mode != ""}
		if attempt.Response.IsSuccess() && !slices.Contains(k.versions, version) {
			k.versions = append(k.versions, version)
		}
	}
}

func (k *sequenceKey) readVersion(w *worker, version sequenceVersion) {
	if version.etag != "" {
		w.sendRequest(history.Request{Kind: history.GetObject, Key: k.name, VersionID: version.id})
	}
	if version.hasRetention {
		w.sendRequest(history.Request{Kind: history.GetRetention, Key: k.name, VersionID: version.id})
	}
}

func (k *sequenceKey) listPage(w *worker, kind history.Kind) *history.Page {
	return w.sendRequest(history.Request{Kind: kind, Key: k.name, Listing: &history.Listing{Prefix: k.name, PageSize: maxPageSize}}).Page
}

func (k *sequenceKey) readCurrentState(w *worker) {
	w.sendRequest(history.Request{Kind: history.GetObject, Key: k.name})
	k.listPage(w, history.ListVersions)
}

// verifyState completes the open uploads, among them those whose abort or completion was lost, and reads every version.
func (k *sequenceKey) verifyState(w *worker) {
	k.readCurrentState(w)
	if page := k.listPage(w, history.ListUploads); page != nil {
		for _, upload := range page.Entries {
			if completion, isUploaded := k.completions[upload.VersionID]; isUploaded {
				k.sendWrite(w, completion)
			}
		}
	}
	for _, version := range k.versions {
		k.readVersion(w, version)
		// The response shows whether the lock is in force, and that deletions are no longer held.
		w.sendRequest(history.Request{Kind: history.DeleteObject, Key: k.name, VersionID: version.id})
	}
}

// Verify implements Workload.
func (s *Sequences) Verify() error {
	var group sync.WaitGroup
	for index, keys := range s.keys {
		group.Go(func() {
			for _, key := range keys {
				key.verifyState(s.newWorker(index))
			}
		})
	}
	group.Wait()
	return s.client.GetError()
}

// MeasureLoss returns what the recovery has lost.
func (s *Sequences) MeasureLoss() checker.Loss {
	loss, _ := checker.CheckRecovery(s.listOperations(), s.Recovery)
	return loss
}

// Check implements Workload.
func (s *Sequences) Check() checker.Violations {
	_, violations := checker.CheckRecovery(s.listOperations(), s.Recovery)
	return violations
}
