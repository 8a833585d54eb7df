package upload

import (
	"context"
	"crypto/md5"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// discardTimeout bounds the wait of a failed write for its chunk writes, and then that for its range. A sweep deletes what remains.
const discardTimeout = 2 * time.Second

// delayCancellation returns a context that ends discardTimeout after ctx. A canceled chunk write does not tell the volume
// that may have the chunk, so discardChunks could not name it.
func delayCancellation(ctx context.Context) (_ context.Context, stop func()) {
	delayed, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	stopDelay := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(discardTimeout):
			cancel(context.Cause(ctx))
		case <-delayed.Done():
		}
	})
	return delayed, func() {
		stopDelay()
		cancel(nil)
	}
}

// discardChunks turns the stored chunks of the current attempt into garbage, because no quota counts them. The attempt must
// neither have been proposed, nor have the write ID of a delegation. In w.part.VolumeIds, 0 stands for a chunk that was not stored.
//
// It proposes the write with a new token whose window has ended. Apply refuses that at every cluster version, fences the write ID
// and records the garbage. The client's token gets no outcome, so its retry executes.
func (w *partWrite) discardChunks(ctx context.Context) {
	storedIndex := slices.IndexFunc(w.part.VolumeIds, func(volumeID uint64) bool { return volumeID != 0 })
	if storedIndex < 0 {
		return
	}
	part := &pb.Part{
		Number: w.part.Number, WriteId: w.part.WriteId, Md5: make([]byte, md5.Size), VolumeIds: slices.Clone(w.part.VolumeIds),
		Size: min(int64(len(w.part.VolumeIds))*object.ChunkSize, object.MaxPartSize),
	}
	for index, volumeID := range part.VolumeIds {
		if volumeID == 0 {
			part.VolumeIds[index] = part.VolumeIds[storedIndex] // The deletion of an absent chunk succeeds.
		}
	}
	command := &pb.Command{Token: &pb.RequestToken{Id: part.WriteId}, Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{Part: part}}}
	if w.contentID != nil {
		command.Operation = &pb.Command_CommitPart{CommitPart: &pb.CommitPart{UploadId: w.contentID, Part: part}}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), discardTimeout)
	defer cancel()
	_, _ = w.writer.Ranges.ProposeCommand(ctx, 0, w.rangeKey, command) // Its outcome is always a rejection.
}
