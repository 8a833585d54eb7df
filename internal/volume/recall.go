package volume

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// RecallShards fences a delegation at one member, and returns its shards.
var RecallShards = rpc.NewMethod[pb.RecallShardsRequest, pb.RecallShardsResponse](45, rpc.LaneShard)

const (
	// recallTimeout covers the load of a member after a restart.
	recallTimeout = 5 * time.Second
	// recallGracePeriod is how long a recall that has read a member with a full history waits for the others, which may save writing the chunks again.
	recallGracePeriod = 100 * time.Millisecond
	// RecallStartupPeriod is how long after its start a member cannot outvote a node that does not answer. After a power loss that
	// node may be starting too, and have the only intact copy.
	RecallStartupPeriod = 10 * time.Second
)

// minDelegatedCopyCount lets a recall end without one member.
const minDelegatedCopyCount = 3

// RecallAge says for how long a delegation has been open. It matters only if a majority of a volume's disks cannot be read, which
// must not block an upload and every reference scan for good.
type RecallAge int

// The ages, in ascending order.
const (
	RecallBeforeRepairDelay RecallAge = iota
	// RecallAfterRepairDelay gives up the erased and failed disks.
	RecallAfterRepairDelay
	// RecallAfterCommitFloor also gives up a majority of nodes that do not answer.
	RecallAfterCommitFloor
)

// RecallRequest names one replicated volume of a delegation.
type RecallRequest struct {
	DelegationID delegation.ID
	Age          RecallAge
	VolumeID     uint64
	// InitialMemberCount is the number of members that have synced each acknowledged chunk.
	InitialMemberCount int
}

// RecalledChunk is a chunk with a write ID of a delegation.
type RecalledChunk struct {
	*pb.RecalledShard
	// VolumeID is SourceVolumeID, where the chunk was found, if every member of that volume has the chunk. Otherwise it is 0.
	VolumeID, SourceVolumeID uint64
	// silentAddresses are the nodes of that volume that have not answered.
	silentAddresses []string
}

type recallAnswer struct {
	response *pb.RecallShardsResponse
	address  string
	isFormer bool
	err      error
}

type readDisk struct {
	nodeStartTime  time.Time
	damagedIndexes uint64
}

// volumeRecall collects the answers of one volume's current and former members.
type volumeRecall struct {
	RecallRequest
	// diskCount includes the former members.
	memberCount, diskCount int
	// silentAddresses has the node of each disk that has neither been read, nor is known to be missing.
	silentAddresses []string
	readDisks       []readDisk
	hasFullHistory  bool
	// needsNoMember lets a search end although it has read no member.
	needsNoMember bool
	// foundIndexes has the indexes of the write IDs in shards.
	foundIndexes uint64
	shards       map[object.WriteID]*pb.RecalledShard
	// copyCounts counts the current members with each shard.
	copyCounts map[object.WriteID]int
	// unacknowledged has the indexes of the write IDs that a member with a full history lacks.
	unacknowledged uint64
	lastErr        error
}

// isCovered reports whether the recall may end with the answers that it has.
func (r *volumeRecall) isCovered() bool {
	// A node has at most one initial member.
	readCount, silentCount := len(r.readDisks), len(slices.Compact(slices.Sorted(slices.Values(r.silentAddresses))))
	hasMember := readCount > 0 || r.needsNoMember
	// These disks cannot outvote an unread one.
	doubtfulCount := 0
	for _, disk := range r.readDisks {
		if silentCount > 0 && time.Since(disk.nodeStartTime) < RecallStartupPeriod ||
			readCount < r.diskCount && disk.damagedIndexes&^r.foundIndexes != 0 {
			doubtfulCount++
		}
	}
	switch {
	case r.hasFullHistory || delegation.HasReadQuorum(r.InitialMemberCount, r.diskCount, readCount-doubtfulCount):
		return true
	case r.Age == RecallAfterRepairDelay:
		return hasMember && silentCount <= r.InitialMemberCount/2
	case r.Age == RecallAfterCommitFloor:
		return hasMember || silentCount == 0
	default:
		return false
	}
}

func (r *volumeRecall) addAnswer(answer recallAnswer) {
	if answer.err == nil || errors.Is(answer.err, object.NoSuchDisk) || errors.Is(answer.err, object.NoSuchMember) {
		index := slices.Index(r.silentAddresses, answer.address)
		r.silentAddresses = slices.Delete(r.silentAddresses, index, index+1)
	}
	if answer.err != nil {
		r.lastErr = answer.err
		return
	}
	startTime := time.Now().Add(-time.Duration(answer.response.RunningTimeUs) * time.Microsecond)
	r.readDisks = append(r.readDisks, readDisk{startTime, answer.response.DamagedIndexes})
	r.hasFullHistory = r.hasFullHistory || answer.response.HasFullHistory
	missing := uint64(math.MaxUint64)
	for _, shard := range answer.response.Shards {
		if id := shard.Header.GetChunk().GetWriteId(); len(id) == object.IDSize && len(shard.Header.SealedPart) > 0 {
			if r.shards[object.WriteID(id)], missing = shard, missing&^(1<<id[delegation.IDSize]); !answer.isFormer {
				r.copyCounts[object.WriteID(id)]++
			}
		}
	}
	if r.foundIndexes |= ^missing; answer.response.HasFullHistory {
		r.unacknowledged |= missing
	}
}

// RecallChunks fences a delegation in a replicated volume, and returns every chunk there that its holder can have acknowledged.
// It may return others too.
func (c *Client) RecallChunks(ctx context.Context, request RecallRequest) ([]RecalledChunk, error) {
	if cached, ok := c.records.getValue(request.VolumeID); ok && request.Age == RecallBeforeRepairDelay {
		if chunks, err := c.recallFromRecord(ctx, cached.Volume, request); err == nil {
			return chunks, nil
		}
	}
	record, err := c.fetchRecord(ctx, request.VolumeID)
	if isTombstone := errors.Is(err, errTombstone); isTombstone || errors.Is(err, errNoRecord) {
		// A tombstone stands for an empty member that was dropped, which may have been an old image.
		return c.searchAllDisks(ctx, &volumeRecall{RecallRequest: request, needsNoMember: isTombstone || request.Age == RecallAfterCommitFloor})
	} else if err != nil {
		return nil, err
	}
	return c.recallFromRecord(ctx, record.Volume, request)
}

func (c *Client) recallFromRecord(ctx context.Context, volume *pb.Volume, request RecallRequest) ([]RecalledChunk, error) {
	r := &volumeRecall{RecallRequest: request}
	chunks, err := c.recallFromMembers(ctx, volume, r)
	if err != nil || r.hasFullHistory || volume.InitialMemberCount != 0 {
		return chunks, err
	}
	// The record may have been rebuilt from an old image, and then omits the initial members that are away.
	found, err := c.searchAllDisks(ctx, &volumeRecall{RecallRequest: request, needsNoMember: true})
	if err != nil {
		return nil, err
	}
	return append(chunks, slices.DeleteFunc(found, func(chunk RecalledChunk) bool {
		return r.shards[object.WriteID(chunk.Header.Chunk.WriteId)] != nil
	})...), nil
}

// searchAllDisks treats every storage disk as a former member, because a recovery may have lost the record that named the members.
// Like that recovery, it does not wait for erased or failed disks.
func (c *Client) searchAllDisks(ctx context.Context, r *volumeRecall) ([]RecalledChunk, error) {
	response, err := c.options.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if err != nil {
		return nil, fmt.Errorf("list the disks that may have volume %d: %w", r.VolumeID, err)
	}
	searched := &pb.Volume{Id: r.VolumeID}
	for _, node := range response.Status.Nodes {
		if node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			for _, disk := range node.Report.Disks {
				searched.FormerMembers = append(searched.FormerMembers, &pb.VolumeMember{DiskId: disk.DiskId, Address: node.Report.Address})
			}
		}
	}
	r.Age = max(r.Age, RecallAfterRepairDelay)
	return c.recallFromMembers(ctx, searched, r)
}

func (c *Client) recallFromMembers(ctx context.Context, volume *pb.Volume, r *volumeRecall) ([]RecalledChunk, error) {
	callContext, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	r.shards, r.copyCounts = map[object.WriteID]*pb.RecalledShard{}, map[object.WriteID]int{}
	answers := make(chan recallAnswer, len(volume.Members)+len(volume.FormerMembers))
	for index, member := range slices.Concat(volume.Members, volume.FormerMembers) {
		if member.GetDiskId() == 0 {
			continue
		}
		isFormer := index >= len(volume.Members)
		if r.silentAddresses = append(r.silentAddresses, member.Address); !isFormer {
			r.memberCount++
		}
		go func() {
			response, err := RecallShards.Call(callContext, c.options.Client, member.Address, &pb.RecallShardsRequest{
				Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: volume.Id}, DelegationId: r.DelegationID[:],
			})
			answers <- recallAnswer{response, member.Address, isFormer, err}
		}()
	}
	var grace *time.Timer
	r.diskCount = len(r.silentAddresses)
	for range r.diskCount {
		if r.addAnswer(<-answers); r.hasFullHistory && len(r.shards) == 0 {
			break
		} else if grace == nil && r.hasFullHistory {
			grace = time.AfterFunc(recallGracePeriod, cancel)
			defer grace.Stop()
		}
	}
	if err := ctx.Err(); err != nil {
		// A slow member may not have had its recallTimeout.
		return nil, object.NewError(object.ServiceUnavailable, "the recall from volume %d has ended early: %v", volume.Id, err)
	}
	if !r.isCovered() {
		return nil, object.NewError(object.ServiceUnavailable,
			"volume %d may hold acknowledged parts, but %d of its %d disks have been read, and those on the nodes %v do not answer: %v",
			volume.Id, len(r.readDisks), r.diskCount, r.silentAddresses, r.lastErr)
	}
	return r.listChunks(), nil
}

func (r *volumeRecall) listChunks() (chunks []RecalledChunk) {
	for writeID, shard := range r.shards {
		if r.unacknowledged&(1<<writeID[delegation.IDSize]) != 0 {
			continue
		}
		chunk := RecalledChunk{RecalledShard: shard, SourceVolumeID: r.VolumeID, silentAddresses: r.silentAddresses}
		if r.memberCount > 0 && r.copyCounts[writeID] == r.memberCount {
			chunk.VolumeID = r.VolumeID
		}
		chunks = append(chunks, chunk)
	}
	return chunks
}

// RewriteChunks stores at least one recalled chunk on every member of an open volume, and returns its ID.
func (c *Client) RewriteChunks(ctx context.Context, chunks []RecalledChunk) (volumeID uint64, err error) {
	var headers []*pb.ShardHeader
	var content []byte
	var silentAddresses []string
	for _, chunk := range chunks {
		headers, content = append(headers, chunk.Header), append(content, chunk.Content...)
		silentAddresses = append(silentAddresses, chunk.silentAddresses...)
	}
	data := buffer.GetBuffer(len(content))
	defer data.Release()
	copy(data.Bytes, content)
	if volumeID, err = c.writeChunks(ctx, headers, data, silentAddresses); errors.Is(err, object.ShardFenced) {
		return volumeID, nil
	}
	return volumeID, err
}
