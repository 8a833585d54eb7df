package volume

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// A hedged read costs one request on a replicated volume, and a reconstruction on a coded one.
	replicatedHedgeDelay = 40 * time.Millisecond
	codedHedgeDelay      = 150 * time.Millisecond
	repairHedgeDelay     = 2 * time.Second
	hedgeDelayPerMiB     = 25 * time.Millisecond
	fetchTimeout         = admission.ChunkReadTimeout
)

type shardRange struct{ slot, start, end int }

// shardCall is one ReadShard request. The fetch reads err and content once it has received the call.
type shardCall struct {
	shardRange
	content    buffer.Slice
	err        error
	isAnswered bool
}

// shardFetch obtains byte ranges of shards, the pieces. It first requests exactly those. If one is
// slow or fails, it also requests from other members the column, the range that covers every piece,
// until it has the column from enough members to decode. Replication is the case of one data shard.
type shardFetch struct {
	client   *Client
	record   *volumeRecord
	chunk    *pb.ChunkID
	isRepair bool
	label    admission.Label
	// prefersLocal is false if the fetch should use the copy that other gateways use too.
	prefersLocal               bool
	isSequential, isUnverified bool
	// preparesConnections opens a connection to each healthy member, so that neither a hedge nor a later read waits for a handshake.
	preparesConnections bool
	// With refreshesRecord, a failed or stalled member has the record looked up meanwhile. The fetch fails if that has changed.
	refreshesRecord bool

	pieces                 []shardRange
	columnStart, columnEnd int
	calls                  []*shardCall
	answers                chan *shardCall
	isDegraded             bool
	// hedgeCount is the number of expired hedge delays.
	hedgeCount int
}

func (c *Client) newFetch(record *volumeRecord, chunk *pb.ChunkID, isRepair bool) *shardFetch {
	return &shardFetch{client: c, record: record, chunk: chunk, isRepair: isRepair, answers: make(chan *shardCall, 2*len(record.disks))}
}

func (f *shardFetch) addPiece(piece shardRange) {
	if len(f.pieces) == 0 {
		f.columnStart = piece.start
	}
	f.pieces = append(f.pieces, piece)
	f.columnStart, f.columnEnd = min(f.columnStart, piece.start), max(f.columnEnd, piece.end)
}

// addChunkRange adds the pieces that hold a range of the chunk.
func (f *shardFetch) addChunkRange(chunkSize, offset, length int) {
	if f.record.Code.DataCount == 1 {
		f.addPiece(shardRange{max(0, f.selectSlot()), offset, offset + length})
		return
	}
	shardSize := GetShardSize(f.record.Code, chunkSize)
	for slot := offset / shardSize; slot*shardSize < offset+length; slot++ {
		f.addPiece(shardRange{slot, max(0, offset-slot*shardSize), min(shardSize, offset+length-slot*shardSize)})
	}
}

func (f *shardFetch) isColumn(call *shardCall) bool {
	return call.start == f.columnStart && call.end == f.columnEnd
}

// selectSlot returns the best member to ask for the column next, or -1 if none is left. Each chunk
// has its own order of equally good members, which spreads load without duplicating cached pages.
func (f *shardFetch) selectSlot() int {
	best, bestRank := -1, 0
	first := int(f.chunk.Index)
	if f.isRepair { // A rebuild reads the same members for all chunks, so that they can read ahead.
		first = int(f.record.Id % uint64(len(f.record.disks)))
	} else if size := len(f.chunk.WriteId); size > 0 {
		first += int(f.chunk.WriteId[size-1])
	}
	for step := range f.record.disks {
		slot := (first + step) % len(f.record.disks)
		disk := f.record.disks[slot]
		if disk == nil || slices.ContainsFunc(f.calls, func(call *shardCall) bool {
			return call.slot == slot && (f.isColumn(call) || !call.isAnswered || call.err != nil)
		}) {
			continue
		}
		rank, readCount := 1, disk.reads.started.Load()
		isReady := readCount > 0
		if f.preparesConnections && !disk.isNodeStalled() && !disk.isSlow() {
			isReady = f.client.options.Client.PrepareConnection(disk.address, rpc.LaneShard, f.label.Class)
		}
		switch {
		case disk.isNodeStalled():
			rank = 6
		case disk.isSlow():
			rank = 5
		case disk.isNodeRecovering():
			rank = 4
		case f.prefersLocal && disk.address == f.client.options.LocalAddress:
			rank = 0
		case f.prefersLocal && f.client.latencies.isDiskLagging(&disk.latency):
			rank = 3
		case f.prefersLocal && (!isReady || readCount != disk.reads.finished.Load()):
			// The first read from a node waits for a new connection, so an idle one that has a connection comes first.
			rank = 2
		}
		if best < 0 || rank < bestRank {
			best, bestRank = slot, rank
		}
	}
	return best
}

// startCall never cancels its call: an unanswered one is how the health monitor notices a stall.
func (f *shardFetch) startCall(target shardRange) {
	call, disk, answers, health := &shardCall{shardRange: target}, f.record.disks[target.slot], f.answers, f.client.health
	f.calls = append(f.calls, call)
	length := target.end - target.start
	lane := selectLane(length)
	if f.isRepair {
		lane = rpc.LaneBackground
	}
	request := &pb.ReadShardRequest{
		Member: f.record.getMemberID(target.slot), Chunk: f.chunk, Offset: uint32(target.start), Length: uint32(length), IsRepair: f.isRepair,
		IsSequential: f.isSequential,
	}
	if f.record.Code.DataCount > 1 {
		request.Slot = new(uint32(target.slot))
	}
	disk.reads.started.Add(1)
	method := rpc.ReadShard.WithLane(lane).WithLabel(f.label)
	if f.isUnverified {
		method = method.WithUnverifiedResponse()
	}
	method.Start(f.client.options.Client, disk.address, request, buffer.Slice{}, func(_ *pb.Empty, content buffer.Slice, err error) {
		disk.reads.finished.Add(1)
		if isNodeFailure(err) {
			health.markStalled(disk, err)
		} else if err == nil && len(content.Bytes) != length {
			err = object.NewError(object.ShardDamaged, "read returned %d bytes, expected %d", len(content.Bytes), length)
		}
		if content.Bytes == nil {
			content.Bytes = []byte{}
		}
		call.content, call.err = content, err
		answers <- call
	})
}

func (f *shardFetch) getColumnSize() int64 { return int64(f.columnEnd - f.columnStart) }

func (f *shardFetch) awaitsStalledNode() bool {
	return slices.ContainsFunc(f.calls, func(call *shardCall) bool { return !call.isAnswered && f.record.disks[call.slot].isNodeStalled() })
}

// admitHedge charges the hedge budget for a large read that may only be queued behind others.
func (f *shardFetch) admitHedge(waited time.Duration) bool {
	if object.IsSmallChunk(f.getColumnSize()) || waited >= repairHedgeDelay || f.awaitsStalledNode() {
		return true
	}
	return f.client.readHedges.takeTokens(f.getColumnSize() * int64(f.record.Code.DataCount))
}

func (f *shardFetch) getHedgeDelay() time.Duration {
	delay := replicatedHedgeDelay
	if f.isRepair {
		delay = repairHedgeDelay
	} else if f.record.Code.DataCount > 1 {
		delay = codedHedgeDelay
	}
	return delay + hedgeDelayPerMiB*time.Duration(f.getColumnSize())>>20
}

// runFetch returns the pieces in order.
func (f *shardFetch) runFetch(ctx context.Context) ([]buffer.Slice, error) {
	defer func() {
		for _, call := range f.calls {
			if call.isAnswered {
				call.content.Release()
			}
		}
	}()
	for _, piece := range f.pieces {
		if disk := f.record.disks[piece.slot]; disk == nil || disk.isNodeStalled() || disk.isSlow() {
			f.isDegraded = true
		} else {
			f.startCall(piece)
		}
	}
	delay, waited := f.getHedgeDelay(), time.Duration(0)
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for {
		if pieces, err := f.assemblePieces(); pieces != nil || err != nil {
			if size := f.getColumnSize(); !object.IsSmallChunk(size) {
				f.client.readHedges.addTokens(size * int64(len(f.pieces)))
			}
			return pieces, err
		}
		if f.isDegraded || f.hedgeCount > 0 {
			f.requestColumns()
		}
		if waited > fetchTimeout || !slices.ContainsFunc(f.calls, func(call *shardCall) bool { return !call.isAnswered }) {
			return nil, f.describeFailure()
		}
		if f.refreshesRecord && (f.isDegraded || f.awaitsStalledNode()) {
			f.client.refreshRecordSoon(f.record)
		}
		select {
		case <-f.record.superseded:
			return nil, f.describeFailure()
		case call := <-f.answers:
			call.isAnswered = true
			f.isDegraded = f.isDegraded || call.err != nil
		case <-timer.C:
			if waited += delay; f.admitHedge(waited) {
				f.hedgeCount++
				delay = min(2*delay, repairHedgeDelay)
			}
			timer.Reset(delay)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// requestColumns keeps enough column calls alive to decode, and one more per expired hedge delay.
func (f *shardFetch) requestColumns() {
	missingCount := int(f.record.Code.DataCount) + f.hedgeCount
	for _, call := range f.calls {
		if f.isColumn(call) && (!call.isAnswered || call.err == nil) {
			missingCount--
		}
	}
	for ; missingCount > 0; missingCount-- {
		slot := f.selectSlot()
		if slot < 0 {
			return
		}
		f.startCall(shardRange{slot, f.columnStart, f.columnEnd})
	}
}

func (f *shardFetch) findContent(target shardRange) (buffer.Slice, bool) {
	for _, call := range f.calls {
		if call.isAnswered && call.err == nil && call.shardRange == target {
			return call.content, true
		}
	}
	return buffer.Slice{}, false
}

// assemblePieces returns nil if the answers so far do not suffice.
func (f *shardFetch) assemblePieces() ([]buffer.Slice, error) {
	var columns []buffer.Slice
	if slices.ContainsFunc(f.pieces, func(piece shardRange) bool { _, ok := f.findContent(piece); return !ok }) {
		if columns = f.collectColumns(); columns == nil {
			return nil, nil
		}
	}
	pieces := make([]buffer.Slice, len(f.pieces))
	for index, piece := range f.pieces {
		if content, ok := f.findContent(piece); ok {
			content.Owner.Retain()
			pieces[index] = content
			continue
		}
		column, err := f.client.decodeShard(f.record.Code, columns, piece.slot)
		if err != nil {
			return nil, fmt.Errorf("decode slot %d of volume %d: %w", piece.slot, f.record.Id, err)
		}
		pieces[index] = buffer.Slice{Bytes: column.Bytes[piece.start-f.columnStart : piece.end-f.columnStart], Owner: column.Owner}
	}
	return pieces, nil
}

// collectColumns returns the columns by slot, or nil if there are too few to decode.
func (f *shardFetch) collectColumns() (columns []buffer.Slice) {
	columnCount := 0
	for slot := range f.record.disks {
		if content, ok := f.findContent(shardRange{slot, f.columnStart, f.columnEnd}); ok {
			if columnCount++; columns == nil {
				columns = make([]buffer.Slice, len(f.record.disks))
			}
			columns[slot] = content
		}
	}
	if columnCount < int(f.record.Code.DataCount) {
		return nil
	}
	return columns
}

// describeFailure is object.ShardDamaged if the members that may still have the shard are too few.
func (f *shardFetch) describeFailure() error {
	var causes []string
	possibleSlots := map[int]bool{}
	for _, call := range f.calls {
		err := errNoProgress
		if call.isAnswered {
			err = call.err
		}
		if err != nil {
			causes = append(causes, fmt.Sprintf("slot %d: %v", call.slot, err))
		}
		switch object.GetCode(err) {
		case object.NoSuchShard, object.ShardDamaged, object.NoSuchMember, object.NoSuchDisk, object.InvalidArgument:
			delete(possibleSlots, call.slot)
		default:
			possibleSlots[call.slot] = true
		}
	}
	code := object.ServiceUnavailable
	if len(possibleSlots) < int(f.record.Code.DataCount) {
		code = object.ShardDamaged
	}
	return object.NewError(code, "chunk %x/%d of volume %d needs %d shards: %s",
		f.chunk.WriteId, f.chunk.Index, f.record.Id, f.record.Code.DataCount, strings.Join(causes, "; "))
}
