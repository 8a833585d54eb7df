// Package verify compares the bytes of a bucket with its records, and reports its versions.
package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	verifyConcurrency = 16
	maxListedFailures = 1000
	// maxUnrecordedCount is how far the readers may run ahead of one large version.
	maxUnrecordedCount = 1 << 16
	checkpointInterval = 5 * time.Second
)

// Result is the progress and the result of CheckBucket.
type Result struct {
	// TotalBytes is the size of the selected versions when the verification began.
	TotalBytes   int64  `json:"total_bytes"`
	CheckedBytes int64  `json:"checked_bytes"`
	VersionCount uint64 `json:"version_count"`
	FailureCount uint64 `json:"failure_count"`
	// UnencryptedCount is the number of versions with bytes of format 1, which the disks hold in plain text.
	UnencryptedCount uint64 `json:"unencrypted_count"`
	// CustomerKeyCount is the number of versions with SSE-C, of which only the checksums of the ciphertext are verified.
	CustomerKeyCount uint64 `json:"customer_key_count"`
	// Failures holds the first 1,000.
	Failures []Failure `json:"failures"`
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
	// ReportFile, unless empty, gets an entry for each version. Its name ends in .csv or .json.
	ReportFile string
	// CheckpointFile, unless empty, holds the progress until the verification ends. If it exists, the verification resumes.
	CheckpointFile string
	// OnProgress is not called concurrently.
	OnProgress func(Result)
}

type verifier struct {
	Options
	objects *gateway.Gateway
	report  *reportFile
	// state covers the versions up to its markers, in listing order. Only the goroutine of CheckBucket uses it.
	state checkpoint

	mutex sync.Mutex
	// progress also counts the bytes of the versions that are being read.
	progress Result
}

// versionCheck is the verification of one version. Its other fields are final once done is closed.
type versionCheck struct {
	name gateway.VersionName
	// idMarker continues the listing after this version.
	idMarker string
	done     chan struct{}
	// version is nil if its record is unreadable, or without err if it has been deleted.
	version       *pb.Version
	checkedBytes  int64
	hasPlainBytes bool
	err           error
}

// CheckBucket reads every selected version and compares each part with its recorded size and MD5. It changes nothing in the cluster.
func CheckBucket(ctx context.Context, client *admin.Client, options Options) (Result, error) {
	bucket, err := client.GetBucket(ctx, options.Bucket)
	if err != nil {
		return Result{}, err
	}
	key, err := client.GetClusterKey(ctx)
	if err != nil {
		return Result{}, err
	}
	logger := slog.New(slog.DiscardHandler)
	volumes := volume.NewClient(volume.Options{Client: client.Transport, Metadata: client.Metadata, Logger: logger})
	defer volumes.Close()
	v := &verifier{Options: options, objects: gateway.New(gateway.Options{Metadata: client.Metadata, Volumes: volumes,
		GetKey: func() *clusterkey.Key { return key }, Logger: logger})}
	isResumed, err := v.loadCheckpoint(bucket.Id)
	if err != nil {
		return Result{}, err
	}
	if v.report, err = openReport(v.ReportFile, v.state.ReportSize); err != nil {
		return Result{}, err
	}
	defer v.report.closeFile()
	if !isResumed {
		if err := v.visitVersions(ctx, v.makeListRequest(), func(entry *pb.ListEntry) { v.state.TotalBytes += entry.Size }); err != nil {
			return Result{}, err
		}
	}
	v.progress = v.state.Result
	if err := v.checkVersions(ctx); err != nil {
		return v.state.Result, errors.Join(err, v.saveCheckpoint())
	}
	if err := v.report.finishReport(); err != nil {
		return v.state.Result, err
	}
	return v.state.Result, v.removeCheckpoint()
}

// checkVersions reads versions concurrently, and records them in listing order.
func (v *verifier) checkVersions(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	checks, request := make(chan *versionCheck, maxUnrecordedCount), v.makeListRequest()
	var listingErr error
	go func() {
		defer close(checks)
		var workers errgroup.Group
		workers.SetLimit(verifyConcurrency)
		listingErr = v.visitVersions(ctx, request, func(entry *pb.ListEntry) {
			check := &versionCheck{idMarker: gateway.FormatVersionMarker(entry), done: make(chan struct{})}
			check.name.ObjectName = gateway.ObjectName{Bucket: v.Bucket, Key: string(entry.Key)}
			check.name.VersionID = string(gateway.AppendListedVersionID(nil, entry))
			workers.Go(func() error { check.err = v.verifyVersion(ctx, check); close(check.done); return nil })
			checks <- check
		})
	}()
	savedAt := time.Now()
	for check := range checks {
		// After a cancellation, a failure says nothing about the version.
		if <-check.done; ctx.Err() != nil {
			continue
		}
		err := v.recordVersion(check)
		if err == nil && time.Since(savedAt) >= checkpointInterval {
			savedAt, err = time.Now(), v.saveCheckpoint()
		}
		if err != nil {
			cancel(err)
		}
	}
	return cmp.Or(context.Cause(ctx), listingErr)
}

func (v *verifier) makeListRequest() *gateway.ListRequest {
	return &gateway.ListRequest{Bucket: v.Bucket, Prefix: v.Prefix, KeyMarker: v.state.KeyMarker, IDMarker: v.state.IDMarker,
		MaxEntries: gateway.MaxPageSize}
}

func (v *verifier) visitVersions(ctx context.Context, request *gateway.ListRequest, visit func(*pb.ListEntry)) error {
	for {
		page, err := v.objects.ListVersions(ctx, request)
		for _, entry := range page.Entries {
			if !entry.IsDeleteMarker {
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

func (v *verifier) recordVersion(check *versionCheck) error {
	if err := v.report.addEntry(check, v.state.VersionCount == 0); err != nil {
		return err
	}
	state := &v.state
	state.KeyMarker, state.IDMarker = check.name.Key, check.idMarker
	state.VersionCount++
	switch check.describeEncryption() {
	case encryptionNone:
		state.UnencryptedCount++
	case encryptionCustomerKey:
		state.CustomerKeyCount++
	}
	if state.CheckedBytes += check.checkedBytes; check.err != nil {
		if state.FailureCount++; state.FailureCount <= maxListedFailures {
			state.Failures = append(state.Failures, Failure{check.name.Key, check.name.VersionID, check.err.Error()})
		}
	}
	v.updateProgress(func(progress *Result) {
		progress.VersionCount, progress.FailureCount = state.VersionCount, state.FailureCount
	})
	return nil
}

// verifyVersion accepts a version that is deleted or replaced meanwhile.
func (v *verifier) verifyVersion(ctx context.Context, check *versionCheck) error {
	var failure error
	for {
		head, err := v.objects.HeadObject(ctx, &gateway.GetObjectRequest{VersionName: check.name, IgnoresEncryption: true})
		switch {
		case errors.Is(err, object.NoSuchVersion), errors.Is(err, object.MethodNotAllowed):
			check.version = nil
			return nil
		case err != nil:
			return err
		case check.version != nil && bytes.Equal(check.version.ContentId, head.Version.ContentId):
			return failure
		}
		check.version, check.hasPlainBytes = head.Version, false
		if failure = v.verifyParts(ctx, check, &head); failure == nil {
			return nil
		}
	}
}

func (v *verifier) verifyParts(ctx context.Context, check *versionCheck, head *gateway.ObjectResult) error {
	version := head.Version
	var size int64
	for afterNumber, hasMore := uint32(0), true; hasMore; {
		page, err := v.objects.ListVersionParts(ctx, head, afterNumber, gateway.MaxPageSize)
		if err != nil {
			return err
		}
		check.hasPlainBytes = check.hasPlainBytes || slices.ContainsFunc(page.Parts, gateway.HasPlainBytes)
		for _, part := range page.Parts {
			if err := v.verifyPart(ctx, check, head, part); err != nil {
				return fmt.Errorf("part %d: %w", part.Number, err)
			}
			size, afterNumber = size+part.Size, part.Number
		}
		hasMore = page.IsTruncated
	}
	if size != version.Size {
		return fmt.Errorf("parts hold %d bytes, expected %d", size, version.Size)
	}
	return nil
}

func (v *verifier) verifyPart(ctx context.Context, check *versionCheck, head *gateway.ObjectResult, part *pb.Part) error {
	digest, content := md5.New(), v.objects.OpenPart(ctx, check.name.ObjectName, head, part)
	defer content.Close()
	for remainingSize := part.Size; remainingSize > 0; remainingSize -= object.ChunkSize {
		size, err := io.CopyN(digest, content, min(remainingSize, object.ChunkSize))
		if err != nil {
			return err
		}
		check.checkedBytes += size
		v.updateProgress(func(progress *Result) { progress.CheckedBytes += size })
	}
	if part.Encryption == pb.PartEncryption_PART_ENCRYPTION_CUSTOMER_KEY {
		_, err := io.Copy(io.Discard, content) // The ciphertext is longer than the part.
		return err
	}
	if actual := digest.Sum(nil); !bytes.Equal(actual, part.Md5) {
		return fmt.Errorf("MD5 is %x, expected %x", actual, part.Md5)
	}
	return nil
}
