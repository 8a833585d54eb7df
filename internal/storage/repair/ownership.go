package repair

import (
	"bytes"
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// checkBatchSize is how many chunks are collected before they are grouped by range.
	checkBatchSize = 32768
	minQuerySize   = 16
	maxQuerySize   = 1024
	maxDeleteCount = 4096
)

// commitFloor is the floor that any range would have if it advanced now.
type commitFloor struct{ uptime, lag int64 }

func (w *Worker) getCommitFloor() (commitFloor, error) {
	now, lag := w.options.Cluster.GetTime(), w.options.Cluster.GetSettings().GetCommitFloorUs()
	if now == nil || lag <= 0 {
		return commitFloor{}, object.NewError(object.ServiceUnavailable, "node %s has no cluster time and commit floor yet", w.address)
	}
	return commitFloor{uptime: now.UptimeUs - lag, lag: lag}, nil
}

// checkChunks asks the owner ranges about chunks, which all have an owner. It sorts chunks by owner,
// and returns their states in that order. A chunk whose owner fails authentication counts as referenced.
func (w *Worker) checkChunks(ctx context.Context, record *pb.Volume, chunks []*listedChunk) ([]pb.ChunkState, error) {
	if object.IsArchiveVolume(record.Id) {
		return classifyBlobs(chunks), nil
	}
	floor, err := w.getCommitFloor()
	if err != nil {
		return nil, err
	}
	failureCount, err := w.openOwners(record, chunks)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(chunks, compareOwners)
	states := slices.Repeat([]pb.ChunkState{pb.ChunkState_CHUNK_STATE_REFERENCED}, failureCount)
	chunks = chunks[failureCount:]
	for querySize := maxQuerySize; len(chunks) > 0; {
		covered, err := w.checkLeadingChunks(ctx, record, chunks[:min(querySize, len(chunks))], floor)
		if err != nil {
			return nil, err
		}
		states, chunks = append(states, covered...), chunks[len(covered):]
		// Chunks beyond the range's end are sent again, so follow the number that a range takes.
		querySize = min(max(2*len(covered), minQuerySize), maxQuerySize)
	}
	return states, nil
}

// compareOwners orders the chunks without a reference first.
func compareOwners(a, b *listedChunk) int {
	switch {
	case a.reference == b.reference:
		return 0
	case a.reference == nil:
		return -1
	case b.reference == nil:
		return 1
	default:
		return bytes.Compare(a.reference.Owner.RangeKey, b.reference.Owner.RangeKey)
	}
}

// checkLeadingChunks returns the states of the leading chunks that one range owns. It advances the
// range's floor only if that can decide one of them.
func (w *Worker) checkLeadingChunks(ctx context.Context, record *pb.Volume, chunks []*listedChunk, floor commitFloor) ([]pb.ChunkState, error) {
	states, err := w.queryChunks(ctx, record, chunks)
	if err != nil {
		return nil, err
	}
	for index, state := range states {
		if state != pb.ChunkState_CHUNK_STATE_UNDECIDED || max(chunks[index].getStartUptime(), record.ReencodingUptimeUs) >= floor.uptime {
			continue
		}
		command := &pb.Command{
			Time:      w.options.Cluster.GetTime(),
			Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: floor.lag}},
		}
		if _, err := w.options.Metadata.Propose(ctx, chunks[0].reference.Owner.RangeKey, command); err != nil {
			return nil, err
		}
		return w.queryChunks(ctx, record, chunks[:len(states)])
	}
	return states, nil
}

func (w *Worker) queryChunks(ctx context.Context, record *pb.Volume, chunks []*listedChunk) ([]pb.ChunkState, error) {
	check := &pb.CheckChunks{VolumeId: record.Id, ReencodingUptimeUs: record.ReencodingUptimeUs}
	check.Chunks = make([]*pb.ChunkReference, len(chunks))
	for index, chunk := range chunks {
		check.Chunks[index] = chunk.reference
	}
	query := &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}
	result, err := w.options.Metadata.Query(ctx, check.Chunks[0].Owner.RangeKey, query)
	if err != nil {
		return nil, err
	}
	if count := len(result.ChunkStates); count == 0 || count > len(chunks) {
		return nil, object.NewError(object.InternalError, "CheckChunks returned %d states for %d chunks of volume %d", count, len(chunks), record.Id)
	}
	return result.ChunkStates, nil
}

// deleteShards deletes, from the member at cursor index, its shards of chunks that are reclaimable.
func (w *Worker) deleteShards(ctx context.Context, cursors []*cursor, index int, reclaimable []*listedChunk) error {
	var ids []*pb.ChunkID
	for _, chunk := range reclaimable {
		if chunk.present.HasSlot(index) {
			ids = append(ids, getChunkID(chunk.header.Chunk))
		}
	}
	for batch := range slices.Chunk(ids, maxDeleteCount) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		request := &pb.DeleteShardsRequest{Member: cursors[index].request.Member, Chunks: batch}
		_, err := rpc.DeleteShards.Call(ctx, w.options.Client, cursors[index].address, request)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
