package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

func (n *Node) getAuditLogger() *slog.Logger {
	return auditlog.DeriveLogger(n.options.Logger)
}

// maxLinkCount is the kernel's limit on the symbolic links in one path.
const maxLinkCount = 40

// resolveLinks is filepath.EvalSymlinks for a path whose last elements, or the targets of its links, may not exist yet.
func resolveLinks(path string, remainingLinkCount int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	parent := filepath.Dir(path)
	if parent == path {
		return path
	}
	parent = resolveLinks(parent, remainingLinkCount)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || remainingLinkCount == 0 {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return resolveLinks(target, remainingLinkCount-1)
}

// resolveTimeout equals the time after which a disk that hangs at startup has failed.
const resolveTimeout = 20 * time.Second

// resolveDirectories applies resolvePath to all directories at once. Those that exceed resolveTimeout stay unchanged.
func resolveDirectories(directories []string, resolvePath func(string) string) []string {
	resolved, results := slices.Clone(directories), make([]string, len(directories))
	finishedIndexes := make(chan int, len(directories))
	for index, directory := range directories {
		go func() {
			results[index] = resolvePath(directory)
			finishedIndexes <- index
		}()
	}
	timeout := time.After(resolveTimeout)
	for range directories {
		select {
		case index := <-finishedIndexes:
			resolved[index] = results[index]
		case <-timeout:
			return resolved
		}
	}
	return resolved
}

// checkAccessLogPath keeps the names in the access log off the storage disks.
func checkAccessLogPath(path string, dataDirectories []string) error {
	if path == "" {
		return nil
	}
	resolvePath := func(path string) string { return resolveLinks(path, maxLinkCount) }
	resolvedDirectories := resolveDirectories(dataDirectories, resolvePath)
	for index, directory := range dataDirectories {
		relative, err := filepath.Rel(resolvedDirectories[index], resolvePath(path))
		if err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("the access log %q has bucket names and object keys, and must be outside the data directory %q", path, directory)
		}
	}
	return nil
}

// openAccessLog returns nil for an empty path.
func (n *Node) openAccessLog(path string) (*slog.Logger, error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the access log: %w", err)
	}
	writer := auditlog.NewWriter(file, n.options.Logger.With("file", path))
	n.metrics.MustRegister(writer.ListCollectors()...)
	n.stopSteps = append(n.stopSteps, file.Close)
	n.closeOnStop(writer.Close)
	return writer.NewLogger().With("node", n.options.Name), nil
}

// makeLifecycleAuditor names a bucket by its ID, which is all that a range knows of it.
func (n *Node) makeLifecycleAuditor() func(*pb.LifecycleEffect, bool) {
	logger := n.getAuditLogger()
	return func(effect *pb.LifecycleEffect, isUnknown bool) {
		bucketID, key, _ := keys.RangeKey(effect.RangeKey).ParseObjectKey()
		details := []any{"rule_id", effect.RuleId, "bucket_id", fmt.Sprintf("%016x", bucketID), "key", string(key)}
		effectName := s3api.DescribeDeletion(effect.AddsMarker)
		if id := effect.Version.GetId(); id == nil {
			details, effectName = append(details, "upload_id", string(gateway.AppendUploadID(nil, effect.UploadId))), "upload_aborted"
		} else {
			details = append(details, "version_id", object.FormatVersionID(id))
		}
		if isUnknown {
			effectName = "unknown"
		}
		details = append(details, "effect", effectName)
		if effect.Version.GetReplacesObject() {
			details = append(details, "replaced_version_id", "null")
		}
		logger.Info("Lifecycle", details...)
	}
}

// makeRollbackAuditor returns controller.Options.AuditRollback.
func (n *Node) makeRollbackAuditor() func(*pb.RollbackRequest, []byte, *pb.Version) {
	logger := n.getAuditLogger()
	return func(request *pb.RollbackRequest, objectKey []byte, added *pb.Version) {
		details, effectName := []any{"bucket", request.BucketName, "to", time.UnixMicro(request.TimeUs).UTC(), "key", string(objectKey)}, "unknown"
		if added != nil {
			details = append(details, "version_id", object.FormatVersionID(added.Id))
			if details, effectName = append(details, s3api.DescribeStoredLock(added)...), "version_restored"; added.IsDeleteMarker {
				effectName = s3api.DescribeDeletion(true)
			}
		}
		logger.Info("Rollback", append(details, "effect", effectName)...)
	}
}
