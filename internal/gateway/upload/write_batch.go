package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/md5lanes"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// writeBatch is the writes that one leader stores together. Each has its own outcome.
type writeBatch struct {
	writer *Writer
	// writes has those that the leader has not yet returned to their requests. During a step, nil replaces one that failed.
	writes []*chunkCommit
	// isFenced means that a recall has fenced the write ID of at least one.
	isFenced bool
}

// leadBatch stores and proposes the batch that begins with c.
func (c *chunkCommit) leadBatch() {
	writer := c.writer
	b := writeBatch{writer: writer}
	defer b.abandonWrites()
	if c.queue == nil {
		b.writes = []*chunkCommit{c}
		startedAt := time.Now()
		b.storeChunks()
		writer.hasher.recordWrite(startedAt)
		c.memory.ReleaseMemory()
	} else {
		b.writes = c.queue.takeBatch()
		func() {
			defer c.queue.finishBatch(len(b.writes))
			b.storeChunks()
		}()
	}
	b.proposeCommands()
}

// abandonWrites fails the writes that a panic has left in the batch.
func (b *writeBatch) abandonWrites() {
	b.runStep(func(*chunkCommit) error {
		return object.NewError(object.InternalError, "the request that led the batch of this write has failed")
	})
}

// runStep calls step for each write, and fails and removes those for which it returns an error.
func (b *writeBatch) runStep(step func(*chunkCommit) error) {
	for index, c := range b.writes {
		if c == nil {
			continue
		}
		if err := step(c); err != nil {
			b.writes[index] = nil
			c.permit.FinishCall(false)
			c.failCommit(err)
		}
	}
	b.writes = slices.DeleteFunc(b.writes, func(c *chunkCommit) bool { return c == nil })
}

// prefetchWrites has one pass for each level of pointers, so that the cache misses of all writes overlap.
func (b *writeBatch) prefetchWrites() {
	for _, c := range b.writes {
		prefetch.LoadValue(c)
	}
	for _, c := range b.writes {
		prefetch.LoadValue(c.partWrite)
	}
	for _, c := range b.writes {
		prefetch.LoadValue(c.held)
		prefetch.LoadValue(c.command.Token)
		prefetch.LoadTarget(c.ctx)
		prefetch.LoadTarget(c.wakeup)
	}
	for _, c := range b.writes {
		c.held.prefetchDelegation()
	}
	for _, c := range b.writes {
		_ = c.ctx.Err() // It loads the parents of the context.
	}
	for _, c := range b.writes {
		c.held.prefetchMessages()
	}
}

// hashSmallChunks computes the MD5 of the chunks without a hashTask, and returns the stored size of all chunks.
func (b *writeBatch) hashSmallChunks() (storedSize int) {
	messages := make([]md5lanes.Message, 0, len(b.writes))
	for _, c := range b.writes {
		if storedSize += c.storedSize; c.hashing == nil {
			messages = append(messages, md5lanes.Message{Content: c.content, Digest: &c.md5})
		}
	}
	md5lanes.SumMessages(messages)
	return storedSize
}

// storeChunks encrypts the chunks into one buffer and writes them to one volume. Only the writes that are durable remain.
func (b *writeBatch) storeChunks() {
	writer, takenAt := b.writer, time.Now()
	b.prefetchWrites()
	stored, headers := buffer.GetBuffer(b.hashSmallChunks()), make([]*pb.ShardHeader, 0, len(b.writes))
	defer stored.Release()
	stored.Bytes = stored.Bytes[:0]
	now, err := writer.Ranges.GetTime(0)
	b.runStep(func(c *chunkCommit) error {
		if err != nil {
			return err
		} else if err := c.prepareChunk(now, takenAt); err != nil {
			return err
		}
		stored.Bytes = c.getCodec().AppendChunk(stored.Bytes, c.content)
		headers = append(headers, c.describeChunk(&c.header, 0, c.storedSize))
		c.header.shard.SealedPart = c.sealPartRecord()
		return nil
	})
	if len(b.writes) == 0 {
		return
	}
	ctx := b.writes[0].ctx
	if len(b.writes) > 1 {
		// One client must not end the writes of others. The volume client has its own timeouts.
		ctx = context.WithoutCancel(ctx)
	} else {
		var stop func()
		ctx, stop = delayCancellation(ctx)
		defer stop()
	}
	volumeID, err := writer.Volumes.WriteChunks(ctx, headers, stored)
	remaining, storedAt := stored.Bytes, time.Now()
	b.prefetchWrites()
	if b.isFenced = errors.Is(err, object.ShardFenced); b.isFenced {
		err = nil
	}
	b.runStep(func(c *chunkCommit) error {
		if err != nil {
			writer.Gate.FinishCall(c.ctx, c.permit, admission.OperationChunkWrite, err)
			c.permit = admission.Permit{}
			return clustercall.ConvertVolumeError("store chunk", err)
		}
		if c.command.Precondition != nil {
			// The next update of an object with a precondition begins by reading it.
			writer.Volumes.CacheChunk(c.getCodec().MakeAddress(c.part.WriteId, volumeID), remaining[:c.storedSize])
		}
		c.timeline.takenAt, c.timeline.storedAt = takenAt, storedAt
		c.volumeID[0], c.part.VolumeIds, remaining = volumeID, c.volumeID[:], remaining[c.storedSize:]
		return nil
	})
}

// proposeCommands returns the remaining writes to their requests. Each is answered by itself, so that a slow range delays no other.
func (b *writeBatch) proposeCommands() {
	proposals := make([]*metadataclient.Proposal, 0, len(b.writes))
	var recent *pb.CommandTime
	b.runStep(func(c *chunkCommit) error {
		err := c.prepareProposal(recent)
		if err == nil {
			recent = c.command.Time
		}
		return err
	})
	now, acknowledgedCount := time.Now(), int64(0)
	for _, c := range b.writes {
		// A recall can commit a delegated part once it is stored, so that must not be refused any more.
		c.needsCallerCheck = c.delegated.delegation == nil && now.Sub(c.timeline.queuedAt) >= maxCallerCheckAge
		if c.isAcknowledged = c.tryAcknowledge(b.isFenced, now); c.isAcknowledged {
			acknowledgedCount++
			c.wakeup <- struct{}{}
		} else if c.awaitsRound = !c.round.IsDone(); c.awaitsRound || c.needsCallerCheck {
			c.wakeup <- struct{}{}
		} else {
			c.command.FeedRound, proposals = c.round.WaitForRound(), append(proposals, &c.proposal)
		}
	}
	b.writer.holder.countAcknowledgedParts(acknowledgedCount)
	if b.writes = nil; len(proposals) > 0 {
		b.writer.Ranges.StartProposals(proposals)
	}
}
