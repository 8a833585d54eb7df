package sites

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	defaultImportRegion   = "us-east-1"
	defaultImportInterval = 10 * time.Minute
	progressReadTimeout   = 3 * time.Second
	// maxImportSize bounds what every range of the bucket stores with its configuration.
	maxImportSize = 64 << 10
)

func newImportStateError(format string, arguments ...any) error {
	return object.NewError(object.InvalidBucketState, format, arguments...)
}

// handleImportRequest returns the status of the bucket's import, or of all.
func (m *Manager) handleImportRequest(ctx context.Context, bucket string, request *pb.ImportOperation) ([]*pb.ImportStatus, error) {
	if request.GetGetStatus() && bucket == "" {
		return m.ListImports(), nil
	}
	if settings := request.GetStart(); settings != nil {
		if version := m.Term.GetState().Config.ClusterVersion; version < clusterversion.Version6 {
			return nil, object.NewError(object.InvalidRequest, "an import needs cluster version %d, and the cluster has %d; "+
				"run `rangestore upgrade finalize`", clusterversion.Version6, version)
		}
		if err := m.startImport(ctx, bucket, settings); err != nil {
			return nil, err
		}
	}
	a := m.findImportAgent(bucket)
	if a == nil {
		_, err := m.readBucket(bucket)
		return nil, cmp.Or(err, newImportStateError("bucket %q has no import; see `rangestore import start`", bucket))
	}
	if s := a.getAssignment(); object.HasActiveImport(s.getLink()) {
		refreshContext, cancel := context.WithTimeout(ctx, progressReadTimeout)
		defer cancel()
		_ = a.makeImporter(s).RefreshProgress(refreshContext) // The last known progress serves meanwhile.
	}
	var err error
	switch operation := request.Operation.(type) {
	case *pb.ImportOperation_GetStatus:
		return []*pb.ImportStatus{a.getImportStatus()}, nil
	case *pb.ImportOperation_Start:
	case *pb.ImportOperation_Set:
		err = a.setImport(ctx, operation.Set)
	case *pb.ImportOperation_Finish:
		err = a.requestFinish(ctx, operation.Finish)
	case *pb.ImportOperation_AbortFinish:
		err = a.abortFinish(ctx)
	case *pb.ImportOperation_Cancel:
		err = a.cancelImport(ctx)
	case *pb.ImportOperation_Skip:
		err = a.abandonVersion(ctx, operation.Skip)
	default:
		err = object.NewError(object.NotImplemented, "the controller does not know operation %T", operation)
	}
	if err != nil {
		return nil, err
	}
	return []*pb.ImportStatus{a.getImportStatus()}, m.waitUntilArchived(ctx)
}

// applySettings seals the secrets, and checks the result.
func (m *Manager) applySettings(changed *pb.Import, settings *pb.ImportSettings) error {
	source := changed.Source
	source.Endpoint, source.Region = *cmp.Or(settings.Endpoint, &source.Endpoint), *cmp.Or(settings.Region, &source.Region)
	changed.Bandwidth, changed.IntervalUs = *cmp.Or(settings.Bandwidth, &changed.Bandwidth), *cmp.Or(settings.IntervalUs, &changed.IntervalUs)
	if settings.CaCertificates != nil {
		source.CaCertificates = settings.CaCertificates
	}
	if credentials := settings.Credentials; credentials != nil {
		source.AccessKey, source.SealedSecret = credentials.AccessKey, m.GetKey().SealAccessSecret(object.ImportSecretName, credentials.SecretKey)
		if source.SealedSessionToken = nil; credentials.SessionToken != "" {
			source.SealedSessionToken = m.GetKey().SealAccessSecret(object.ImportSecretName, credentials.SessionToken)
		}
	}
	// An endpoint appears in the status and in logs, so it must hold no password.
	endpoint, err := url.Parse(source.Endpoint)
	switch {
	case err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil ||
		endpoint.Path != "" && endpoint.Path != "/" || endpoint.RawQuery != "":
		return object.NewError(object.InvalidArgument, "the endpoint is not a URL of the form https://HOST[:PORT] or http://HOST[:PORT]")
	case source.Bucket == "" || source.Region == "" || source.AccessKey == "":
		return object.NewError(object.InvalidArgument, "the source needs a bucket, a region and credentials")
	case changed.Bandwidth < 0 || changed.IntervalUs < time.Second.Microseconds():
		return object.NewError(object.InvalidArgument, "the bandwidth must not be negative, and the interval must be at least 1s")
	}
	_, err = peer.ParseCertificates(source.CaCertificates)
	return cmp.Or(err, checkImportSize(changed))
}

func checkImportSize(changed *pb.Import) error {
	if size := changed.SizeVT(); size > maxImportSize {
		return object.NewError(object.InvalidArgument,
			"the certificates, credentials and given-up versions of the import would take %d bytes, expected at most %d", size, maxImportSize)
	}
	return nil
}

// startImport reads the source first, so that a mistake leaves no bucket behind. A repetition applies its settings.
func (m *Manager) startImport(ctx context.Context, name string, settings *pb.ImportSettings) error {
	if a := m.findImportAgent(name); a != nil {
		if running := a.getAssignment().getLink().Import; running.Phase == pb.ImportPhase_IMPORT_PHASE_COPYING &&
			running.Source.Endpoint == settings.GetEndpoint() && running.Source.Bucket == settings.SourceBucket {
			return a.setImport(ctx, settings)
		}
	}
	existsError := object.NewError(object.BucketAlreadyExists, "bucket %q exists, and an import needs a new bucket; choose another name, or delete it", name)
	if bucket, _ := m.readBucket(name); bucket != nil {
		return existsError
	}
	started := &pb.Import{
		Source: &pb.ImportSource{Bucket: settings.SourceBucket, Region: defaultImportRegion}, Phase: pb.ImportPhase_IMPORT_PHASE_COPYING,
		IntervalUs: defaultImportInterval.Microseconds(),
	}
	if err := cmp.Or(object.CheckBucketName(name), m.applySettings(started, settings)); err != nil {
		return err
	}
	config, err := m.checkImportSource(ctx, started.Source)
	if err != nil {
		return err
	}
	// The promotion takes epoch 1, which a later link to a second site must find among this site's.
	link := &pb.Link{Id: object.NewRandomID(), Role: pb.LinkRole_LINK_ROLE_SECONDARY, HasOddEpochs: true, Import: started}
	create := &pb.CreateBucket{IsLockEnabled: config.IsLockEnabled, Link: link, Versioning: config.Versioning, HasForeignIds: true}
	m.logImportAudit("import started", name, started)
	if _, err = m.changeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_Create{Create: create}}); errors.Is(err, object.BucketAlreadyOwnedByYou) {
		return existsError
	}
	return err
}

// logImportAudit precedes a change, which takes effect even if its outcome stays unknown.
func (m *Manager) logImportAudit(message, bucket string, changed *pb.Import, attributes ...any) {
	m.Term.LogAudit(message, append([]any{
		"bucket", bucket, "endpoint", changed.Source.Endpoint, "source_bucket", changed.Source.Bucket, "source_access_key", changed.Source.AccessKey,
	}, attributes...)...)
}

// changeImport replaces the link of s by a copy that change has modified, unless that is equal.
func (m *Manager) changeImport(ctx context.Context, s assignment, auditMessage string, change func(*pb.Link) error, attributes ...any) error {
	link := s.getLink().CloneVT()
	if err := change(link); err != nil || link.EqualVT(s.getLink()) {
		return err
	}
	m.logImportAudit(auditMessage, s.bucket.Name, link.Import, attributes...)
	request := &pb.BucketChange_ChangeLink{ChangeLink: &pb.LinkChange{BucketId: s.bucket.Id, Expected: s.getLink(), Link: link}}
	_, err := m.changeBucket(ctx, &pb.BucketChange{Name: s.bucket.Name, Change: request})
	return err
}

// serveChange is changeImport for a request, which starts over if the agent has changed the link meanwhile.
func (a *agent) serveChange(ctx context.Context, auditMessage string, change func(*pb.Link) error, attributes ...any) error {
	for {
		s := a.getAssignment()
		if err := a.manager.changeImport(ctx, s, auditMessage, change, attributes...); !errors.Is(err, object.Conflict) || s.isEqual(a.getAssignment()) {
			return err
		}
	}
}

func (a *agent) newEndedError() error {
	return newImportStateError("the import of bucket %q has ended", a.getAssignment().bucket.Name)
}

func (a *agent) setImport(ctx context.Context, settings *pb.ImportSettings) error {
	return a.serveChange(ctx, "import changed", func(link *pb.Link) error {
		if !object.HasActiveImport(link) {
			return a.newEndedError()
		}
		previous := link.Import.Source.CloneVT()
		if err := a.manager.applySettings(link.Import, settings); err != nil || link.Import.Source.EqualVT(previous) {
			return err
		}
		_, err := a.manager.checkImportSource(ctx, link.Import.Source)
		return err
	}, "replaces_credentials", settings.Credentials != nil)
}

// requestFinish makes a new pass the final one. After the promotion it can only end the reread, and accept its skips.
func (a *agent) requestFinish(ctx context.Context, request *pb.FinishImport) error {
	if request.Id == 0 {
		return object.NewError(object.InvalidArgument, "the request to finish has no ID")
	}
	return a.serveChange(ctx, "import finish requested", func(link *pb.Link) error {
		switch changed := link.Import; changed.Phase {
		case pb.ImportPhase_IMPORT_PHASE_COPYING, pb.ImportPhase_IMPORT_PHASE_FINISHING:
			if changed.Finish.GetId() != request.Id {
				changed.Phase, changed.Finish = pb.ImportPhase_IMPORT_PHASE_FINISHING, request
			}
		case pb.ImportPhase_IMPORT_PHASE_CANCELING, pb.ImportPhase_IMPORT_PHASE_CANCELED:
			return newImportStateError("the import of bucket %q has been canceled", a.getAssignment().bucket.Name)
		default:
			changed.Finish.SkipsReread = changed.Finish.SkipsReread || request.SkipsReread && object.HasActiveImport(link)
			if request.AcceptsSkipped {
				changed.AcceptedSkipCount = max(changed.AcceptedSkipCount, a.getImportStatus().Progress.SkippedCount)
			}
		}
		return nil
	}, "accepts_skipped", request.AcceptsSkipped, "skips_reread", request.SkipsReread)
}

// abortFinish makes the final pass an ordinary one.
func (a *agent) abortFinish(ctx context.Context) error {
	return a.serveChange(ctx, "import finish aborted", func(link *pb.Link) error {
		switch link.Import.Phase {
		case pb.ImportPhase_IMPORT_PHASE_FINISHING:
			link.Import.Phase, link.Import.Finish.IsAborted = pb.ImportPhase_IMPORT_PHASE_COPYING, true
		case pb.ImportPhase_IMPORT_PHASE_COPYING:
		default:
			return newImportStateError("the passes of bucket %q have ended, so later writes to its source do not arrive", a.getAssignment().bucket.Name)
		}
		return nil
	})
}

func (a *agent) cancelImport(ctx context.Context) error {
	return a.serveChange(ctx, "import canceled", func(link *pb.Link) error {
		switch link.Import.Phase {
		case pb.ImportPhase_IMPORT_PHASE_COPYING, pb.ImportPhase_IMPORT_PHASE_FINISHING:
			beginImportPromotion(link, pb.ImportPhase_IMPORT_PHASE_CANCELING)
		case pb.ImportPhase_IMPORT_PHASE_CANCELING, pb.ImportPhase_IMPORT_PHASE_CANCELED:
		default:
			return newImportStateError("the import of bucket %q has had its final pass; `rangestore import finish --skip-reread` ends its reread",
				a.getAssignment().bucket.Name)
		}
		return nil
	})
}

func (a *agent) abandonVersion(ctx context.Context, named *pb.SkippedVersion) error {
	if len(named.Key) == 0 || named.VersionId == "" {
		return object.NewError(object.InvalidArgument, "expected a key and a version ID")
	}
	abandoned := &pb.SkippedVersion{Key: named.Key, VersionId: named.VersionId}
	return a.serveChange(ctx, "import version skipped", func(link *pb.Link) error {
		if !object.HasActiveImport(link) {
			return a.newEndedError()
		}
		if !slices.ContainsFunc(link.Import.AbandonedVersions, abandoned.EqualVT) {
			link.Import.AbandonedVersions = append(link.Import.AbandonedVersions, abandoned)
		}
		return checkImportSize(link.Import)
	}, "key", string(named.Key), "version_id", named.VersionId)
}
