package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	listingWriterCount = 16
	listerCount        = 4
	maxVersionsPerKey  = 4
	maxPagesPerWalk    = 30
	maxListingDelay    = 20 * time.Millisecond
	// delayPerEntry bounds the rate at which listed entries enter the history.
	delayPerEntry = 200 * time.Microsecond
)

// Listings pages through a versioned bucket while its keys are written, hidden
// by delete markers and deleted. Each key has one writer.
type Listings struct {
	*base
	keyCount int
	versions [][]string // by key index, oldest first; accessed only by the key's writer
}

// NewListings returns a workload on keyCount keys.
func NewListings(config Config, keyCount int) *Listings {
	return &Listings{base: newBase("listings", config), keyCount: keyCount, versions: make([][]string, keyCount)}
}

// getListingKey returns keys in two levels of small directories, with names that sort around the delimiter.
func getListingKey(index int) string {
	separators := [...]string{"/", "/", "/", "-", ".", "0", "//", "/é "}
	return fmt.Sprintf("d%02d/s%03d%s%d", index/400, index/8%50, separators[index%8], index%8)
}

// GetRandomKey returns one of the workload's keys.
func (l *Listings) GetRandomKey(random *rand.Rand) string {
	return getListingKey(random.IntN(l.keyCount))
}

// Run implements Workload.
func (l *Listings) Run(ctx context.Context) {
	l.runWorkers(ctx, listingWriterCount+listerCount, func(w *worker) {
		if w.index < listingWriterCount {
			l.writeKey(w)
		} else {
			l.walkRandomListing(ctx, w)
		}
	})
}

func (l *Listings) writeKey(w *worker) {
	time.Sleep(w.getRandomDuration(maxListingDelay))
	index := w.random.IntN(l.keyCount/listingWriterCount)*listingWriterCount + w.index
	versions := l.versions[index]
	request := history.Request{Kind: history.DeleteObject, Key: getListingKey(index)}
	switch choice := w.random.IntN(10); {
	case len(versions) == maxVersionsPerKey || len(versions) > 0 && choice < 2:
		deletedIndex := w.random.IntN(len(versions))
		request.VersionID, l.versions[index] = versions[deletedIndex], slices.Delete(slices.Clone(versions), deletedIndex, deletedIndex+1)
		w.sendRequest(request)
		return
	case choice >= 5:
		request.Kind, request.Content = history.PutObject, l.newContent(smallObjectSize)
	}
	if response := w.sendRequest(request); response.IsSuccess() {
		l.versions[index] = append(versions, response.VersionID)
	}
}

func (l *Listings) walkRandomListing(ctx context.Context, w *worker) {
	kind := selectRandom(w.random, history.ListObjectsV1, history.ListObjectsV2, history.ListVersions)
	key := l.GetRandomKey(w.random)
	listing := history.Listing{Prefix: key[:selectRandom(w.random, 0, 0, 2, 4, 7)], PageSize: selectRandom(w.random, 1, 3, 20, 100, maxPageSize)}
	if kind != history.ListVersions && w.random.IntN(2) == 0 {
		listing.Delimiter = "/"
	}
	if w.random.IntN(2) == 0 {
		listing.After.Key = key
	}
	pageCount := 0
	w.walkPages(kind, listing, func(page *history.Page) bool {
		time.Sleep(w.getRandomDuration(maxListingDelay) + time.Duration(len(page.Entries))*delayPerEntry)
		pageCount++
		return ctx.Err() == nil && pageCount < maxPagesPerWalk
	})
}

func selectRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// Verify implements Workload.
func (l *Listings) Verify() error {
	_, err := l.listAllEntries(history.ListObjectsV2)
	return errors.Join(err, l.base.Verify())
}

// Check implements Workload.
func (l *Listings) Check() checker.Violations {
	return append(l.base.Check(), checker.CheckListings(l.listOperations())...)
}
