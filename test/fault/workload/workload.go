// Package workload generates S3 traffic whose history package checker can check.
// It knows only S3 endpoints; faults are injected by its caller.
package workload

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	readerCount     = 64
	maxPageSize     = 1000
	smallObjectSize = 256
	pollInterval    = 200 * time.Millisecond
	// expiryTimeout bounds the wait for a lifecycle rule or a lock expiry that is due.
	expiryTimeout = 2 * time.Minute
)

// Workload is traffic on its own buckets. Its methods are called in the order of their declaration.
type Workload interface {
	// GetName returns the name that prefixes the workload's buckets.
	GetName() string
	// GetClient returns the client that holds the history.
	GetClient() *client.Client
	// Setup creates the buckets.
	Setup() error
	// Run sends requests until ctx ends, and returns when each has its response.
	Run(ctx context.Context)
	// Verify reads the final state into the history. An error means missing progress.
	Verify() error
	// Check returns the violations in the history.
	Check() checker.Violations
}

// Config holds what all workloads need.
type Config struct {
	Client client.Options
	// Seed determines the random choices of each worker and the bucket names.
	Seed uint64
}

// base implements what workloads have in common.
type base struct {
	name, bucket  string
	seed          uint64
	client        *client.Client
	lastContentID atomic.Uint64
}

func newBase(name string, config Config) *base {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	b := &base{name: name, bucket: fmt.Sprintf("%s-%d", name, config.Seed), seed: config.Seed ^ hash.Sum64(), client: client.New(config.Client)}
	b.lastContentID.Store(b.seed)
	return b
}

// GetName implements Workload.
func (b *base) GetName() string { return b.name }

// GetClient implements Workload.
func (b *base) GetClient() *client.Client { return b.client }

// GetBucket returns the name of the workload's main bucket.
func (b *base) GetBucket() string { return b.bucket }

func (b *base) listOperations() []*history.Operation { return b.client.GetHistory().ListOperations() }

func (b *base) newContent(size int) history.Content {
	return history.Content{ID: b.lastContentID.Add(1), Size: size}
}

// newLock returns a retention that lasts for duration on the cluster's wall clock.
func (b *base) newLock(mode string, duration time.Duration) *history.Lock {
	protectedUntil := b.client.GetHistory().GetTime() + duration
	return &history.Lock{Mode: mode, ProtectedUntil: protectedUntil,
		RetainUntil: b.client.GetServerTime().Add(duration + time.Second).Truncate(time.Second)}
}

// worker is a sequential client with its own random stream.
type worker struct {
	*base
	index  int
	random *rand.Rand
}

func (b *base) newWorker(index int) *worker {
	return &worker{base: b, index: index, random: rand.New(rand.NewPCG(b.seed, uint64(index)))}
}

// sendRequest performs a request, by default on the main bucket.
func (w *worker) sendRequest(request history.Request) *history.Response {
	if request.Bucket == "" {
		request.Bucket = w.bucket
	}
	return &w.client.Send(w.index, request).Response
}

func (w *worker) getRandomDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// runWorkers calls step repeatedly on count workers until ctx ends.
func (b *base) runWorkers(ctx context.Context, count int, step func(*worker)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() {
			for w := b.newWorker(index); ctx.Err() == nil && b.client.GetError() == nil; {
				step(w)
			}
		})
	}
	group.Wait()
}

// createBucket creates a bucket and sends each configuration request to it.
func (b *base) createBucket(bucket string, requests ...history.Request) error {
	for _, request := range append([]history.Request{{Kind: history.CreateBucket}}, requests...) {
		request.Bucket = bucket
		if operation := b.client.Send(0, request); !operation.Response.IsSuccess() && operation.Response.Code != "BucketAlreadyOwnedByYou" {
			return fmt.Errorf("set up bucket %q: %v", bucket, operation)
		}
	}
	return nil
}

// Setup creates the main bucket with versioning enabled.
func (b *base) Setup() error {
	return b.createBucket(b.bucket, history.Request{Kind: history.EnableVersioning})
}

// Verify reads every acknowledged version back and takes an inventory.
func (b *base) Verify() error {
	b.ReadAllVersions()
	return b.takeInventory()
}

// Check applies the checks that hold for every versioned bucket.
func (b *base) Check() checker.Violations {
	operations := b.listOperations()
	return append(checker.CheckResponses(operations), checker.CheckVersions(operations)...)
}

// listWrites returns the acknowledged writes of versions that were not deleted.
func (b *base) listWrites() (writes []*history.Operation) {
	operations := b.listOperations()
	isDeleted := map[[3]string]bool{}
	for _, operation := range operations {
		if request := &operation.Request; request.Kind.IsDelete() && operation.Response.IsSuccess() {
			isDeleted[[3]string{request.Bucket, request.Key, request.VersionID}] = true
		}
	}
	for _, operation := range operations {
		if request := &operation.Request; request.Kind.CreatesVersion() && operation.Response.IsSuccess() &&
			!isDeleted[[3]string{request.Bucket, request.Key, operation.Response.VersionID}] {
			writes = append(writes, operation)
		}
	}
	return writes
}

// ListContents returns the content of each acknowledged version that was not deleted.
func (b *base) ListContents() (contents []history.Content) {
	for _, write := range b.listWrites() {
		contents = append(contents, write.Request.Content)
	}
	return contents
}

// ReadAllVersions reads each acknowledged version that was not deleted, by version ID.
func (b *base) ReadAllVersions() {
	var reads []history.Request
	for _, write := range b.listWrites() {
		reads = append(reads, newVersionRead(write))
	}
	b.sendReads(reads)
}

func (b *base) sendReads(reads []history.Request) {
	var group sync.WaitGroup
	for reader := range readerCount {
		group.Go(func() {
			for index := reader; index < len(reads); index += readerCount {
				b.client.Send(reader, reads[index])
			}
		})
	}
	group.Wait()
}

func newVersionRead(write *history.Operation) history.Request {
	return history.Request{Kind: history.GetObject, Bucket: write.Request.Bucket, Key: write.Request.Key, VersionID: write.Response.VersionID}
}

// walkPages requests consecutive pages while visit returns true, and reports whether it reached the last one.
func (w *worker) walkPages(kind history.Kind, listing history.Listing, visit func(*history.Page) bool) bool {
	for {
		page := w.sendRequest(history.Request{Kind: kind, Listing: new(listing)}).Page
		if page == nil || !visit(page) {
			return false
		}
		if !page.IsTruncated || len(page.Entries) == 0 || page.Entries[len(page.Entries)-1] == listing.After {
			return !page.IsTruncated
		}
		listing.After, listing.ContinuationToken = page.Entries[len(page.Entries)-1], page.ContinuationToken
	}
}

func (b *base) listAllEntries(kind history.Kind) (entries []history.Entry, err error) {
	if !b.newWorker(0).walkPages(kind, history.Listing{PageSize: maxPageSize}, func(page *history.Page) bool {
		entries = append(entries, page.Entries...)
		return true
	}) {
		err = errors.Join(fmt.Errorf("%s of bucket %q stopped after %d entries", kind, b.bucket, len(entries)), b.client.GetError())
	}
	return entries, err
}

func (b *base) takeInventory() error {
	entries, err := b.listAllEntries(history.ListVersions)
	if err == nil {
		b.client.GetHistory().Append(&history.Operation{
			Request: history.Request{Kind: history.Inventory, Bucket: b.bucket},
			Attempt: history.Attempt{Response: history.Response{Status: 200, Page: &history.Page{Entries: entries}}},
		})
	}
	return err
}

// waitUntil polls isDone for at most expiryTimeout.
func (b *base) waitUntil(description string, isDone func() bool) error {
	for deadline := time.Now().Add(expiryTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) || b.client.GetError() != nil {
			return errors.Join(fmt.Errorf("%s: timeout after %v", description, expiryTimeout), b.client.GetError())
		}
	}
	return nil
}

// SummarizeWorkload returns the operation counts of a workload's history on one line.
func SummarizeWorkload(workload Workload) string {
	var retryCount, repeatedOutcomeCount, pageCount int
	operations := workload.GetClient().GetHistory().ListOperations()
	for _, operation := range operations {
		if operation.Request.Listing != nil {
			pageCount++
		}
		for _, attempt := range operation.OtherAttempts {
			if attempt.Response.IsDefinitive() {
				repeatedOutcomeCount++
			} else {
				retryCount++
			}
		}
	}
	return fmt.Sprintf("%s: %d operations, %d versions written, %d pages, %d dropped responses, %d failed or canceled attempts",
		workload.GetName(), len(operations), workload.GetClient().GetWriteCount(), pageCount, repeatedOutcomeCount, retryCount)
}
