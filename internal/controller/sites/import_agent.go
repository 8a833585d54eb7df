package sites

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// maxRunningPassCount bounds the passes and rereads of all imports, and so the controller's memory. The final passes have
	// as many slots of their own, so that no cutover waits for a first copy.
	maxRunningPassCount = 16
	// importPageSize is the most that S3 lists at once.
	importPageSize      = 1000
	importSplitInterval = 16
)

// selectImportWork returns nil once the import has ended.
func (r *run) selectImportWork() func(context.Context) error {
	switch r.getLink().Import.Phase {
	case pb.ImportPhase_IMPORT_PHASE_COPYING, pb.ImportPhase_IMPORT_PHASE_FINISHING:
		return r.runPasses
	case pb.ImportPhase_IMPORT_PHASE_PROMOTING, pb.ImportPhase_IMPORT_PHASE_CANCELING:
		return r.promoteImport
	case pb.ImportPhase_IMPORT_PHASE_REREADING:
		return r.runReread
	default:
		return nil
	}
}

func (a *agent) makeImporter(s assignment) *site.Importer {
	return &site.Importer{
		Replica: a.makeReplica(s), Link: s.getLink(), RecoveryNumber: s.recoveryNumber, Monitor: a.monitor,
		PageSize: importPageSize, SplitInterval: importSplitInterval,
	}
}

// runPasses returns nil when it has changed the link, or repeated a final pass.
func (r *run) runPasses(ctx context.Context) error {
	importer, settings := r.makeImporter(r.assignment), r.getLink().Import
	for {
		state, err := importer.ReadPassState(ctx)
		if err != nil {
			return err
		}
		slots := r.manager.finalPassSlots
		if state.HasEnded {
			if state.IsFinal {
				return r.concludeFinalPass(ctx, importer, state)
			}
			if err := cmp.Or(importer.RefreshProgress(ctx), importer.Replica.DropUnusedCopies(ctx, false)); err != nil {
				return err
			}
		}
		if settings.Phase == pb.ImportPhase_IMPORT_PHASE_COPYING {
			pause := min(settings.IntervalUs, state.ListedAtUs+settings.IntervalUs-getLatestWall(r.manager.GetTime()))
			if slots = r.manager.passSlots; state.HasEnded && pause > 0 {
				if r.recordFailure(nil); clock.WaitForDuration(ctx, clock.ConvertMicroseconds(pause)) != nil {
					return nil
				}
			}
		}
		if err := r.runWithSource(ctx, slots, (*site.Importer).RunPass); err != nil {
			return err
		}
	}
}

// runWithSource opens the source anew, because its configuration can change, and calls work while it holds one of slots.
func (r *run) runWithSource(ctx context.Context, slots *semaphore.Weighted, work func(*site.Importer, context.Context) error) error {
	r.setActivity(importActivity{isQueued: true})
	defer r.setActivity(importActivity{})
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	r.setActivity(importActivity{startedAt: time.Now(), start: r.monitor.GetImportProgress(r.getLink()), startReceivedBytes: r.manager.getImportedBytes(r.bucket.Name)})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.manager.Term.StartTask(func() { r.watchSource(ctx) })
	r.manager.Term.StartTask(func() { r.refreshProgress(ctx) })
	settings := r.getLink().Import
	source, err := r.manager.openImportSource(ctx, settings.Source, 0)
	if err != nil {
		return err
	}
	defer source.Close()
	config := describeSourceConfig(source)
	if !object.IsRereading(r.getLink()) {
		if err := r.followSourceConfig(ctx, config); err != nil {
			return err
		}
	}
	importer := r.makeImporter(r.assignment)
	importer.Source, importer.Versioning = source, r.getAssignment().bucket.Config.Versioning
	importer.StartImport = func(ctx context.Context, group *errgroup.Group, request *pb.ImportRequest, handle func(*pb.ImportResponse)) error {
		request.Source, request.Bucket, request.HasObjectLock = settings.Source, r.bucket.Name, config.IsLockEnabled
		return r.manager.dispatcher.StartImport(ctx, group, request, settings.Bandwidth, handle)
	}
	return work(importer, ctx)
}

// followSourceConfig copies the versioning and the default retention, each unless a client has set it here. Neither versioning
// nor object lock can be turned off, and the object lock of the source enables both.
func (r *run) followSourceConfig(ctx context.Context, source *pb.BucketConfig) error {
	own := r.getAssignment().bucket.Config
	settings := own.Link.GetImport()
	// The assignment can lag behind a client's request.
	expectedLink := &pb.Link{Import: &pb.Import{HasClientVersioning: settings.GetHasClientVersioning(), HasClientRetention: settings.GetHasClientRetention()}}
	if source.Versioning != own.Versioning && source.Versioning != pb.Versioning_VERSIONING_NEVER_ENABLED && !own.IsLockEnabled &&
		(!settings.GetHasClientVersioning() || source.IsLockEnabled) {
		change := &pb.BucketChange{
			Name: r.bucket.Name, Change: &pb.BucketChange_SetVersioning{SetVersioning: source.Versioning},
			ExpectedSettings: &pb.BucketConfig{Versioning: own.Versioning, DefaultRetention: own.DefaultRetention, Link: expectedLink},
		}
		if _, err := r.manager.changeBucket(ctx, change); err != nil {
			return err
		}
	}
	if settings.GetHasClientRetention() {
		return nil
	}
	expected := &pb.BucketConfig{Versioning: pb.Versioning_VERSIONING_ENABLED, DefaultRetention: own.DefaultRetention, Link: expectedLink}
	return r.copyLockConfig(ctx, &pb.LinkState{IsLockEnabled: source.IsLockEnabled, DefaultRetention: source.DefaultRetention}, expected)
}

// beginImportPromotion stops the releases. Later versions get a higher epoch, and so are newer than all imported ones.
func beginImportPromotion(link *pb.Link, phase pb.ImportPhase) {
	link.Role, link.Import.Phase = pb.LinkRole_LINK_ROLE_PROMOTING, phase
	takeNextEpoch(link, 0)
}

// concludeFinalPass begins the promotion, or returns to the passes if the request does not accept the skips.
func (r *run) concludeFinalPass(ctx context.Context, importer *site.Importer, state site.PassState) error {
	if state.SkippedCount > 0 && !r.getLink().Import.Finish.AcceptsSkipped {
		return r.manager.changeImport(ctx, r.assignment, "import finish refused", func(link *pb.Link) error {
			link.Import.Phase = pb.ImportPhase_IMPORT_PHASE_COPYING
			return nil
		}, "skipped_count", state.SkippedCount)
	}
	if isIntact, err := importer.ConfirmFinalPass(ctx); err != nil {
		return err
	} else if !isIntact {
		r.manager.Logger.Warn("a range has lost changes of the final pass of an import, so that is repeated", "bucket", r.bucket.Name)
		return r.runWithSource(ctx, r.manager.finalPassSlots, (*site.Importer).RunPass)
	}
	return r.manager.changeImport(ctx, r.assignment, "import promoted", func(link *pb.Link) error {
		beginImportPromotion(link, pb.ImportPhase_IMPORT_PHASE_PROMOTING)
		link.Import.AcceptedSkipCount = state.SkippedCount
		return nil
	}, "skipped_count", state.SkippedCount)
}

// promoteImport makes the bucket accept writes. It needs no source.
func (r *run) promoteImport(ctx context.Context) error {
	importer, settings := r.makeImporter(r.assignment), r.getLink().Import
	isCanceled := settings.Phase == pb.ImportPhase_IMPORT_PHASE_CANCELING
	rereads := !isCanceled && !settings.Finish.SkipsReread
	// A recovery that brought the passes back would remove what clients have written.
	if err := cmp.Or(importer.EndPasses(ctx, rereads), r.manager.waitUntilArchived(ctx)); err != nil {
		return err
	}
	if err := importer.RefreshProgress(ctx); err != nil {
		return err
	}
	result := r.monitor.GetImportProgress(r.getLink())
	return r.manager.changeImport(ctx, r.assignment, "imported bucket accepts writes", func(link *pb.Link) error {
		link.Role, link.HistoryStartUs = pb.LinkRole_LINK_ROLE_NONE, getLatestWall(r.manager.GetTime())
		switch {
		case isCanceled:
			endImport(link.Import, pb.ImportPhase_IMPORT_PHASE_CANCELED, result)
		case rereads:
			link.Import.Phase, link.Import.Result = pb.ImportPhase_IMPORT_PHASE_REREADING, result
		default:
			endImport(link.Import, pb.ImportPhase_IMPORT_PHASE_FINISHED, result)
		}
		return nil
	}, "rereads", rereads)
}

// endImport drops the credentials.
func endImport(ended *pb.Import, phase pb.ImportPhase, result *pb.ImportProgress) {
	result.IsRunning, result.Pending = false, nil
	ended.Phase, ended.Result, ended.Source, ended.AbandonedVersions = phase, result, redactSource(ended.Source), nil
}

func redactSource(source *pb.ImportSource) *pb.ImportSource {
	return &pb.ImportSource{Endpoint: source.Endpoint, Region: source.Region, Bucket: source.Bucket, AccessKey: source.AccessKey}
}

// runReread ends the import, and with that the protection of its versions, once their locks are current and archived.
func (r *run) runReread(ctx context.Context) error {
	importer, isSkipped := r.makeImporter(r.assignment), r.getLink().Import.Finish.SkipsReread
	state, err := importer.ReadPassState(ctx)
	if err == nil && !isSkipped && (!state.HasEnded || !state.IsReread) {
		err = r.runWithSource(ctx, r.manager.passSlots, (*site.Importer).RunReread)
	}
	if err != nil {
		return err
	}
	if err := importer.Replica.WaitUntilArchived(ctx); err != nil {
		return err
	}
	if err := importer.RefreshProgress(ctx); err != nil {
		return err
	}
	result := r.monitor.GetImportProgress(r.getLink())
	return r.manager.changeImport(ctx, r.assignment, "import finished", func(link *pb.Link) error {
		endImport(link.Import, pb.ImportPhase_IMPORT_PHASE_FINISHED, result)
		return nil
	}, "skipped_count", result.SkippedCount, "reread_count", result.RereadCount, "skips_reread", isSkipped)
}
