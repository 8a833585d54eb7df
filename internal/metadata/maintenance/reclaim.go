package maintenance

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	reclaimConcurrency    = 16
	reclaimPassesPerDelay = 8
	// volumeConcurrency bounds the DeleteChunks calls of one pass.
	volumeConcurrency = 32
	deleteTimeout     = 5 * time.Second
	// partialDeleteTimeout applies to a volume that has failed in the same pass. Its working members still get the request.
	partialDeleteTimeout = 250 * time.Millisecond
)

func (w *Worker) makeReclaimJob() job {
	return job{
		name:          "reclaim",
		getWriteCount: (*pb.ObjectRangeState).GetGarbageWriteCount,
		getInterval: func(settings *pb.Settings) time.Duration {
			return clock.ConvertMicroseconds(settings.ReclaimDelayUs) / reclaimPassesPerDelay
		},
		runPass: w.runReclaimPass,
		slots:   make(chan struct{}, reclaimConcurrency),
	}
}

// runReclaimPass deletes the chunks of all garbage whose grace period has ended. A record with a
// chunk on a failing volume stays for a later pass, and does not hold up the others.
func (w *Worker) runReclaimPass(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
	result := passResult{dueUptime: noDueUptime}
	now, delay := w.options.Cluster.GetReconciledTime(), w.options.Cluster.GetSettings().ReclaimDelayUs
	if now == nil {
		return passResult{}, errTimeUnreconciled
	}
	var page objectstate.GarbagePage
	failedVolumes := map[uint64]bool{}
	for ctx.Err() == nil {
		if err := w.readRange(startKey, func(view statemachine.View) (err error) {
			page, err = objectstate.ScanGarbage(view, page.NextCursor, now.UptimeUs-delay)
			return err
		}); err != nil {
			return result, err
		}
		if page.WaitingCount > 0 {
			result.dueUptime = min(result.dueUptime, page.OldestWaitingUptime+delay)
		}
		confirmed, err := w.confirmGarbage(ctx, page.Due)
		if err != nil {
			return result, err
		}
		deleted := w.deleteGarbage(ctx, confirmed, failedVolumes)
		if len(deleted) < len(page.Due) {
			result.dueUptime = now.UptimeUs
		}
		result.pendingCount += uint64(page.WaitingCount + len(page.Due) - len(deleted))
		if len(deleted) > 0 {
			removal := &pb.RemoveGarbage{Records: deleted, TombstoneLifetimeUs: w.options.Cluster.GetSettings().CommitFloorUs}
			command := &pb.Command{
				Time: now, RequiredVersion: w.options.Cluster.GetClusterVersion(),
				Operation: &pb.Command_RemoveGarbage{RemoveGarbage: removal},
			}
			if err := w.proposeCommand(ctx, deleted[0].RangeKey, command); err != nil {
				return result, err
			}
		}
		if page.NextCursor == nil {
			break
		}
	}
	return result, ctx.Err()
}

// confirmGarbage returns the records that a majority of the range has too, with the same chunks.
func (w *Worker) confirmGarbage(ctx context.Context, records []objectstate.Garbage) (confirmed []objectstate.Garbage, err error) {
	if len(records) == 0 {
		return nil, nil
	}
	check := &pb.CheckGarbage{Records: make([]*pb.GarbageID, len(records))}
	for index := range records {
		check.Records[index] = records[index].ID
	}
	result, err := w.options.Majority.Query(ctx, records[0].ID.RangeKey, &pb.Query{Operation: &pb.Query_CheckGarbage{CheckGarbage: check}})
	if err != nil {
		return nil, err
	}
	for index, digest := range result.GarbageDigests {
		if bytes.Equal(digest, records[index].ComputeDigest()) {
			confirmed = append(confirmed, records[index])
		}
	}
	return confirmed, nil
}

// deleteGarbage sends one request per volume, and returns the records whose chunks are all deleted. It adds to
// failedVolumes, whose backoff does not apply to the rest of the pass: their other members must free the space of every page.
func (w *Worker) deleteGarbage(ctx context.Context, records []objectstate.Garbage, failedVolumes map[uint64]bool) (deleted []*pb.GarbageID) {
	type deletion struct {
		chunks            []*pb.ChunkID
		isSent, isDeleted bool
	}
	deletions := map[uint64]*deletion{}
	for _, record := range records {
		for index := range record.Chunks {
			chunk := &record.Chunks[index]
			if deletions[chunk.VolumeID] == nil {
				deletions[chunk.VolumeID] = &deletion{}
			}
			d := deletions[chunk.VolumeID]
			d.chunks = append(d.chunks, &pb.ChunkID{WriteId: chunk.WriteID[:], Index: chunk.Index})
		}
	}
	var calls errgroup.Group
	calls.SetLimit(volumeConcurrency)
	for volumeID, d := range deletions {
		calls.Go(func() error {
			if d.isSent = ctx.Err() == nil && (failedVolumes[volumeID] || w.backoff.admitRequest(volumeID)); d.isSent {
				d.isDeleted = w.deleteChunks(ctx, volumeID, d.chunks, failedVolumes[volumeID])
			}
			return nil
		})
	}
	_ = calls.Wait() // The calls report through isDeleted.
	for volumeID, d := range deletions {
		failedVolumes[volumeID] = d.isSent && !d.isDeleted
	}
	for _, record := range records {
		if !slices.ContainsFunc(record.Chunks, func(chunk objectstate.ChunkAddress) bool { return !deletions[chunk.VolumeID].isDeleted }) {
			deleted = append(deleted, record.ID)
		}
	}
	return deleted
}

func (w *Worker) deleteChunks(ctx context.Context, volumeID uint64, chunks []*pb.ChunkID, hasFailed bool) (isDeleted bool) {
	timeout := deleteTimeout
	if hasFailed {
		timeout = partialDeleteTimeout
	}
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := w.options.Chunks.DeleteChunks(callContext, volumeID, chunks)
	if err != nil && hasFailed {
		return false
	}
	if isFirstFailure := w.backoff.recordResult(volumeID, err); isFirstFailure && ctx.Err() == nil {
		w.options.Logger.Warn("garbage of a volume cannot be deleted yet", "volume_id", volumeID, "error", err)
	}
	return err == nil
}
