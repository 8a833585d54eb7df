package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// maxBuilderCount bounds the ranges that a node builds at once. Each takes up to about 200 MiB of memory.
	maxBuilderCount = 4
	// maxRestoreCount bounds the attempts to restore a position whose blobs are being replaced by the collector.
	maxRestoreCount = 4
)

// Controller is the part of *metadataclient.Client that the service uses.
type Controller interface {
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// Options are the dependencies of a Service.
type Options struct {
	Store         *replica.Store
	Server        *rpc.Server
	Client        *rpc.Client
	Credentials   *rpc.Credentials
	Controller    Controller
	FailureDomain string
	// OpenArchive must need no metadata tier.
	OpenArchive         func(ctx context.Context, storageAddresses []string) (archivestore.Reader, error)
	Logger, AuditLogger *slog.Logger
}

// Service serves the methods of a metadata node.
type Service struct {
	Options
	builders *semaphore.Weighted

	// mutex guards the cover that the rebuilds of one epoch share.
	mutex       sync.Mutex
	coverEpoch  uint64
	reader      *archive.Reader
	cover       *archive.Cover
	coverUsedAt time.Time
}

// NewService registers the handlers.
func NewService(options Options) *Service {
	s := &Service{Options: options, builders: semaphore.NewWeighted(int64(min(maxBuilderCount, runtime.GOMAXPROCS(0))))}
	SurveyStore.Handle(s.Server, s.surveyStore)
	fenceStore.Handle(s.Server, s.fenceSpans)
	selectLocalBoots.Handle(s.Server, func(_ context.Context, request *pb.WitnessState) (*pb.WitnessState, error) {
		return &pb.WitnessState{Boots: s.Store.SelectLocalBoots(request.Boots)}, nil
	})
	PlanRanges.Handle(s.Server, s.planRanges)
	RebuildRange.Handle(s.Server, s.rebuildRange)
	ListLocalBuckets.Handle(s.Server, s.listLocalBuckets)
	return s
}

func (s *Service) surveyStore(context.Context, *pb.Empty) (*pb.StoreInventory, error) {
	survey, err := s.Store.SurveyStore()
	if err == nil {
		survey.Identity.FailureDomain = s.FailureDomain
	}
	return survey, err
}

func (s *Service) listLocalBuckets(ctx context.Context, request *pb.ListBuckets) (*pb.SystemResult, error) {
	location, _ := s.Store.LocateRange(keys.MakeSystemKey())
	view, err := s.Store.ReadReplica(ctx, location.GetRange().GetRangeId(), 0, keys.MakeSystemKey())
	if err != nil {
		return nil, err
	}
	buckets, err := systemstate.ReadBucketPage(view, request)
	return &pb.SystemResult{Buckets: buckets}, errors.Join(err, view.Iterator.Close())
}

func (s *Service) fenceSpans(ctx context.Context, request *pb.FenceRequest) (*pb.StoreInventory, error) {
	if err := s.Store.SetClusterID(request.ClusterId); err != nil {
		return nil, err
	}
	s.Credentials.SetClusterID(request.ClusterId)
	if err := s.Store.FenceSpans(request.Fences); err != nil {
		return nil, err
	}
	// The fences of one request have one epoch.
	if len(request.Fences) > 0 {
		if err := s.Store.MarkReplicasSurveyed(request.Fences[0].Epoch, needsExport, hasWrappedKey); err != nil {
			return nil, err
		}
	}
	s.Store.LearnDescriptors(request.CurrentRanges)
	s.Store.GetBoot().AdoptWitnessSet(request.WitnessSet)
	if boot := s.Store.GetBoot(); len(request.WitnessAddresses) > 0 && len(s.Store.ListAwaitedWitnesses()) > 0 {
		boot.SetWitnesses(request.WitnessAddresses)
	}
	s.AuditLogger.Info("spans fenced", "span_count", len(request.Fences))
	return s.surveyStore(ctx, nil)
}

// needsExport excludes the commands that a controller proposes without a request, and proposes again after the rebuild.
// A leader logs some of them as it loses its quorum, and their export would delay the next rotation of the secret.
func needsExport(key keys.RangeKey, encoded []byte) bool {
	command := &pb.SystemCommand{}
	if key.GetSpace() != keys.SpaceSystem || command.UnmarshalVT(encoded) != nil {
		return true
	}
	switch command.Operation.(type) {
	case *pb.SystemCommand_PutSample, *pb.SystemCommand_RecordKeyUses, *pb.SystemCommand_BeginTerm, *pb.SystemCommand_RegisterNode:
		return false
	default:
		return true
	}
}

// hasWrappedKey is also true for a command of the system range that cannot be decoded.
func hasWrappedKey(_ keys.RangeKey, encoded []byte) bool {
	command := &pb.SystemCommand{}
	return command.UnmarshalVT(encoded) != nil || command.GetCreateClusterKey() != nil || command.GetReplaceWrappedKey() != nil
}

// discardingBuilder makes a restoration only read its blobs.
type discardingBuilder struct{}

func (discardingBuilder) BeginBase(keys.Span, []byte) error        { return nil }
func (discardingBuilder) PutRecord(_, _ []byte) error              { return nil }
func (discardingBuilder) ApplySteps([][]byte, keys.RangeKey) error { return nil }

func (s *Service) planRanges(ctx context.Context, request *pb.PlanRequest) (*pb.PlanResponse, error) {
	blobs, err := s.OpenArchive(ctx, request.StorageAddresses)
	if err != nil {
		return nil, err
	}
	// The marks precede the listing, which therefore has what they call archived. It also names the nodes that do not answer.
	answers, _ := callNodes(ctx, s.Client, witness.StoreFences, request.StorageAddresses, &pb.FenceRequest{}, witnessTimeout)
	reader := archive.NewReader(blobs)
	cover, err := reader.ReadCover(ctx)
	// A listing does not show damage that no read has met, so the failed positions are read until they restore or have no path.
	for failed := request.FailedSources; len(failed) > 0 && err == nil; {
		position := archive.ConvertPosition(failed[0].Position)
		if cover.HasPosition(position) {
			err = cover.RestoreState(ctx, position, discardingBuilder{})
		}
		if errors.Is(err, archivestore.ErrUnreadable) {
			cover, err = reader.ReadCover(ctx)
		} else {
			failed = failed[1:]
		}
	}
	if err != nil {
		return nil, err
	}
	return &pb.PlanResponse{Ranges: planRanges(request, cover, answers), ListingFailures: cover.Failures}, nil
}

func (s *Service) rebuildRange(ctx context.Context, request *pb.RebuildRequest) (*pb.RebuildResponse, error) {
	record, err := makeRangeRecord(request)
	if err != nil {
		return nil, err
	}
	if clusterID := s.Store.GetIdentity().ClusterId; clusterID != request.ClusterId {
		return nil, object.NewError(object.Conflict, "the store has the cluster ID %016x, expected %016x", clusterID, request.ClusterId)
	}
	if err := s.builders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.builders.Release(1)

	var cover *archive.Cover
	loadSource := func(builder *replica.RangeBuilder) (err error) {
		source := request.Plan.Source
		if source == nil {
			return builder.BeginBase(witness.GetSpan(request.Plan), nil)
		} else if source.Position == nil {
			return builder.LoadFencedReplica(source.StoreId, source.RangeId, request.Plan.FirstUncertainProgress)
		} else if cover, err = s.getCover(ctx, request, cover); err != nil {
			return err
		}
		return cover.RestoreState(ctx, archive.ConvertPosition(source.Position), builder)
	}
	loadRange := func(builder *replica.RangeBuilder) error {
		err := loadSource(builder)
		if err == nil {
			builder.SetLoss(makeCumulativeLoss(request.Plan, request.Epoch, builder.GetMachineState()))
		}
		return err
	}
	// The record precedes the rebuild too, because two replicas can serve although this call fails or its node stops.
	auditLogger := s.AuditLogger.With("range", fmt.Sprintf("%016x", record.Range.RangeId),
		"start_key", keys.RangeKey(request.Plan.StartKey).String(), "source", cmp.Or(request.Plan.Source.GetAddress(), "archive"),
		"archived_at", time.UnixMicro(request.Plan.ArchivedAtUs).UTC(), "lost_entry_count", request.Plan.LostEntryCount,
		"unproven_entry_count", request.Plan.UnprovenEntryCount, "defects", request.Plan.Defects)
	auditLogger.Info("range rebuild started")
	for attemptCount := 1; ; attemptCount++ {
		response, err := s.Store.RebuildRange(ctx, record, request.Plan.Progress, loadRange)
		switch isUnreadable := errors.Is(err, archivestore.ErrUnreadable); {
		case isUnreadable && attemptCount < maxRestoreCount:
		case isUnreadable || errors.Is(err, replica.ErrUnusableSource):
			return nil, object.NewError(object.NotFound, "rebuild the range at %v: %v", keys.RangeKey(request.Plan.StartKey), err)
		case err != nil:
			return nil, err
		default:
			auditLogger.Info("range rebuilt", "record_count", response.RecordCount)
			return response, nil
		}
	}
}

// getCover returns the cover for the epoch of request, and reads a new one if that is outdated.
func (s *Service) getCover(ctx context.Context, request *pb.RebuildRequest, outdated *archive.Cover) (*archive.Cover, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coverUsedAt = time.Now(); s.coverEpoch != request.Epoch {
		blobs, err := s.OpenArchive(ctx, request.StorageAddresses)
		if err != nil {
			return nil, err
		}
		s.coverEpoch, s.reader, s.cover = request.Epoch, archive.NewReader(blobs), nil
	}
	if s.cover == nil || s.cover == outdated {
		cover, err := s.reader.ReadCover(ctx)
		if err != nil {
			return nil, err
		}
		s.cover = cover
	}
	return s.cover, nil
}

func makeRangeRecord(request *pb.RebuildRequest) (*pb.RangeRecord, error) {
	span := witness.GetSpan(request.Plan)
	switch space := span.Start.GetSpace(); {
	case request.Epoch == 0 || request.Epoch != witness.GetRebuildEpoch(request.Epoch) || len(request.Targets) == 0:
		return nil, object.NewError(object.InvalidArgument, "epoch is %x with %d targets, expected a rebuild epoch and a target",
			request.Epoch, len(request.Targets))
	case !keys.GetFullSpan().Contains(span.Start) || !span.Contains(span.Start) || bytes.Compare(span.End, space.GetSpan().End) > 0:
		return nil, object.NewError(object.InvalidArgument, "the keys from %v to %v are no span within one key space", span.Start, span.End)
	case space == keys.SpaceSystem && request.Plan.Source == nil:
		// Its controller would create another cluster key.
		return nil, object.NewError(object.InvalidArgument, "the system range cannot be rebuilt without a source")
	}
	encoded, err := request.MarshalVT()
	digest := sha256.Sum256(encoded)
	record := &pb.RangeRecord{Range: &pb.RangeDescriptor{RangeId: max(1, binary.BigEndian.Uint64(digest[:])), StartKey: span.Start,
		EndKey: span.End, Generation: request.Epoch, NextReplicaId: uint64(len(request.Targets)) + 1}}
	isListed := map[uint64]bool{}
	for index, target := range request.Targets {
		storeID := target.Identity.GetStoreId()
		if isListed[storeID] {
			return nil, object.NewError(object.InvalidArgument, "targets lists store %x twice", storeID)
		}
		isListed[storeID] = true
		record.CreationBootIds = append(record.CreationBootIds, target.BootId)
		record.Range.Replicas = append(record.Range.Replicas,
			&pb.ReplicaDescriptor{ReplicaId: uint64(index) + 1, StoreId: storeID, Address: target.Identity.GetAddress()})
	}
	return record, err
}
