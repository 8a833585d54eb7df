package maintenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	recallPassConcurrency = 8
	recallsPerPass        = 8
	// minLossAge keeps a short commit floor from giving up the members whose nodes are still starting.
	minLossAge = time.Minute
)

// RecallVolumes is the part of *volume.Client that a recall uses.
type RecallVolumes interface {
	RecallChunks(ctx context.Context, request volume.RecallRequest) ([]volume.RecalledChunk, error)
	RewriteChunks(ctx context.Context, chunks []volume.RecalledChunk) (volumeID uint64, err error)
}

func (w *Worker) makeRecallJob() job {
	return job{
		name:          "recall",
		getWriteCount: (*pb.ObjectRangeState).GetDelegationWriteCount,
		getInterval:   func(*pb.Settings) time.Duration { return pollInterval },
		runPass:       w.runRecallPass,
		slots:         make(chan struct{}, recallPassConcurrency),
	}
}

// runRecallPass recalls the delegations that their holders no longer use.
func (w *Worker) runRecallPass(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
	now, result := w.options.Cluster.GetReconciledTime(), passResult{dueUptime: noDueUptime}
	if now == nil {
		return result, errTimeUnreconciled
	}
	var dueKeys []keys.RangeKey
	err := w.readRange(startKey, func(view statemachine.View) error {
		return objectstate.ScanDelegations(view, func(key keys.RangeKey, startUptime int64) {
			dueUptime := startUptime + delegation.RecallAge.Microseconds()
			if result.dueUptime = min(result.dueUptime, dueUptime); dueUptime <= now.UptimeUs {
				dueKeys = append(dueKeys, key)
			}
		})
	})
	var recalls errgroup.Group
	recalls.SetLimit(recallsPerPass)
	for _, key := range dueKeys {
		recalls.Go(func() error { return w.RecallDelegation(ctx, key, nil) })
	}
	return result, errors.Join(err, recalls.Wait())
}

// RecallDelegation ends the delegation that key has in the leader's applied state. If the holder has renewed it meanwhile, the next
// call succeeds. encodedAbort is empty, or a command that waits for the recall, and that its sender repeats afterward.
func (w *Worker) RecallDelegation(ctx context.Context, key keys.RangeKey, encodedAbort []byte) error {
	var record *pb.Delegation
	err := w.readRange(key, func(view statemachine.View) (err error) {
		record, err = objectstate.ReadDelegation(view, key)
		return err
	})
	if err != nil || record == nil {
		return err
	}
	if abort := new(pb.Command); abort.UnmarshalVT(encodedAbort) == nil && bytes.Equal(abort.GetAbortUpload().GetUploadId(), record.UploadId) {
		if err := w.abortDelegatedUpload(ctx, key, record, abort); !errors.Is(err, object.KeyDelegated) {
			return err
		}
	}
	// A caller that shares the failure of a canceled one retries.
	_, err, _ = w.recalls.Do(string(record.Id), func() (any, error) {
		parts, err := w.recallParts(ctx, record)
		if err != nil {
			return nil, fmt.Errorf("recall the parts of upload %x of key %s: %w", record.UploadId, key, err)
		}
		return nil, w.proposeCommand(ctx, key, &pb.Command{
			Operation:  &pb.Command_ChangeDelegation{ChangeDelegation: &pb.Empty{}},
			Delegation: &pb.DelegationChange{EndedId: record.Id, Parts: parts, IsRecall: true, WasRevoked: record.IsRevoked},
		})
	})
	return err
}

// abortDelegatedUpload ends the delegation of record with abort. It writes no chunk again, so it works on full disks.
// It returns object.KeyDelegated if apply would not have aborted the upload.
func (w *Worker) abortDelegatedUpload(ctx context.Context, key keys.RangeKey, record *pb.Delegation, abort *pb.Command) error {
	chunks, err := w.collectChunks(ctx, record)
	if err != nil {
		return fmt.Errorf("recall the parts of upload %x of key %s: %w", record.UploadId, key, err)
	}
	for index := range chunks {
		chunks[index].VolumeID = chunks[index].SourceVolumeID
	}
	abort.Delegation = &pb.DelegationChange{EndedId: record.Id, IsRecall: true, WasRevoked: record.IsRevoked, RequiresAbort: true}
	if abort.Delegation.Parts, err = w.listParts(chunks); err != nil {
		return err
	}
	// The gateway may not know of the cluster version yet.
	abort.RequiredVersion = max(abort.RequiredVersion, clusterversion.Version6)
	return w.proposeCommand(ctx, key, abort)
}

// recallParts returns pb.DelegationChange.parts. Every member of a listed part's volume has synced it.
func (w *Worker) recallParts(ctx context.Context, record *pb.Delegation) (parts []byte, err error) {
	chunks, err := w.collectChunks(ctx, record)
	if err != nil {
		return nil, err
	}
	if err := w.secureChunks(ctx, record, chunks); err != nil {
		return nil, err
	}
	return w.listParts(chunks)
}

// listParts encodes chunks as pb.DelegationChange.parts.
func (w *Worker) listParts(chunks []volume.RecalledChunk) (parts []byte, _ error) {
	clusterKey := w.options.GetKey()
	if clusterKey == nil {
		return nil, object.NewError(object.ServiceUnavailable, "the node has not received the cluster key yet")
	}
	for _, chunk := range chunks {
		writeID := chunk.Header.Chunk.WriteId
		part, err := clusterKey.OpenPartRecord(writeID, chunk.Header.SealedPart)
		if err != nil {
			return nil, fmt.Errorf("open the record of write %x: %w", writeID, err)
		}
		parts = delegation.AppendListedPart(parts, object.WriteID(writeID), chunk.VolumeID, part)
	}
	return parts, nil
}

// secureChunks writes again, and gives a new volume ID to, the chunks that a member may lack. It does so for all those of a revoked
// delegation, because a lost command may have let a deletion begin. Full disks waive that once no such request can be in flight.
func (w *Worker) secureChunks(ctx context.Context, record *pb.Delegation, chunks []volume.RecalledChunk) error {
	isPartial := func(chunk volume.RecalledChunk) bool { return chunk.VolumeID == 0 }
	isKept := func(chunk volume.RecalledChunk) bool { return !isPartial(chunk) && !record.IsRevoked }
	rewritten := slices.DeleteFunc(slices.Clone(chunks), isKept)
	if len(rewritten) == 0 {
		return nil
	}
	volumeID, err := w.options.Volumes.RewriteChunks(ctx, rewritten)
	if errors.Is(err, object.StorageFull) && !slices.ContainsFunc(chunks, isPartial) &&
		w.classifyAge(delegation.ID(record.Id)) >= volume.RecallAfterRepairDelay {
		return nil
	}
	for index, chunk := range chunks {
		if !isKept(chunk) {
			chunks[index].VolumeID = volumeID
		}
	}
	return err
}

// collectChunks returns the chunks of all named volumes, each once.
func (w *Worker) collectChunks(ctx context.Context, record *pb.Delegation) ([]volume.RecalledChunk, error) {
	id, chunks := delegation.ID(record.Id), make([]volume.RecalledChunk, delegation.MaxPartCount)
	age := w.classifyAge(id)
	if record.IsRecovered {
		// A recovery does not wait for absent or erased storage disks either, and may lose the last seconds of writes.
		age = max(age, volume.RecallAfterRepairDelay)
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for volumeIndex, volumeID := range record.VolumeIds {
		group.Go(func() error {
			found, err := w.options.Volumes.RecallChunks(ctx, volume.RecallRequest{
				DelegationID: id, Age: age, VolumeID: volumeID, InitialMemberCount: int(record.MemberCounts[volumeIndex]),
			})
			mutex.Lock()
			defer mutex.Unlock()
			for _, chunk := range found {
				if index := chunk.Header.Chunk.WriteId[delegation.IDSize]; chunks[index].VolumeID == 0 {
					chunks[index] = chunk
				}
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(chunks, func(chunk volume.RecalledChunk) bool { return chunk.RecalledShard == nil }), err
}

func (w *Worker) classifyAge(id delegation.ID) volume.RecallAge {
	settings := w.options.Cluster.GetSettings()
	switch age := w.options.Cluster.GetTime().GetUptimeUs() - id.GetStartUptime(); {
	case settings != nil && age > max(settings.CommitFloorUs, minLossAge.Microseconds()):
		return volume.RecallAfterCommitFloor
	case settings != nil && age > settings.RepairDelayUs:
		return volume.RecallAfterRepairDelay
	default:
		return volume.RecallBeforeRepairDelay
	}
}
