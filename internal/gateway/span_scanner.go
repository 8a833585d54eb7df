package gateway

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	minScanFanout = 8
	maxScanFanout = 64
)

// spanScanner collects the first entries of a key span from the ranges that cover it.
//
// entries always holds exactly the entries below cursor, and cursor advances only to an end bound
// that a range reported for a scan that began at or below it. Cached range boundaries
// merely choose where speculative scans begin, so stale ones cannot cause a gap or a repetition.
type spanScanner struct {
	metadata Metadata
	// firstScan has the ID marker, which applies only to the first key.
	firstScan   *pb.List
	limit       int
	cursor, end keys.RangeKey
	entries     []*pb.ListEntry
	// speculative holds scans that began ahead of cursor, in key order.
	speculative []*rangeScan
	running     sync.WaitGroup
}

type rangeScan struct {
	start  keys.RangeKey
	limit  int
	done   chan struct{}
	result *pb.ListResult
	err    error
}

func (s *spanScanner) collectEntries(ctx context.Context) ([]*pb.ListEntry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer s.running.Wait()
	defer cancel()
	fanout := minScanFanout
	for scanCount := 0; len(s.entries) < s.limit && s.cursor != nil; scanCount++ {
		// At the yield so far, at least as many ranges again are needed.
		if scanCount > 0 && len(s.speculative) == 0 && len(s.entries) <= s.limit/2 {
			s.startSpeculativeScans(ctx, fanout)
			fanout = min(4*fanout, maxScanFanout)
		}
		scan := s.takeSpeculativeScan()
		if scan != nil {
			<-scan.done
		} else {
			scan = &rangeScan{start: s.cursor, limit: s.limit - len(s.entries)}
			s.runScan(ctx, scan, scanCount == 0)
		}
		if scan.err != nil {
			return nil, clustercall.ConvertMetadataError(scan.err)
		}
		if err := s.mergeScan(scan); err != nil {
			return nil, err
		}
	}
	return s.entries, nil
}

func (s *spanScanner) runScan(ctx context.Context, scan *rangeScan, isFirst bool) {
	list := &pb.List{Kind: s.firstScan.Kind, Prefix: s.firstScan.Prefix, Delimiter: s.firstScan.Delimiter, Limit: uint32(scan.limit),
		IncludesVersions: s.firstScan.IncludesVersions, IncludesCommitTimes: s.firstScan.IncludesCommitTimes}
	if isFirst {
		list.AfterVersion, list.AfterUploadId = s.firstScan.AfterVersion, s.firstScan.AfterUploadId
	}
	result, err := s.metadata.Query(ctx, scan.start, &pb.Query{Operation: &pb.Query_List{List: list}})
	scan.result, scan.err = result.GetList(), err
}

// startSpeculativeScans scans the ranges that follow the one with cursor, in parallel.
func (s *spanScanner) startSpeculativeScans(ctx context.Context, fanout int) {
	for _, span := range s.metadata.LookupRanges(s.cursor, fanout) {
		if bytes.Compare(span.Start, s.cursor) <= 0 || bytes.Compare(span.Start, s.end) >= 0 {
			continue
		}
		scan := &rangeScan{start: span.Start, limit: s.limit - len(s.entries), done: make(chan struct{})}
		s.speculative = append(s.speculative, scan)
		s.running.Go(func() {
			s.runScan(ctx, scan, false)
			close(scan.done)
		})
	}
}

// takeSpeculativeScan removes the scans that began at or below cursor, and returns the last or nil.
func (s *spanScanner) takeSpeculativeScan() (scan *rangeScan) {
	for len(s.speculative) > 0 && bytes.Compare(s.speculative[0].start, s.cursor) <= 0 {
		scan, s.speculative = s.speculative[0], s.speculative[1:]
	}
	return scan
}

// mergeScan adds the entries of scan from cursor on. A scan begins below cursor when a common
// prefix spans a range boundary; if it then does not reach far enough, it changes nothing.
func (s *spanScanner) mergeScan(scan *rangeScan) error {
	entries, nextKey := scan.result.GetEntries(), keys.RangeKey(scan.result.GetNextKey())
	isFull := len(entries) >= scan.limit
	beganAtCursor := bytes.Equal(scan.start, s.cursor)
	if !beganAtCursor {
		_, cursorKey, _ := s.cursor.ParseObjectKey()
		index, _ := slices.BinarySearchFunc(entries, cursorKey, func(entry *pb.ListEntry, key []byte) int { return bytes.Compare(entry.Key, key) })
		entries = entries[index:]
	}
	switch {
	case len(s.entries)+len(entries) >= s.limit:
		entries = entries[:s.limit-len(s.entries)]
	case isFull:
		return nil
	case len(nextKey) == 0 || bytes.Compare(nextKey, s.end) >= 0:
		s.cursor = nil
	case bytes.Compare(nextKey, s.cursor) > 0:
		s.cursor = nextKey
	case beganAtCursor:
		return object.NewError(object.InternalError, "the scan from %v ended at %v", scan.start, nextKey)
	}
	if s.entries == nil {
		s.entries = entries
	} else {
		s.entries = append(s.entries, entries...)
	}
	return nil
}
