// Package verify compares the bytes of a bucket with its records, and reports its versions.
//
// The command lists the versions, and divides each into sections of parts. The storage nodes read those, and the command
// records the outcomes in listing order, so one marker describes its progress. Without nodes of this release it reads them itself.
package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxListedFailures = 1000
	// maxUnrecordedCount is how far the readers may run ahead of one large version.
	maxUnrecordedCount = 1 << 16
	maxQueuedTaskCount = 4096
	checkpointInterval = 5 * time.Second
)

// Result is the progress and the result of CheckBucket.
type Result struct {
	// TotalBytes and TotalCount describe the selected versions. A second listing counts them, and then sets IsTotalKnown.
	TotalBytes   int64  `json:"total_bytes"`
	TotalCount   uint64 `json:"total_count"`
	IsTotalKnown bool   `json:"total_known"`
	CheckedBytes int64  `json:"checked_bytes"`
	// VersionCount omits delete markers. It includes DeletedCount, the listed versions that were deleted before they had been read.
	VersionCount uint64 `json:"version_count"`
	DeletedCount uint64 `json:"deleted_count"`
	FailureCount uint64 `json:"failure_count"`
	// UnencryptedCount is the number of versions with bytes of format 1, which the disks hold in plain text.
	UnencryptedCount uint64 `json:"unencrypted_count"`
	// CustomerKeyCount is the number of versions with SSE-C, of which only the checksums of the ciphertext are verified.
	CustomerKeyCount uint64 `json:"customer_key_count"`
	// Audit is set only with Options.IsMetadataOnly.
	Audit Audit `json:"audit,omitzero"`
	// Failures holds the first 1,000.
	Failures []Failure `json:"failures"`
}

// Audit counts the versions by what protects them at Time, the cluster time at which the verification began.
type Audit struct {
	Time            time.Time `json:"time"`
	ComplianceCount uint64    `json:"compliance_count"`
	GovernanceCount uint64    `json:"governance_count"`
	// LegalHoldCount may include versions with a retention.
	LegalHoldCount    uint64 `json:"legal_hold_count"`
	UnlockedCount     uint64 `json:"unlocked_count"`
	DeleteMarkerCount uint64 `json:"delete_marker_count"`
}

// Failure is a version whose bytes are unreadable or wrong.
type Failure struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	Error     string `json:"error"`
}

// Options select the versions to verify, and the files to write.
type Options struct {
	Bucket, Prefix string
	// Since is inclusive and Until exclusive, unless they are zero. They are cluster times, and select by the commit of a version.
	Since, Until time.Time
	// IsMetadataOnly reads no part, and reports delete markers too.
	IsMetadataOnly bool
	// ReportFile, unless empty, gets an entry for each version. Its name ends in .csv or .json.
	ReportFile string
	// CheckpointFile, unless empty, holds the progress until the verification ends. If it exists, the verification resumes.
	CheckpointFile string
	// OnProgress is not called concurrently.
	OnProgress func(Result)
}

func (o *Options) hasTimeFilter() bool { return !o.Since.IsZero() || !o.Until.IsZero() }

func (o *Options) isSelected(entry *pb.ListEntry) bool {
	committedAt := time.UnixMicro(entry.CommitTimeUs)
	return (o.IsMetadataOnly || !entry.IsDeleteMarker) && !committedAt.Before(o.Since) && (o.Until.IsZero() || committedAt.Before(o.Until))
}

type verifier struct {
	Options
	objects *gateway.Gateway
	report  *reportFile
	// state covers the versions up to its markers, in listing order. Only the goroutine of CheckBucket uses it.
	state checkpoint

	mutex sync.Mutex
	// progress has the totals, and also counts the bytes of the versions that are being read.
	progress Result
}

// CheckBucket reads every selected version and compares each part with its recorded size and MD5. It changes nothing in the cluster.
func CheckBucket(ctx context.Context, client *admin.Client, options Options) (Result, error) {
	bucket, err := client.GetBucket(ctx, options.Bucket)
	if err != nil {
		return Result{}, err
	}
	status, err := admin.GetStatus(ctx, client.Metadata)
	if err != nil {
		return Result{}, err
	}
	if status.ClusterVersion < clusterversion.Version5 && (options.IsMetadataOnly || options.hasTimeFilter()) {
		return Result{}, fmt.Errorf("--since, --until and --metadata-only need cluster version %d, and the cluster has %d; run `rangestore upgrade finalize`",
			clusterversion.Version5, status.ClusterVersion)
	}
	local := newLocalChecker(client)
	defer local.volumes.Close()
	v := &verifier{Options: options, objects: local.objects}
	if err := v.loadCheckpoint(bucket.Id, status.ClusterTime); err != nil {
		return Result{}, err
	}
	if v.report, err = openReport(v.ReportFile, v.state.ReportSize, v.IsMetadataOnly); err != nil {
		return Result{}, err
	}
	defer v.report.closeFile()
	v.progress = v.state.Result
	if err := v.checkVersions(ctx, &dispatcher{bucket: v.Bucket, bucketID: bucket.Id, nodes: listCheckingNodes(client, status), local: local.checkWithCurrentKey,
		onChecked: func(size int64) { v.updateProgress(func(progress *Result) { progress.CheckedBytes += size }) },
	}); err != nil {
		return v.state.Result, errors.Join(err, v.saveCheckpoint())
	}
	if err := v.report.finishReport(); err != nil {
		return v.state.Result, err
	}
	return v.state.Result, v.removeCheckpoint()
}

// localChecker is the checker of the command.
type localChecker struct {
	*checker
	client *admin.Client
	key    atomic.Pointer[clusterkey.Key]
	// keyMutex keeps an earlier key from replacing a later one.
	keyMutex sync.Mutex
}

func newLocalChecker(client *admin.Client) *localChecker {
	local := &localChecker{client: client}
	local.checker = newChecker(CheckerOptions{client.Transport, client.Metadata, local.key.Load})
	return local
}

// checkWithCurrentKey loads the cluster key first, because a rotation during the verification adds a data key.
func (l *localChecker) checkWithCurrentKey(ctx context.Context, request *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
	if err := l.loadKey(ctx); err != nil {
		return nil, err
	}
	return l.checkSections(ctx, request)
}

func (l *localChecker) loadKey(ctx context.Context) error {
	l.keyMutex.Lock()
	defer l.keyMutex.Unlock()
	key, err := l.client.GetClusterKey(ctx)
	if err == nil {
		l.key.Store(key)
	}
	return err
}

// listCheckingNodes omits the nodes of earlier releases, which can read a former bucket of the same name.
func listCheckingNodes(client *admin.Client, status *admin.Status) (nodes []checkFunction) {
	for _, node := range status.Cluster.Nodes {
		if node.Report.MaxClusterVersion >= clusterversion.Version6 && node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.IsLive &&
			node.State == pb.NodeState_NODE_STATE_ACTIVE && len(node.Exclusions) == 0 {
			nodes = append(nodes, func(ctx context.Context, request *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error) {
				return checkSections.Call(ctx, client.Transport, node.Report.Address, request)
			})
		}
	}
	return nodes
}

// checkVersions reads versions concurrently, and records them in listing order.
func (v *verifier) checkVersions(ctx context.Context, sections *dispatcher) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	checks, tasks := make(chan *versionCheck, maxUnrecordedCount), make(chan sectionTask, maxQueuedTaskCount)
	request := v.makeListRequest(v.state.KeyMarker, v.state.IDMarker, v.IsMetadataOnly)
	var workers sync.WaitGroup
	cancelOnError := func(err error) {
		if err != nil {
			cancel(err)
		}
	}
	if !v.state.IsTotalKnown {
		workers.Go(func() { cancelOnError(v.countVersions(ctx)) })
	}
	workers.Go(func() { sections.runTasks(ctx, cancel, tasks) })
	workers.Go(func() {
		defer close(checks)
		defer close(tasks)
		cancelOnError(v.visitVersions(ctx, request, func(entry *pb.ListEntry) {
			check := &versionCheck{entry: entry, versionID: string(gateway.AppendListedVersionID(nil, entry)), done: make(chan struct{})}
			if v.IsMetadataOnly {
				check.version = entry.Version
				close(check.done)
			} else {
				for _, task := range check.divideVersion() {
					tasks <- task
				}
			}
			checks <- check
		}))
	})
	savedAt := time.Now()
	for check := range checks {
		select {
		case <-check.done:
		case <-ctx.Done():
		}
		// After a cancellation, a failure says nothing about the version.
		if ctx.Err() != nil {
			continue
		}
		err := v.recordVersion(check)
		if err == nil && time.Since(savedAt) >= checkpointInterval {
			savedAt, err = time.Now(), v.saveCheckpoint()
		}
		cancelOnError(err)
	}
	workers.Wait()
	v.updateProgress(v.exchangeProgress)
	return context.Cause(ctx)
}

// countVersions runs beside the verification, which therefore starts at once.
func (v *verifier) countVersions(ctx context.Context) error {
	var totalBytes int64
	var totalCount uint64
	err := v.visitVersions(ctx, v.makeListRequest("", "", false), func(entry *pb.ListEntry) {
		if !entry.IsDeleteMarker {
			totalBytes, totalCount = totalBytes+entry.Size, totalCount+1
		}
	})
	if err == nil {
		v.updateProgress(func(progress *Result) {
			progress.TotalBytes, progress.TotalCount, progress.IsTotalKnown = totalBytes, totalCount, true
		})
	}
	return err
}

func (v *verifier) makeListRequest(keyMarker, idMarker string, needsVersions bool) *gateway.ListRequest {
	return &gateway.ListRequest{Bucket: v.Bucket, Prefix: v.Prefix, KeyMarker: keyMarker, IDMarker: idMarker,
		MaxEntries: gateway.MaxPageSize, IncludesVersions: needsVersions, IncludesCommitTimes: v.IsMetadataOnly || v.hasTimeFilter()}
}

func (v *verifier) visitVersions(ctx context.Context, request *gateway.ListRequest, visit func(*pb.ListEntry)) error {
	for {
		page, err := v.objects.ListVersions(ctx, request)
		for _, entry := range page.Entries {
			if v.isSelected(entry) {
				visit(entry)
			}
		}
		if err != nil || !page.IsTruncated {
			return err
		}
		request.KeyMarker, request.IDMarker = page.NextKeyMarker, page.NextIDMarker
	}
}

func (v *verifier) updateProgress(change func(*Result)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(&v.progress)
	v.OnProgress(v.progress)
}

// exchangeProgress gives progress the counts of state, and state the totals.
func (v *verifier) exchangeProgress(progress *Result) {
	state := &v.state
	progress.VersionCount, progress.FailureCount = state.VersionCount, state.FailureCount
	state.TotalBytes, state.TotalCount, state.IsTotalKnown = progress.TotalBytes, progress.TotalCount, progress.IsTotalKnown
}

func (v *verifier) recordVersion(check *versionCheck) error {
	state := &v.state
	if err := v.report.addEntry(check, state.VersionCount+state.Audit.DeleteMarkerCount == 0); err != nil {
		return err
	}
	state.KeyMarker, state.IDMarker = string(check.entry.Key), gateway.FormatVersionMarker(check.entry)
	if !check.entry.IsDeleteMarker {
		state.VersionCount++
	}
	if v.IsMetadataOnly {
		state.Audit.countVersion(check.version)
	} else if check.version == nil {
		state.DeletedCount++
	}
	switch check.describeEncryption() {
	case encryptionNone:
		state.UnencryptedCount++
	case encryptionCustomerKey:
		state.CustomerKeyCount++
	}
	if state.CheckedBytes += check.checkedBytes; check.failure != "" {
		if state.FailureCount++; state.FailureCount <= maxListedFailures {
			state.Failures = append(state.Failures, Failure{state.KeyMarker, check.versionID, check.failure})
		}
	}
	v.updateProgress(v.exchangeProgress)
	return nil
}

func (a *Audit) countVersion(version *pb.Version) {
	retention, hasLegalHold := version.Attributes.GetRetention(), version.Attributes.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON
	if hasLegalHold {
		a.LegalHoldCount++
	}
	switch isRetained := retention.GetRetainUntilUs() > a.Time.UnixMicro(); {
	case version.IsDeleteMarker:
		a.DeleteMarkerCount++
	case isRetained && retention.Mode == pb.RetentionMode_RETENTION_MODE_COMPLIANCE:
		a.ComplianceCount++
	case isRetained:
		a.GovernanceCount++
	case !hasLegalHold:
		a.UnlockedCount++
	}
}
