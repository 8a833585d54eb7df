package sites

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/fetch"
)

const (
	// minRateDuration precedes the first estimate of a pass's rates.
	minRateDuration = 2 * time.Second
	// progressRefreshInterval is the pause between two counts of a bucket's versions during a pass.
	progressRefreshInterval = 5 * time.Second
)

// importActivity says whether a pass or the reread of an import runs at this controller.
type importActivity struct {
	isQueued bool
	// start is nil unless it runs, and otherwise the progress at startedAt.
	start              *pb.ImportProgress
	startedAt          time.Time
	startReceivedBytes uint64
}

func (m *Manager) getImportedBytes(bucket string) uint64 {
	return m.dispatcher.GetReceivedBytes(fetch.MakeImportName(bucket))
}

// refreshProgress returns when ctx ends.
func (r *run) refreshProgress(ctx context.Context) {
	for err := error(nil); err == nil; err = clock.WaitForDuration(ctx, progressRefreshInterval) {
		_ = r.makeImporter(r.assignment).RefreshProgress(ctx) // The pass reports a failure of the ranges.
	}
}

func (r *run) setActivity(activity importActivity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isEqual(r.agent.assignment) {
		r.activity = activity
	}
}

// findImportAgent returns nil unless an import has created the bucket.
func (m *Manager) findImportAgent(bucket string) *agent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.importAgents[bucket]
}

// ListImports returns the status of every import, in name order.
func (m *Manager) ListImports() (imports []*pb.ImportStatus) {
	m.mutex.Lock()
	agents := m.importAgents
	m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(agents)) {
		imports = append(imports, agents[name].getImportStatus())
	}
	return imports
}

func (a *agent) getImportStatus() *pb.ImportStatus {
	a.mutex.Lock()
	s, failure, activity, contact := a.assignment, a.failure, a.activity, a.sourceContact
	a.mutex.Unlock()
	link := s.getLink()
	progress, mark := a.monitor.GetImportProgress(link), a.getProgressMark(s.bucket.Name)
	status := &pb.ImportStatus{Bucket: s.bucket.Name, BucketId: s.bucket.Id, Import: link.Import.CloneVT(), Progress: progress, Epoch: link.Epoch}
	status.Import.Source, status.Import.AbandonedVersions = redactSource(link.Import.Source), nil
	if status.AcceptsWrites = object.CheckPrimary(link) == nil; !object.HasActiveImport(link) {
		status.Progress, status.Import.Result = status.Import.Result, nil
		return status
	}
	status.IsQueued, status.ReceivedBytes = activity.isQueued, a.manager.getImportedBytes(s.bucket.Name)
	if contact.err != nil && time.Since(contact.succeededAt) > unreachableTimeout {
		status.ContactError = describeSourceError(contact.err)
	}
	if object.IsReplica(link) {
		status.LagUs = max(0, getLatestWall(a.manager.GetTime())-cmp.Or(progress.ResolvedTimeUs, s.bucket.CreatedAtUs))
	}
	status.BlockingReason = failure.describeImportBlock(mark)
	if elapsed := time.Since(activity.startedAt); activity.start != nil && progress.IsRunning && elapsed >= minRateDuration {
		addReceivedShare(progress, int64(status.ReceivedBytes-activity.startReceivedBytes)-(progress.FinishedSize-activity.start.FinishedSize))
		estimateRemainingTime(status, activity.start, elapsed)
	}
	return status
}

// addReceivedShare counts the share of the pending additions as done whose bytes have arrived. The pages in flight end almost
// together, and one can take hours.
func addReceivedShare(progress *pb.ImportProgress, receivedSize int64) {
	if pending := progress.Pending; pending.GetSize() > 0 && receivedSize > 0 {
		receivedSize = min(receivedSize, pending.Size)
		progress.Done.Size += receivedSize
		progress.Done.Count += int64(float64(pending.Count) * float64(receivedSize) / float64(pending.Size))
	}
}

// estimateRemainingTime sets the mean rates since start, and the longer of the times that the remaining versions and the
// remaining bytes take at them.
func estimateRemainingTime(status *pb.ImportStatus, start *pb.ImportProgress, elapsed time.Duration) {
	progress, base := status.Progress, start.Done
	if start.PassNumber != progress.PassNumber {
		base = nil
	}
	done := progress.Done
	status.VersionRate = max(0, float64(done.GetCount()-base.GetCount())/elapsed.Seconds())
	status.ByteRate = max(0, float64(done.GetSize()-base.GetSize())/elapsed.Seconds())
	if progress.Estimate == nil || status.VersionRate == 0 && status.ByteRate == 0 {
		return
	}
	var seconds float64
	if status.VersionRate > 0 {
		seconds = float64(progress.Estimate.Count-done.GetCount()) / status.VersionRate
	}
	if status.ByteRate > 0 {
		seconds = max(seconds, float64(progress.Estimate.Size-done.GetSize())/status.ByteRate)
	}
	const maxSeconds = 100 * 365 * 24 * 3600
	status.RemainingUs = new(int64(min(max(0, seconds), maxSeconds) * float64(time.Second.Microseconds())))
}

// credentialErrorCodes are the answers of S3 services to credentials that have expired, or lack a permission.
var credentialErrorCodes = []string{"ExpiredToken", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch", "StatusCode: 403"}

// describeImportBlock returns the cause and the remedy of a failure that blocks an import, or "".
func (f failure) describeImportBlock(mark progressMark) string {
	if !f.isBlocking(mark) {
		return ""
	}
	cause := describeSourceError(f.err)
	var remedies []string
	switch {
	case errors.Is(f.err, object.QuotaExceeded):
		return cause + "; run `rangestore bucket set --quota`"
	case errors.Is(f.err, object.StorageFull):
		return cause + "; add storage"
	case strings.Contains(cause, "maximum retention"):
		remedies = append(remedies, "raise it with `rangestore bucket set --max-retention`")
	case slices.ContainsFunc(credentialErrorCodes, func(code string) bool { return strings.Contains(cause, code) }):
		remedies = append(remedies, "check the permissions at the source, or run `rangestore import set --credentials-file`")
	}
	if strings.Contains(cause, " of key ") {
		remedies = append(remedies, "to give the version up, run `rangestore import skip`")
	}
	return strings.Join(append([]string{cause}, remedies...), "; ")
}
