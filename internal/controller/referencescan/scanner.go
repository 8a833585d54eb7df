package referencescan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slotset"
)

// ErrRangeChanged ends a scan during which a range was recovered or lost its commit floor. A new scan can succeed.
var ErrRangeChanged = errors.New("a range was set back during the reference scan")

// Cluster is the controller's view of the cluster.
type Cluster interface {
	// ListNodes returns the registered nodes of all roles.
	ListNodes() []*pb.NodeStatus
	// GetTimeSample returns a committed sample that is not older than any that a gateway has, or nil.
	GetTimeSample() *pb.TimeSample
	GetSettings() *pb.Settings
}

// Ranges is *metadataclient.MajorityClient.
type Ranges interface {
	// Query is called with scan_references and check_chunks.
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	RaiseFloor(ctx context.Context, key keys.RangeKey, request *pb.RaiseFloor) error
	WaitUntilArchived(ctx context.Context, key keys.RangeKey) (rangeEnd keys.RangeKey, err error)
	FindContentVersions(ctx context.Context, key keys.RangeKey, request *pb.FindContentVersions) (*pb.QueryResult, error)
}

// Options are the dependencies of a Scanner.
type Options struct {
	Cluster Cluster
	Ranges  Ranges
	Members Members
	Logger  *slog.Logger
	// SplitSpan cuts a span at the presumed starts of its ranges. It may be nil, and its result outdated.
	SplitSpan func(keys.Span) []keys.Span
	// Checkpoints may be nil.
	Checkpoints Checkpoints
	// VolumeEpoch is pb.ClusterRecovery.VolumeEpoch. After a recovery an ID may name another volume than in a checkpoint.
	VolumeEpoch uint64
}

// Request names an object volume. Its members get no further client writes.
type Request struct {
	Volume *pb.Volume
	// OfflineSlots are not contacted.
	OfflineSlots slotset.Set
}

// Result is the outcome for one volume. A slot that is vacant or has not answered is in neither set.
type Result struct {
	// IsDeferred means that the scan has resumed from a checkpoint without the volume. No other field is valid then.
	IsDeferred bool
	// CompleteSlots is valid for the boots that their disks had when the scan began. It is empty unless IsSealed.
	CompleteSlots slotset.Set
	// IncompleteSlots lack a referenced chunk, or their node has answered that it has no such member.
	IncompleteSlots slotset.Set
	// ExactSlots have the referenced chunks and no others.
	ExactSlots slotset.Set
	// FullHistorySlots have run since the volume opened, and are undamaged. So they have the unreferenced chunks too.
	FullHistorySlots slotset.Set
	// IsSealed means that a member has answered before the commit floors were raised. Otherwise a write may still commit.
	IsSealed        bool
	ReferencedCount uint64
	// LostCount counts the referenced chunks with too few intact shards on the members that have answered.
	LostCount uint64
	// LostDigest is the sum of their object.HashChunk.
	LostDigest uint64
	// Infos has the members' statuses from before any lookup, by slot. It is nil if the digests have decided the volume.
	Infos []*pb.MemberInfo
}

// LostChunk is one of the chunks that Result.LostCount counts.
type LostChunk struct {
	VolumeID   uint64
	WriteID    object.WriteID
	Index      uint32
	BucketID   uint64
	Key        string
	ContentID  [object.IDSize]byte
	PartNumber uint32
	// Versions is empty for a part of an open upload, whose ID is ContentID.
	Versions []*pb.VersionID
}

// Report is the outcome of a scan.
type Report struct {
	// Results has the order of the requests.
	Results []Result
	// AreDeletionsHeld means that a recovery may have lost references, so that no disk may be given up.
	AreDeletionsHeld bool
	// IsArchiveLagging means that a recovery could still restore references, so that no disk may be given up either.
	IsArchiveLagging bool
	// LastQuarantinedVolumeID is the highest ID of a volume that may have quarantined chunks, or 0.
	LastQuarantinedVolumeID uint64
	// LostChunks has up to MaxLostChunkCount chunks, in the order of their keys.
	LostChunks []LostChunk
}

// MaxLostChunkCount bounds Report.LostChunks.
const MaxLostChunkCount = 1000

// limits bound the work in progress. Tests lower them.
type limits struct {
	// pageChunkCount keeps a replica busy for about 10 ms.
	pageChunkCount uint32
	// extentPageCount is the number of pages that the second pass reads or skips together.
	extentPageCount int
	// lookupBatchSize is the number of chunks that one reader of pages collects before it groups them by volume.
	lookupBatchSize int
	// callCount bounds the concurrent requests that read no pages.
	callCount int
	// checkpointInterval is the least time between two checkpoints.
	checkpointInterval time.Duration
}

// Scanner runs one scan at a time.
type Scanner struct {
	options Options
	limits  limits
	running atomic.Pointer[scan]
	// hasScanned is accessed by the running scan. Only the first one can have a predecessor that was interrupted.
	hasScanned bool
}

// New returns an idle Scanner.
func New(options Options) *Scanner {
	return &Scanner{
		options: options,
		limits:  limits{pageChunkCount: 1 << 15, extentPageCount: 8, lookupBatchSize: 1 << 15, callCount: 64, checkpointInterval: time.Second},
	}
}

// GetProgress describes what the running scan does or waits for. It returns "" if none runs.
func (s *Scanner) GetProgress() string {
	if running := s.running.Load(); running != nil {
		return running.progress.describeProgress()
	}
	return ""
}

// scan is the state of one call of ScanVolumes.
type scan struct {
	Options
	limits
	requests        []Request
	indexByVolumeID map[uint64]int
	members         memberCaller
	progress        progress
	// floorUptime is above the start of every write that can have a chunk in the volumes.
	floorUptime int64
	spans       []*span
	isResumed   bool

	// mutex guards volumes, report, hasUnsavedPages and the content of spans while a step runs.
	mutex           sync.Mutex
	hasUnsavedPages bool
	volumes         []volumeState
	report          Report
}

// volumeState has the sums of the first pass, and what the second pass has to decide.
type volumeState struct {
	referenced, garbage digest
	isDisputed          bool
	// isListed selects the volume for the second pass.
	isListed bool
	// lookupSlots have answered, and have not matched a digest. matchingSlots have.
	lookupSlots, matchingSlots slotset.Set
}

// ScanVolumes repeats failed requests to ranges until ctx ends. Its other errors are ErrRangeChanged and invalid requests.
func (s *Scanner) ScanVolumes(ctx context.Context, requests []Request) (*Report, error) {
	running := &scan{
		Options: s.options, limits: s.limits, requests: requests, indexByVolumeID: make(map[uint64]int, len(requests)),
		members: memberCaller{members: s.options.Members, skippedUntil: map[uint64]time.Time{}},
		volumes: make([]volumeState, len(requests)), report: Report{Results: make([]Result, len(requests))},
	}
	for index, request := range requests {
		id := request.Volume.GetId()
		if _, isRepeated := running.indexByVolumeID[id]; isRepeated || object.IsArchiveVolume(id) {
			return nil, fmt.Errorf("scan references: volume %d is repeated, or is an archive volume", id)
		}
		running.indexByVolumeID[id] = index
	}
	if !s.running.CompareAndSwap(nil, running) {
		return nil, errors.New("scan references: another scan is running")
	}
	defer s.running.Store(nil)
	startedAt := time.Now()
	var requestIndexes []int
	if !s.hasScanned && s.options.Checkpoints != nil {
		requestIndexes = running.restoreCheckpoint(s.options.Checkpoints.LoadCheckpoint(ctx))
	}
	s.hasScanned = true
	if err := running.runWithCheckpoints(ctx); err != nil {
		return nil, err
	}
	s.options.Logger.Info("reference scan finished", "volume_count", len(running.requests), "range_count", len(running.spans),
		"looked_up_volume_count", len(running.listListedVolumeIDs()), "is_resumed", running.isResumed, "duration", time.Since(startedAt).String())
	report := running.report
	if running.isResumed {
		report.Results = expandResults(report.Results, requestIndexes, len(requests))
	}
	return &report, nil
}

func (s *scan) runSteps(ctx context.Context) error {
	var steps []func(context.Context) error
	if !s.isResumed {
		steps = append(steps, s.sealVolumes, s.waitForWrites, s.listSpans, s.raiseFloors)
	}
	for _, runStep := range append(steps, s.sumDigests, s.compareDigests, s.lookUpChunks, s.findLostVersions, s.waitForArchive) {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runStep is runConcurrently with a report of its progress.
func (s *scan) runStep(ctx context.Context, description string, count, concurrency int,
	run func(ctx context.Context, index int) error,
) error {
	s.progress.beginStep(description, count)
	return runConcurrently(ctx, count, concurrency, func(ctx context.Context, index int) error {
		err := run(ctx, index)
		if err == nil {
			s.progress.finishItem()
		}
		return err
	})
}

// runConcurrently calls run for each index below count, up to concurrency at a time, and stops at the first error.
func runConcurrently(ctx context.Context, count, concurrency int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(concurrency, count) {
		group.Go(func() error {
			for {
				index := int(nextIndex.Add(1) - 1)
				if index >= count || groupContext.Err() != nil {
					return groupContext.Err()
				}
				if err := run(groupContext, index); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}
