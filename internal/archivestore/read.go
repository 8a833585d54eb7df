package archivestore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// hedgeDelay is how long a read waits for an answer before it also asks another member.
	hedgeDelay = 500 * time.Millisecond
	// slowDiskTime is how long a disk is then asked last.
	slowDiskTime = 30 * time.Second
	// maxDecodeCount bounds the search for the shards that authenticate. It covers every choice of 8 in 12.
	maxDecodeCount = 512
)

// ReadBlob implements Reader.
func (r *DiskReader) ReadBlob(ctx context.Context, blob Blob) ([]byte, error) {
	key, err := r.requireKey()
	if err = cmp.Or(err, ValidateBlob(blob.Name, blob.Size), validateAddress(blob)); err != nil {
		return nil, err
	}
	newRead := func() *blobRead {
		return &blobRead{DiskReader: r, blob: blob, code: getCode(blob.Address.VolumeId), key: key}
	}
	if read := newRead(); read.fetchShards(ctx, r.guessMembers(ctx, blob.Address.VolumeId)) {
		return read.data, nil
	}
	locations, err := r.locateMembers(ctx)
	if err != nil {
		return nil, err
	}
	read := newRead()
	if read.fetchShards(ctx, locations.members[blob.Address.VolumeId]) {
		return read.data, nil
	}
	return nil, cmp.Or(context.Cause(ctx), read.describeFailure(locations))
}

// guessMembers spares a read the discovery.
func (r *DiskReader) guessMembers(ctx context.Context, volumeID uint64) (members []member) {
	if locations := r.locations.Load(); locations != nil {
		members = locations.members[volumeID]
	}
	if members == nil && r.listRecordedMembers != nil {
		members, _ = r.listRecordedMembers(ctx, volumeID)
	}
	return members
}

// blobRead is one attempt to read a blob from a set of members.
type blobRead struct {
	*DiskReader
	blob Blob
	code *pb.RedundancyCode
	key  *clusterkey.Key

	shards, failures []shardAnswer
	decodeCount      int
	data             []byte
}

type shardAnswer struct {
	member
	content buffer.Slice
	err     error
}

// fetchShards asks as few members as it can, and reports whether it has set data.
func (r *blobRead) fetchShards(ctx context.Context, members []member) bool {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	defer func() {
		for _, shard := range r.shards {
			shard.content.Release()
		}
	}()
	remaining, pending, answers := r.orderMembers(members), map[member]bool{}, make(chan shardAnswer, len(members))
	askNextMember := func() {
		if len(remaining) > 0 {
			source := remaining[0]
			remaining, pending[source] = remaining[1:], true
			go func() { answers <- r.readShard(ctx, source) }()
		}
	}
	for range r.code.DataCount {
		askNextMember()
	}
	for len(pending) > 0 {
		select {
		case answer := <-answers:
			if delete(pending, answer.member); answer.err != nil {
				r.failures = append(r.failures, answer)
				askNextMember()
				continue
			}
			if r.shards = append(r.shards, answer); r.searchShards([]shardAnswer{answer}, r.shards[:len(r.shards)-1]) {
				return true
			}
			if len(r.shards) >= int(r.code.DataCount) {
				askNextMember()
			}
		case <-time.After(hedgeDelay):
			for _, source := range slices.Collect(maps.Keys(pending)) {
				r.slowDisks.Store(source.diskID, time.Now())
				askNextMember()
			}
		}
	}
	return false
}

// orderMembers puts slow disks last, and data shards, which need no decoding, first.
func (r *blobRead) orderMembers(members []member) []member {
	ranks := map[member]float64{}
	for _, source := range members {
		ranks[source] = rand.Float64()
		if r.code.DataCount > 1 && source.slot >= int(r.code.DataCount) {
			ranks[source]++
		}
		if foundAt, isSlow := r.slowDisks.Load(source.diskID); isSlow && time.Since(foundAt.(time.Time)) < slowDiskTime {
			ranks[source] += 2
		}
	}
	return slices.SortedFunc(maps.Keys(ranks), func(a, b member) int { return cmp.Compare(ranks[a], ranks[b]) })
}

func (r *blobRead) readShard(ctx context.Context, source member) shardAnswer {
	size, answer, method := volume.GetShardSize(r.code, r.blob.Size+cipherOverhead), shardAnswer{member: source}, rpc.ReadShard
	if !object.IsSmallChunk(size) {
		method = method.WithLane(rpc.LaneBulk)
	}
	request := &pb.ReadShardRequest{Member: source.getID(), Chunk: &pb.ChunkID{WriteId: r.blob.Address.WriteId}, Length: uint32(size)}
	_, answer.content, answer.err = method.CallWithPayload(ctx, r.client, source.address, request, buffer.Slice{})
	return answer
}

// searchShards extends chosen from others in every way until the result authenticates. A shard can be wrong in spite of its checksums.
func (r *blobRead) searchShards(chosen, others []shardAnswer) bool {
	missingCount := int(r.code.DataCount) - len(chosen)
	if missingCount == 0 {
		return r.decodeShards(chosen)
	}
	for ; len(others) >= missingCount && r.decodeCount < maxDecodeCount; others = others[1:] {
		isSlotTaken := slices.ContainsFunc(chosen, func(shard shardAnswer) bool { return shard.slot == others[0].slot })
		if !isSlotTaken && r.searchShards(append(chosen, others[0]), others[1:]) {
			return true
		}
	}
	return false
}

func (r *blobRead) decodeShards(chosen []shardAnswer) bool {
	r.decodeCount++
	var chunk []byte
	var err error
	if r.code.DataCount == 1 {
		chunk = chosen[0].content.Bytes
	} else {
		contents := make([][]byte, r.code.DataCount+r.code.ParityCount)
		for _, shard := range chosen {
			if shard.slot < len(contents) {
				contents[shard.slot] = shard.content.Bytes
			}
		}
		chunk, err = r.coder.DecodeChunk(r.code, contents, r.blob.Size+cipherOverhead)
	}
	if err == nil {
		r.data, err = r.key.OpenBlob(r.blob.Address.WriteId, r.blob.Name, chunk)
	}
	if err != nil && r.decodeCount == 1 {
		r.logger.Warn("shards of an archive blob fail authentication", "name", r.blob.Name, "volume_id", r.blob.Address.VolumeId, "error", err)
	}
	return err == nil
}

// describeFailure is ErrUnreadable unless the members that have not answered could make the blob readable.
func (r *blobRead) describeFailure(locations *memberLocations) error {
	causes := []string{fmt.Sprintf("volume %d returned %d shards, and %d must authenticate",
		r.blob.Address.VolumeId, len(r.shards), r.code.DataCount)}
	var knownSlots slotset.Set
	for _, source := range locations.members[r.blob.Address.VolumeId] {
		knownSlots |= 1 << source.slot
	}
	unknownCount := min(max(0, int(r.code.DataCount+r.code.ParityCount)-knownSlots.GetCount()), locations.countFailures())
	for _, failure := range r.failures {
		causes = append(causes, fmt.Sprintf("slot %d: %v", failure.slot, failure.err))
		switch object.GetCode(failure.err) {
		case object.NoSuchShard, object.ShardDamaged, object.InvalidArgument:
		default:
			unknownCount++
		}
	}
	if unknownCount > 0 && len(r.shards)+unknownCount >= int(r.code.DataCount) {
		return object.NewError(object.ServiceUnavailable, "read blob %q: %d members did not answer: %s",
			r.blob.Name, unknownCount, strings.Join(causes, "; "))
	}
	return fmt.Errorf("read blob %q: %w: %s", r.blob.Name, ErrUnreadable, strings.Join(causes, "; "))
}
