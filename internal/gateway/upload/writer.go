// Package upload stores the body of a write in volumes, and proposes the command that references it.
//
// Invariants:
//
//  1. A part is proposed only after its body has reached io.EOF, its digests have matched and every chunk is durable.
//     The holder of a delegation may acknowledge it then instead; see package delegation. A Writer never deletes a chunk:
//     discardChunks proposes a failed write in a form that cannot commit.
//  2. A part is committed only under the range key that its chunks name as their owner. Otherwise the sweeper would
//     find them unreferenced.
//  3. Object bytes leave for a disk only encrypted, and each attempt has its own write ID and key.
//  4. While memory is scarce, a write that waits for its client holds none of a pool; its bytes are in the spool.
package upload

import (
	"context"
	"crypto/md5"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
	"github.com/rangestore/rangestore/internal/spool"
	"github.com/rangestore/rangestore/internal/volume"
)

// Ranges finds the range of an object key, and commits to it.
type Ranges interface {
	// ResolveBucket returns the ID of a bucket, which is possibly stale.
	ResolveBucket(ctx context.Context, name string) (uint64, error)
	// ConfirmBucket returns an ID that the bucket had during the call.
	ConfirmBucket(ctx context.Context, name, objectKey string) (uint64, error)
	// GetCachedBucket returns the read-only record of the last lookup, or nil.
	GetCachedBucket(name string) *pb.Bucket
	// RunInBucket calls operation with the bucket's ID, and once more if NoSuchBucket shows that to be stale.
	RunInBucket(ctx context.Context, name string, operation func(bucketID uint64) error) error
	// GetTime returns the current cluster time for a request that was signed at signedAt.
	GetTime(signedAt int64) (*pb.CommandTime, error)
	// StampCommand prepares a command for StartProposals. recent is the time of the previous one of its batch, or nil.
	StampCommand(signedAt int64, command *pb.Command, recent *pb.CommandTime) error
	// InheritToken must precede StartProposals, which cannot wait for it.
	InheritToken(ctx context.Context, bucketID uint64, objectKey string, token *pb.RequestToken) error
	StartProposals(proposals []*metadataclient.Proposal)
	FinishProposal(ctx context.Context, proposal *metadataclient.Proposal) (*pb.Outcome, error)
	// ProposeCommand stamps, admits and commits a command.
	ProposeCommand(ctx context.Context, signedAt int64, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
}

// Volumes is the part of *volume.Client that a Writer uses.
type Volumes interface {
	WriteChunks(ctx context.Context, headers []*pb.ShardHeader, data *buffer.Buffer) (volumeID uint64, err error)
	CacheChunk(address volume.ChunkAddress, content []byte)
}

// Cluster is the part of *membership.Member that a Writer uses.
type Cluster interface {
	GetTimeSample() *pb.TimeSample
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
}

// Options are the dependencies of a Writer.
type Options struct {
	Ranges  Ranges
	Volumes Volumes
	Cluster Cluster
	// RequireKey returns the cluster key, or fails until the node has it.
	RequireKey func() (*clusterkey.Key, error)
	Budget     *memorybudget.Budget
	Gate       clustercall.Gate
	Rounds     *feedclient.RoundReader
	// Delegations may be nil.
	Delegations *DelegationClients
	// SpoolDirectories hold the bodies of slow uploads, in order of preference.
	SpoolDirectories []string
	// SpoolMemorySize is the memory that holds them first.
	SpoolMemorySize int64
	Logger          *slog.Logger
}

// Writer is safe for concurrent use. It has no goroutine of its own.
type Writer struct {
	Options
	hasher      chunkHasher
	writes      runningWrites
	spareWrites sync.Pool
	writeQueues [admission.ClassCount]writeQueue
	stageTimes  stageTimes
	holder      holder

	spool                        *spool.Spool
	spoolMemory                  admission.Usage
	spooledChunks, spoolFailures prometheus.Counter
	// spoolFailureMinute is the minute of the last message about the spool.
	spoolFailureMinute atomic.Int64
}

// NewWriter returns a Writer.
func NewWriter(options Options) *Writer {
	writer := &Writer{
		Options: options,
		writes:  runningWrites{countByUptime: map[int64]int{}},
		holder:  holder{uploads: map[[object.IDSize]byte]*heldUpload{}},
		spooledChunks: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_gateway_spooled_chunks_total", Help: "Chunks of slow uploads that went through the spool's memory or files.",
		}),
		spoolFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_gateway_spool_failures_total", Help: "Spool files that could not be created, written or read.",
		}),
	}
	writer.spool = spool.New(options.SpoolDirectories, writer.recordSpoolFailure)
	return writer
}

// PutObject stores the body as a new version. It may fail before it has read the body.
func (writer *Writer) PutObject(ctx context.Context, request *Request, fields Object) (*pb.Outcome, error) {
	w := writer.takeWrite(request)
	w.part.Number = 1
	w.command.Precondition, w.command.IsRetentionBounded = fields.Precondition, fields.IsRetentionBounded
	w.command.AccessKeyId = fields.AccessKeyID
	w.command.Operation = &pb.Command_PutObject{PutObject: &pb.PutObject{
		Attributes: fields.Attributes, Part: &w.part, ExpectedSource: fields.ExpectedSource, Copy: fields.Copy,
	}}
	outcome, err := w.storeAndCommitPart(ctx)
	if err != nil {
		w.saveBodyState(&request.Body)
	}
	w.releaseWrite()
	return outcome, err
}

// PutPart returns the part of an upload that it has stored. The outcome of a request token may describe another one.
func (writer *Writer) PutPart(
	ctx context.Context, request *Request, uploadID [object.IDSize]byte, number uint32,
) (stored StoredPart, _ *pb.Outcome, _ error) {
	w := writer.takeWrite(request)
	w.uploadID, w.contentID, w.part.Number = uploadID, w.uploadID[:], number
	w.commitPart.UploadId, w.commitPart.Part, w.commitPart.ExpectedSource = w.contentID, &w.part, request.PartSource
	w.operation.CommitPart, w.command.Operation = &w.commitPart, &w.operation
	if w.held = writer.holder.findUpload(request.Bucket, request.Key, uploadID); w.held != nil && !w.isDelegable() {
		w.command.Delegation = w.held.releaseUpload()
	}
	outcome, err := w.storeAndCommitPart(ctx)
	writer.holder.observeOutcome(w.held, w.command.Delegation, outcome)
	if err == nil {
		stored = StoredPart{Size: w.part.Size, MD5: [md5.Size]byte(w.part.Md5), Checksum: w.part.Checksum,
			LastModifiedUs: w.command.Time.WallUs + w.command.Time.ElapsedUs}
	} else {
		w.saveBodyState(&request.Body)
	}
	w.releaseWrite()
	return stored, outcome, err
}

func (writer *Writer) takeWrite(request *Request) *partWrite {
	w, isReused := writer.spareWrites.Get().(*partWrite)
	if !isReused {
		w = &partWrite{wakeup: make(chan struct{}, 1)}
		w.runAttempt = w.commitInBucket
	}
	prefetch.LoadValue(w)
	prefetch.LoadTarget(w.wakeup)
	prefetch.LoadTarget(w.runAttempt)
	w.writer, w.request = writer, *request
	w.command.Token, w.command.SourceVersionId = request.Token, request.SourceVersionID
	return w
}

// releaseWrite must not be deferred: after a panic, a queue may still refer to w.
func (w *partWrite) releaseWrite() {
	writer, wakeup, runAttempt := w.writer, w.wakeup, w.runAttempt
	*w = partWrite{}
	w.wakeup, w.runAttempt = wakeup, runAttempt
	writer.spareWrites.Put(w)
}

// GetSpoolMemorySize returns the bytes of the buffers in the spool.
func (writer *Writer) GetSpoolMemorySize() int64 { return writer.spoolMemory.GetSize() }

// GetSpoolSize returns the bytes in the spool's files.
func (writer *Writer) GetSpoolSize() int64 { return writer.spool.GetSize() }

// CountBatchedWrites returns the number of small writes whose batches are being stored.
func (writer *Writer) CountBatchedWrites() (writeCount int) {
	for index := range writer.writeQueues {
		queue := &writer.writeQueues[index]
		queue.mutex.Lock()
		writeCount += queue.runningCount
		queue.mutex.Unlock()
	}
	return writeCount
}

// ListCounters returns the counters of the spool, of the stages of writes and of delegation.
func (writer *Writer) ListCounters() []prometheus.Collector {
	return append(writer.stageTimes.listCounters(), writer.spooledChunks, writer.spoolFailures,
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "rangestore_gateway_delegated_parts_total", Help: "Parts that were acknowledged before their range had them.",
		}, func() float64 { return float64(writer.holder.acknowledgedCount.Load()) }))
}

func (writer *Writer) recordSpoolFailure(err error) {
	writer.spoolFailures.Inc()
	if minute := time.Now().Unix() / 60; writer.spoolFailureMinute.Swap(minute) != minute {
		writer.Logger.Warn("the spool failed, so slow uploads may hold buffer memory; see --spool-dir", "error", err)
	}
}
