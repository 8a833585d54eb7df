package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
)

// LoadOptions select the share of a Dataset that one process writes.
type LoadOptions struct {
	WriteOptions `embed:""`
	ShardIndex   int `name:"shard" help:"Index of this process, from 0."`
	ShardCount   int `name:"shards" default:"1" help:"Number of processes that share the load."`
}

// LoadBucket writes the missing versions of a shard into an existing, versioned bucket. Each stream
// fills one contiguous span of keys in order, so an interrupted load resumes from what the bucket
// holds, provided that it has ended and that the dataset and all options are the same.
func LoadBucket(ctx context.Context, client *admin.Client, dataset Dataset, options LoadOptions, progress io.Writer) (WriteResult, error) {
	if options.ShardIndex < 0 || options.ShardIndex >= options.ShardCount {
		return WriteResult{}, fmt.Errorf("shard %d is not between 0 and %d", options.ShardIndex, options.ShardCount-1)
	}
	w, err := newWriter(ctx, client, dataset)
	if err != nil {
		return WriteResult{}, err
	}
	lister := gateway.New(gateway.Options{Metadata: client.Metadata, Logger: slog.New(slog.DiscardHandler)})
	group, ctx := errgroup.WithContext(ctx)
	spanCount := options.ShardCount * options.StreamCount
	for streamIndex := range options.StreamCount {
		spanIndex := streamIndex*options.ShardCount + options.ShardIndex
		group.Go(func() error {
			return w.newStream(options.BatchSize).loadSpan(ctx, lister, dataset.KeyCount*spanIndex/spanCount, dataset.KeyCount*(spanIndex+1)/spanCount)
		})
	}
	return w.meter.measureWrites(progress, group.Wait)
}

// loadSpan writes blocks of keys, with one batch for each version, which keeps a key's versions in order.
func (s *stream) loadSpan(ctx context.Context, lister *gateway.Gateway, first, end int) error {
	first, storedCounts, err := s.findResumePoint(ctx, lister, first, end)
	if err != nil {
		return err
	}
	for ; first < end; first, storedCounts = first+len(s.calls), nil {
		for versionIndex := range s.dataset.VersionsPerKey {
			for keyIndex := first; keyIndex < min(first+len(s.calls), end); keyIndex++ {
				if storedCounts == nil || storedCounts[FormatKey(keyIndex)] <= versionIndex {
					s.addPut(ctx, keyIndex, versionIndex)
				}
			}
			if err := s.sendBatch(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// findResumePoint returns the first key of the last block that has a version, and its keys' version counts.
func (s *stream) findResumePoint(ctx context.Context, lister *gateway.Gateway, first, end int) (blockStart int, versionCounts map[string]int, err error) {
	blockSize := len(s.calls)
	startedCount := sort.Search((end-first+blockSize-1)/blockSize, func(blockIndex int) bool {
		isEmpty, start := true, first+blockIndex*blockSize
		if err == nil {
			err = s.visitVersions(ctx, lister, start, min(start+blockSize, end), func(string) bool { isEmpty = false; return false })
		}
		return isEmpty
	})
	if startedCount == 0 || err != nil {
		return first, nil, err
	}
	blockStart, versionCounts = first+(startedCount-1)*blockSize, map[string]int{}
	err = s.visitVersions(ctx, lister, blockStart, min(blockStart+blockSize, end), func(key string) bool { versionCounts[key]++; return true })
	return blockStart, versionCounts, err
}

// visitVersions calls visit for each version of the keys from first to end, until it returns false.
func (s *stream) visitVersions(ctx context.Context, lister *gateway.Gateway, first, end int, visit func(key string) bool) error {
	// A listing within one directory does not run on through the empty ranges that follow.
	for ; first < end; first += keysPerDirectory - first%keysPerDirectory {
		request := &gateway.ListRequest{Bucket: s.dataset.Bucket, Prefix: string(appendDirectory(nil, first)),
			KeyMarker: formatMarker(first), MaxEntries: gateway.MaxPageSize}
		for lastKey, start := FormatKey(end-1), time.Now(); ; {
			page, err := lister.ListVersions(ctx, request)
			if (errors.Is(err, object.SlowDown) || errors.Is(err, object.ServiceUnavailable)) && ctx.Err() == nil && time.Since(start) < batchTimeout {
				continue
			} else if err != nil {
				return fmt.Errorf("list the versions after %s: %w", request.KeyMarker, err)
			}
			for _, entry := range page.Entries {
				if key := string(entry.Key); key > lastKey || !visit(key) {
					return nil
				}
			}
			if !page.IsTruncated {
				break
			}
			request.KeyMarker, request.IDMarker = page.NextKeyMarker, page.NextIDMarker
		}
	}
	return nil
}

// SplitBucket divides the keys of a dataset into rangeCount even spans, as `rangestore range split` would.
func SplitBucket(ctx context.Context, client *admin.Client, dataset Dataset, rangeCount int) error {
	bucket, err := client.GetBucket(ctx, dataset.Bucket)
	if err != nil {
		return err
	}
	// Bisection lets the splits of one level run at once, each in another range.
	var splitSpans func(first, end int) error
	splitSpans = func(first, end int) error {
		if end-first < 2 {
			return nil
		}
		middle := (first + end) / 2
		if err := client.SplitRange(ctx, keys.MakeObjectKey(bucket.Id, FormatKey(dataset.KeyCount*middle/rangeCount))); err != nil {
			return err
		}
		var group errgroup.Group
		group.Go(func() error { return splitSpans(first, middle) })
		return errors.Join(splitSpans(middle, end), group.Wait())
	}
	return splitSpans(0, rangeCount)
}

// Usage is the size of a cluster's metadata.
type Usage struct {
	RangeCount int `json:"range_count"`
	// ReplicationFactor is the mean over the bucket's ranges.
	ReplicationFactor float64 `json:"replication_factor"`
	// DiskBytes covers all metadata nodes, with Raft logs and uncompacted tables.
	DiskBytes          int64 `json:"disk_bytes"`
	RunningChangeCount int   `json:"running_change_count"`
	// ReplicaCounts and LeaderCounts cover the bucket's ranges, by node name.
	ReplicaCounts map[string]int `json:"replica_counts"`
	LeaderCounts  map[string]int `json:"leader_counts"`
}

// MeasureUsage describes the ranges of a bucket, and the disk usage of the whole cluster.
func MeasureUsage(ctx context.Context, client *admin.Client, bucketName string) (Usage, error) {
	bucket, err := client.GetBucket(ctx, bucketName)
	if err != nil {
		return Usage{}, err
	}
	status, err := admin.GetStatus(ctx, client.Metadata)
	if err != nil {
		return Usage{}, err
	}
	ranges, err := admin.ListRanges(ctx, client.Metadata, keys.GetBucketSpan(bucket.Id))
	usage := Usage{RangeCount: len(ranges), RunningChangeCount: int(status.Cluster.RunningChangeCount), ReplicaCounts: map[string]int{},
		LeaderCounts: map[string]int{}}
	replicaCount := 0
	for _, entry := range ranges {
		usage.LeaderCounts[entry.Leader]++
		for _, name := range entry.Replicas {
			usage.ReplicaCounts[name]++
			replicaCount++
		}
	}
	usage.ReplicationFactor = float64(replicaCount) / float64(max(len(ranges), 1))
	for _, node := range status.Nodes {
		usage.DiskBytes += node.MetadataBytes
	}
	return usage, err
}
