package scale

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/gateway"
)

// RollbackResult describes an attack on every key and its rollback.
type RollbackResult struct {
	Attack          WriteResult    `json:"attack"`
	Rollback        admin.Rollback `json:"rollback"`
	RollbackSeconds float64        `json:"rollback_seconds"`
	KeysPerSecond   float64        `json:"keys_per_second"`
}

// AttackAndRollBack overwrites or deletes every key of a loaded bucket, rolls it back, and compares every key with the dataset.
func AttackAndRollBack(ctx context.Context, client *admin.Client, dataset Dataset, options WriteOptions, progress io.Writer) (
	result RollbackResult, err error,
) {
	w, err := newWriter(ctx, client, dataset)
	if err != nil {
		return result, err
	}
	// The times of two writers differ by less than the age of their samples.
	const maxSampleAge = 3 * time.Second
	rollbackTime := time.UnixMicro(w.getTime(ctx).WallUs).Add(maxSampleAge)
	time.Sleep(2 * maxSampleAge)
	group, attackContext := errgroup.WithContext(ctx)
	w.startStreams(group, options, dataset.KeyCount, func(s *stream, first, end int) error {
		for keyIndex := first; keyIndex < end; keyIndex++ {
			if keyIndex%10 == 0 {
				s.addDelete(attackContext, keyIndex)
			} else {
				s.addPut(attackContext, keyIndex, dataset.VersionsPerKey)
			}
		}
		return s.sendBatch(attackContext)
	})
	if result.Attack, err = w.meter.measureWrites(progress, group.Wait); err != nil {
		return result, err
	}
	start := time.Now()
	// The loader's commands name no cluster version, so the ranges date their traces from after the load.
	result.Rollback, err = client.RollBackBucket(ctx, admin.RollbackOptions{
		Bucket: dataset.Bucket, Time: rollbackTime, AcceptsIncompleteHistory: true,
		OnProgress: func(admin.Rollback) {}, OnLostKey: func(key string) { fmt.Fprintln(progress, "lost:", key) },
		OnUncertainKey: func(key string) { fmt.Fprintln(progress, "uncertain:", key) },
	})
	if result.RollbackSeconds = time.Since(start).Seconds(); err != nil {
		return result, err
	}
	result.KeysPerSecond = float64(dataset.KeyCount) / result.RollbackSeconds
	return result, compareCurrentVersions(ctx, client, dataset, options.StreamCount)
}

// compareCurrentVersions lists each directory, which is one page.
func compareCurrentVersions(ctx context.Context, client *admin.Client, dataset Dataset, concurrency int) error {
	lister := gateway.New(gateway.Options{Metadata: client.Metadata, Logger: slog.New(slog.DiscardHandler)})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for first := 0; first < dataset.KeyCount; first += keysPerDirectory {
		group.Go(func() error {
			prefix := string(appendDirectory(nil, first))
			page, err := lister.ListObjects(ctx, &gateway.ListRequest{Bucket: dataset.Bucket, Prefix: prefix, MaxEntries: keysPerDirectory})
			if err != nil {
				return err
			}
			if len(page.Entries) != min(keysPerDirectory, dataset.KeyCount-first) {
				return newWrongAnswer("directory %s has %d keys", prefix, len(page.Entries))
			}
			for index, entry := range page.Entries {
				expected := dataset.getDigest(first+index, dataset.VersionsPerKey-1)
				if string(entry.Key) != FormatKey(first+index) || !bytes.Equal(entry.EtagDigest, expected[:]) {
					return newWrongAnswer("key %s has MD5 %x, expected key %s with %x", entry.Key, entry.EtagDigest, FormatKey(first+index), expected)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
