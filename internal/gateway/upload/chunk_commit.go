package upload

import (
	"context"
	"crypto/md5"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// MaxGroupedChunkSize bounds the bodies that gain from sharing the syncs of disks and ranges, and so get the longer
// delay target. Longer ones take the path of commitStream.
const MaxGroupedChunkSize = 1 << 20

// ChunkRetentionTimeout is how long a body stays in memory while its range has no leader. It outlasts an ordinary failover.
const ChunkRetentionTimeout = time.Second

// maxCallerCheckAge is how long a write may wait for admission and storage before its caller is checked again.
const maxCallerCheckAge = time.Second

// callerStackSize is the usual size of the stack frames from a connection's goroutine to commitChunk.
const callerStackSize = 6 << 10

// emptyOutcome is read-only.
var emptyOutcome = &pb.Outcome{}

// chunkCommit is one attempt to store a body of one chunk and to commit it. Small chunks share a writeBatch, and a large one
// is a batch by itself. From its admission until wakeup receives a value, only the batch's leader uses a chunkCommit
// and its partWrite, so the request's goroutine is woken once instead of after each step.
type chunkCommit struct {
	*partWrite
	ctx        context.Context
	label      admission.Label
	bucketID   uint64
	content    []byte
	storedSize int
	// queue is nil for a large chunk, which has memory for its stored form and is hashed while it is stored.
	queue   *writeQueue
	memory  memorybudget.Reservation
	hashing *hashTask
	digests digester

	// round is read while the chunk is stored. It is nil for a part, and in a bucket without a feed.
	round *feedclient.RoundRead

	// These are set before partWrite.wakeup receives a value. With none of them, proposal is ready.
	isLeader, awaitsRound, needsCallerCheck, isAcknowledged bool
	err                                                     error

	timeline writeTimeline
	call     admission.PendingCall
	// permit covers the chunk write and the command.
	permit    admission.Permit
	md5       [md5.Size]byte
	header    chunkHeader
	volumeID  [1]uint64
	proposal  metadataclient.Proposal
	delegated delegatedWrite
}

// commitChunk returns once nothing refers to c.content. After the end of c.ctx, the limiter or the leader drops the write
// before its next step.
func (c *chunkCommit) commitChunk() (*pb.Outcome, error) {
	writer := c.writer
	if err := writer.Ranges.InheritToken(c.ctx, c.bucketID, c.request.Key, c.command.Token); err != nil {
		return nil, err
	}
	c.label, c.storedSize = admission.GetLabel(c.ctx), chunkcodec.GetEncryptedSize(len(c.content))
	if object.IsSmallChunk(c.storedSize) {
		c.queue = &writer.writeQueues[c.label.Class]
	} else if c.memory, c.err = c.reserveEncryptedMemory(c.ctx, len(c.content)); c.err != nil {
		return nil, c.err
	}
	defer c.memory.ReleaseMemory()
	c.round, c.timeline.queuedAt = writer.Rounds.StartRead(c.bucketID, &c.command), time.Now()
	writer.Gate.Limiter.StartCall(c.ctx, &c.call, admission.OperationChunkCommit, c.storedSize, c)
	if c.waitForWakeup(); c.isLeader {
		c.leadBatch()
		c.waitForWakeup()
	}
	if c.err != nil {
		c.discardChunk()
		return nil, c.err
	}
	if c.isAcknowledged {
		c.permit.FinishCall(true)
		writer.stageTimes.recordWrite(&c.timeline)
		return emptyOutcome, nil
	}
	if c.needsCallerCheck {
		// The check may wait for the system range or the client.
		c.permit.FinishCall(true)
		c.permit = admission.Permit{}
		if err := c.checkCaller(c.ctx); err != nil {
			c.discardChunk()
			return nil, err
		}
	}
	if c.awaitsRound || c.needsCallerCheck {
		c.command.FeedRound = c.round.WaitForRound()
		writer.Ranges.StartProposals([]*metadataclient.Proposal{&c.proposal})
		<-c.wakeup
	}
	if c.proposal.IsWaitingForLeader() {
		// The writes to an unavailable range must not hold what those to other ranges need.
		c.permit.FinishCall(c.permit.GetAge() >= admission.MetadataHedgeDelay)
		if c.permit = (admission.Permit{}); c.onlyChunk.Memory.GetSize() > 0 {
			defer c.releaseChunkAfter(ChunkRetentionTimeout)()
		}
	}
	outcome, err := writer.Ranges.FinishProposal(c.ctx, &c.proposal)
	writer.Gate.FinishCall(c.ctx, c.permit, admission.OperationCommand, err)
	writer.Rounds.ObserveOutcome(c.rangeKey, outcome)
	if err == nil {
		writer.stageTimes.recordWrite(&c.timeline)
	}
	return outcome, clustercall.ConvertMetadataError(err)
}

// discardChunk follows a failure before the proposal. A recall can still commit a delegated part.
func (c *chunkCommit) discardChunk() {
	if c.volumeID[0] != 0 && c.delegated.writeID == nil {
		c.discardChunks(c.ctx)
	}
}

// waitForWakeup also prefetches what the request needs to return. Thousands of others may have run meanwhile.
func (w *partWrite) waitForWakeup() {
	<-w.wakeup
	prefetch.LoadStack(0, callerStackSize)
	prefetch.LoadValue(w)
	prefetch.LoadValue(w.onlyChunk.Buffer)
	prefetch.LoadTarget(w.attempt.ctx)
}

// releaseChunkAfter releases the body after delay. Once stop has returned, that has either happened or never will.
func (c *chunkCommit) releaseChunkAfter(delay time.Duration) (stop func()) {
	isReleased := make(chan struct{})
	timer := time.AfterFunc(delay, func() {
		c.onlyChunk.ReleaseBuffer()
		close(isReleased)
	})
	return func() {
		if !timer.Stop() {
			<-isReleased
		}
	}
}

// ReceivePermit implements admission.PermitReceiver.
func (c *chunkCommit) ReceivePermit(permit admission.Permit, err error) {
	switch c.permit = permit; {
	case err != nil:
		c.failCommit(clustercall.ConvertVolumeError("store chunk", err))
	case c.queue != nil:
		c.queue.addWrite(c)
	default:
		c.isLeader = true
		c.wakeup <- struct{}{}
	}
}

// failCommit returns c to its request, so the caller must not use it afterward.
func (c *chunkCommit) failCommit(err error) {
	c.err = err
	c.wakeup <- struct{}{}
}

// prepareChunk fails if the chunk must not be stored. Unless the chunk has a hashTask, c.md5 must be set.
func (c *chunkCommit) prepareChunk(now *pb.CommandTime, instant time.Time) error {
	if c.ctx.Err() != nil {
		return clustercall.ConvertVolumeError("store chunk", context.Cause(c.ctx))
	}
	if c.hashing == nil {
		sum := checksum.New(c.request.Body.ChecksumAlgorithm)
		if sum != nil {
			sum.Write(c.content)
		}
		if err := c.setDigests(c.md5[:], sum); err != nil {
			return err
		}
	}
	if c.startDelegatedWrite(instant); c.delegated.writeID == nil {
		return c.startAttemptWithID(c.bucketID, object.NewWriteID(getWriteUptime(now)))
	}
	return c.startAttemptWithID(c.bucketID, *c.delegated.writeID)
}

// prepareProposal fails if the stored chunk must not be committed. recent is that of StampCommand.
func (c *chunkCommit) prepareProposal(recent *pb.CommandTime) error {
	if c.hashing != nil {
		c.hashing.waitUntilDone()
		if err := c.finishDigests(c.digests); err != nil {
			return err
		}
	}
	if c.ctx.Err() != nil {
		return clustercall.ConvertMetadataError(context.Cause(c.ctx))
	}
	p := &c.proposal
	p.Key, p.Command, p.Label, p.Ready = c.rangeKey, &c.command, c.label, c.wakeup
	return c.writer.Ranges.StampCommand(c.request.SignedAt, &c.command, recent)
}

func (c *chunkCommit) getCodec() chunkcodec.Codec {
	return chunkcodec.Codec{AEAD: c.aead, Size: len(c.content)}
}
