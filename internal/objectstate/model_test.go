package objectstate_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// modelBucket is a reference model of one bucket. It keeps whole histories in memory, has one exact
// clock, and knows nothing of ranges, records or garbage.
type modelBucket struct {
	id     uint64
	config *pb.BucketConfig
	keys   map[string]*modelKey
}

type modelKey struct {
	// versions are oldest first.
	versions []*modelVersion
	// history has every version that the key has had.
	history  []*modelVersion
	uploads  []*modelUpload
	consumed map[string]bool
}

// modelVersion has sequence 0 and an empty etag while the implementation is free to choose them.
type modelVersion struct {
	sequence         uint64
	etag             string
	isNull, isMarker bool
	createdAt        int64
	parts            []*pb.Part
	uploadID         string
	attributes       *pb.ObjectAttributes
	// requested is the retention that the client asked for, if the default has raised it.
	requested *pb.Retention
	// origin is the version whose content a rollback has shared.
	origin *modelVersion
	// removedAt is 0 until the time advances or a rollback runs after the removal.
	removedAt int64
}

type modelUpload struct {
	id         string
	createdAt  int64
	attributes *pb.ObjectAttributes
	parts      map[uint32]*pb.Part
	isBounded  bool
}

// modelOutcome is an error code, or the version or upload that a command affected.
type modelOutcome struct {
	code    object.Code
	version *modelVersion
	upload  *modelUpload
}

func (b *modelBucket) getKey(name string) *modelKey {
	if b.keys[name] == nil {
		b.keys[name] = &modelKey{consumed: map[string]bool{}}
	}
	return b.keys[name]
}

func (v *modelVersion) getSize() (size int64) {
	for _, part := range v.parts {
		size += part.Size
	}
	return size
}

func (v *modelVersion) isRetained(now int64, bypass bool) bool {
	retention := v.attributes.GetRetention()
	return now < retention.GetRetainUntilUs() && (!bypass || retention.Mode == pb.RetentionMode_RETENTION_MODE_COMPLIANCE)
}

func (v *modelVersion) isLocked(now int64, bypass bool) bool {
	return v.attributes.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON || v.isRetained(now, bypass)
}

func isCurrentID(id *pb.VersionID) bool { return id.GetSequence() == 0 && !id.GetIsNull() }

func (k *modelKey) findVersion(id *pb.VersionID) *modelVersion {
	for _, v := range slices.Backward(k.versions) {
		if isCurrentID(id) || id.IsNull == v.isNull && (v.isNull || v.sequence == id.Sequence) {
			return v
		}
	}
	return nil
}

func (k *modelKey) findUpload(id []byte) *modelUpload {
	for _, upload := range k.uploads {
		if upload.id == string(id) {
			return upload
		}
	}
	return nil
}

func (k *modelKey) dropVersion(dropped *modelVersion) {
	k.versions = slices.DeleteFunc(k.versions, func(v *modelVersion) bool { return v == dropped })
}

func (k *modelKey) dropUpload(dropped *modelUpload) {
	k.uploads = slices.DeleteFunc(k.uploads, func(upload *modelUpload) bool { return upload == dropped })
}

func (k *modelKey) forgetConsumedETag() {
	if current := k.findVersion(nil); current != nil && k.consumed[current.etag] {
		current.etag = ""
	}
}

func checkModelPrecondition(precondition *pb.Precondition, target *modelVersion) object.Code {
	exists := target != nil && !target.isMarker
	matches := func(etags []string) bool {
		return exists && (slices.Contains(etags, "*") || slices.Contains(etags, target.etag))
	}
	switch {
	case len(precondition.GetIfMatch()) > 0 && !exists:
		return object.NoSuchKey
	case len(precondition.GetIfMatch()) > 0 && !matches(precondition.IfMatch), matches(precondition.GetIfNoneMatch()):
		return object.PreconditionFailed
	}
	return ""
}

func (k *modelKey) consumeETag(precondition *pb.Precondition) {
	if current := k.findVersion(nil); current != nil && slices.Contains(precondition.GetIfMatch(), current.etag) {
		k.consumed[current.etag] = true
	}
}

func (b *modelBucket) addVersion(k *modelKey, v *modelVersion, precondition *pb.Precondition, now int64) modelOutcome {
	k.consumeETag(precondition)
	if v.isNull = b.config.Versioning != pb.Versioning_VERSIONING_ENABLED; v.isNull {
		k.dropVersion(k.findVersion(&pb.VersionID{IsNull: true}))
	}
	if rule := b.config.DefaultRetention; rule != nil && !v.isMarker && v.attributes.Retention == nil {
		v.attributes.Retention = &pb.Retention{Mode: rule.Mode, RetainUntilUs: now + int64(rule.Days)*day}
	}
	v.createdAt, k.versions, k.history = now, append(k.versions, v), append(k.history, v)
	k.forgetConsumedETag()
	return modelOutcome{version: v}
}

func (b *modelBucket) checkAttributes(attributes *pb.ObjectAttributes, now int64) object.Code {
	switch {
	case !b.config.IsLockEnabled && (attributes.Retention != nil || attributes.LegalHold != 0):
		return object.InvalidRequest
	case attributes.Retention != nil && attributes.Retention.RetainUntilUs <= now:
		return object.InvalidArgument
	}
	return ""
}

// exceedsMaximum ignores the maximum that a bucket has by default, which no generated retention reaches.
func (b *modelBucket) exceedsMaximum(retention *pb.Retention, now int64) bool {
	dayCount := max(b.config.MaxRetention.GetDays(), b.config.DefaultRetention.GetDays())
	return b.config.MaxRetention != nil && retention.GetRetainUntilUs() > now+int64(dayCount)*day
}

// getMinRetainUntil returns the end of the COMPLIANCE default for a version created at createdAt, or 0.
func (b *modelBucket) getMinRetainUntil(createdAt int64) int64 {
	if rule := b.config.DefaultRetention; rule.GetMode() == pb.RetentionMode_RETENTION_MODE_COMPLIANCE {
		return createdAt + int64(rule.Days)*day
	}
	return 0
}

func (b *modelBucket) raiseRetention(retention *pb.Retention, createdAt, now int64) *pb.Retention {
	if minimum := b.getMinRetainUntil(createdAt); retention != nil && minimum > now {
		return &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: max(retention.RetainUntilUs, minimum)}
	}
	return retention
}

// lockBoundedVersion raises the retention of a new version.
func (b *modelBucket) lockBoundedVersion(v *modelVersion, command *pb.Command, now int64) {
	requested := v.attributes.Retention
	v.attributes.Retention = b.raiseRetention(requested, now, now)
	if command.RequiredVersion >= clusterversion.Version3 && !requested.EqualVT(v.attributes.Retention) {
		v.requested = requested
	}
}

// applyCommand executes the first arrival of a command that was issued at wall time issuedAt.
func (b *modelBucket) applyCommand(name string, command *pb.Command, now int64) modelOutcome {
	k, issuedAt := b.getKey(name), command.Time.WallUs
	addsBytes := command.GetPutObject() != nil || command.GetCreateUpload() != nil || k.findUpload(command.GetCommitPart().GetUploadId()) != nil
	if addsBytes && b.config.Quota.GetIsExceeded() {
		return modelOutcome{code: object.QuotaExceeded}
	}
	switch operation := command.CloneVT().Operation.(type) {
	case *pb.Command_PutObject:
		request := operation.PutObject
		if code := b.checkAttributes(request.Attributes, issuedAt); code != "" {
			return modelOutcome{code: code}
		}
		if code := checkModelPrecondition(command.Precondition, k.findVersion(nil)); code != "" {
			return modelOutcome{code: code}
		}
		v := &modelVersion{etag: fmt.Sprintf("%x", request.Part.Md5), parts: []*pb.Part{request.Part}, attributes: request.Attributes}
		if command.IsRetentionBounded {
			if b.exceedsMaximum(request.Attributes.Retention, now) {
				return modelOutcome{code: object.AccessDenied}
			}
			b.lockBoundedVersion(v, command, now)
		}
		return b.addVersion(k, v, command.Precondition, now)
	case *pb.Command_CreateUpload:
		if code := b.checkAttributes(operation.CreateUpload.Attributes, issuedAt); code != "" {
			return modelOutcome{code: code}
		}
		upload := &modelUpload{createdAt: now, attributes: operation.CreateUpload.Attributes, parts: map[uint32]*pb.Part{}}
		if upload.isBounded = command.IsRetentionBounded; upload.isBounded && b.exceedsMaximum(upload.attributes.Retention, now) {
			return modelOutcome{code: object.AccessDenied}
		}
		k.uploads = append(k.uploads, upload)
		return modelOutcome{upload: upload}
	case *pb.Command_CommitPart:
		if upload := k.findUpload(operation.CommitPart.UploadId); upload != nil {
			upload.parts[operation.CommitPart.Part.Number] = operation.CommitPart.Part
			return modelOutcome{}
		}
		return modelOutcome{code: object.NoSuchUpload}
	case *pb.Command_AbortUpload:
		if upload := k.findUpload(operation.AbortUpload.UploadId); upload != nil {
			k.dropUpload(upload)
			return modelOutcome{}
		}
		return modelOutcome{code: object.NoSuchUpload}
	case *pb.Command_CompleteUpload:
		return b.completeUpload(k, command, now)
	case *pb.Command_DeleteObject:
		return b.deleteObject(k, operation.DeleteObject, command, now)
	case *pb.Command_PutTags:
		return k.updateVersion(operation.PutTags.Version, func(v *modelVersion) object.Code {
			v.attributes.Tags = operation.PutTags.Tags
			return ""
		})
	}
	if !b.config.IsLockEnabled {
		return modelOutcome{code: object.InvalidRequest}
	}
	if request := command.GetPutLegalHold(); request != nil {
		return k.updateVersion(request.Version, func(v *modelVersion) object.Code {
			v.attributes.LegalHold = request.LegalHold
			return ""
		})
	}
	return b.putRetention(k, command, now)
}

func (b *modelBucket) putRetention(k *modelKey, command *pb.Command, now int64) modelOutcome {
	request, issuedAt := command.GetPutRetention(), command.Time.WallUs
	return k.updateVersion(request.Version, func(v *modelVersion) object.Code {
		old, requested := v.attributes.Retention, request.Retention
		isRetained, isVersion3 := v.isRetained(now, false), command.RequiredVersion >= clusterversion.Version3
		// COMPLIANCE is the greater mode.
		extendsRequest := isVersion3 && command.IsRetentionBounded && isRetained && v.requested != nil &&
			requested.GetMode() >= v.requested.Mode && requested.RetainUntilUs >= v.requested.RetainUntilUs
		isWeaker := requested.GetMode() != old.GetMode() || requested.GetRetainUntilUs() < old.GetRetainUntilUs()
		if isWeaker && !extendsRequest && v.isRetained(now, request.BypassGovernance) {
			return object.AccessDenied
		}
		if requested != nil && requested.RetainUntilUs <= issuedAt {
			return object.InvalidArgument
		}
		stored := requested
		if command.IsRetentionBounded && (!isRetained || !requested.EqualVT(old)) {
			minimum := b.getMinRetainUntil(v.createdAt)
			undercutsDefault := isRetained && minimum > now && requested == nil
			switch {
			case extendsRequest:
				stored = &pb.Retention{Mode: old.Mode, RetainUntilUs: max(old.RetainUntilUs, requested.RetainUntilUs)}
			case isVersion3:
				undercutsDefault = isRetained && minimum > now && requested.GetRetainUntilUs() < min(minimum, old.RetainUntilUs)
			default:
				stored = b.raiseRetention(requested, v.createdAt, now)
			}
			addsNothing := isRetained && stored.GetMode() == old.Mode && stored.RetainUntilUs <= old.RetainUntilUs
			if undercutsDefault || !addsNothing && b.exceedsMaximum(requested, now) {
				return object.AccessDenied
			}
		}
		if v.attributes.Retention = stored; extendsRequest {
			v.requested = requested
		} else if !isRetained {
			v.requested = nil
		}
		return ""
	})
}

func (k *modelKey) updateVersion(id *pb.VersionID, update func(*modelVersion) object.Code) modelOutcome {
	v := k.findVersion(id)
	switch {
	case isCurrentID(id) && (v == nil || v.isMarker):
		return modelOutcome{code: object.NoSuchKey}
	case v == nil:
		return modelOutcome{code: object.NoSuchVersion}
	case v.isMarker:
		return modelOutcome{code: object.MethodNotAllowed}
	}
	if code := update(v); code != "" {
		return modelOutcome{code: code}
	}
	return modelOutcome{version: v}
}

func digestParts(parts []*pb.Part) []byte {
	hasher := md5.New()
	for _, part := range parts {
		hasher.Write(part.Md5)
	}
	return hasher.Sum(nil)
}

func (b *modelBucket) completeUpload(k *modelKey, command *pb.Command, now int64) modelOutcome {
	request, precondition := command.GetCompleteUpload(), command.Precondition
	upload := k.findUpload(request.UploadId)
	if upload == nil {
		for _, v := range k.versions {
			if v.uploadID == string(request.UploadId) && bytes.Equal(digestParts(v.parts), request.EtagDigest) {
				return modelOutcome{version: v}
			}
		}
		return modelOutcome{code: object.NoSuchUpload}
	}
	if code := checkModelPrecondition(precondition, k.findVersion(nil)); code != "" {
		return modelOutcome{code: code}
	}
	var parts []*pb.Part
	for _, run := range request.Parts {
		for offset := range run.Count {
			parts = append(parts, upload.parts[run.First+offset])
		}
	}
	if slices.Contains(parts, nil) || !bytes.Equal(digestParts(parts), request.EtagDigest) {
		return modelOutcome{code: object.InvalidPart}
	}
	if slices.ContainsFunc(parts[:len(parts)-1], func(part *pb.Part) bool { return part.Size < request.MinPartSize }) {
		return modelOutcome{code: object.EntityTooSmall}
	}
	v := &modelVersion{etag: fmt.Sprintf("%x-%d", request.EtagDigest, len(parts)), parts: parts, uploadID: upload.id, attributes: upload.attributes}
	if upload.isBounded || command.IsRetentionBounded {
		if b.exceedsMaximum(upload.attributes.Retention, now) {
			return modelOutcome{code: object.AccessDenied}
		}
		b.lockBoundedVersion(v, command, now)
	}
	k.dropUpload(upload)
	return b.addVersion(k, v, precondition, now)
}

func (b *modelBucket) deleteObject(k *modelKey, request *pb.DeleteObject, command *pb.Command, now int64) modelOutcome {
	v, precondition := k.findVersion(request.Version), command.GetPrecondition()
	if code := checkModelPrecondition(precondition, v); code != "" {
		return modelOutcome{code: code}
	}
	if isCurrentID(request.Version) && b.config.Versioning != pb.Versioning_VERSIONING_NEVER_ENABLED {
		null := k.findVersion(&pb.VersionID{IsNull: true})
		if command.GetKeepsNullVersion() && b.config.Versioning == pb.Versioning_VERSIONING_SUSPENDED && null != nil && !null.isMarker {
			return modelOutcome{code: object.AccessDenied}
		}
		return b.addVersion(k, &modelVersion{isMarker: true}, precondition, now)
	}
	if v != nil && v.isLocked(now, request.BypassGovernance) {
		return modelOutcome{code: object.AccessDenied}
	}
	if v == k.findVersion(nil) {
		k.consumeETag(precondition)
	}
	k.dropVersion(v)
	k.forgetConsumedETag()
	return modelOutcome{version: v}
}

// applyLifecycle evaluates the bucket's one rule against the state before any of its actions.
func (b *modelBucket) applyLifecycle(now int64) {
	for _, rule := range b.config.Lifecycle.GetRules() {
		hasAge := func(start int64, dayCount uint32) bool { return dayCount > 0 && now >= start+int64(dayCount)*day }
		for name, k := range b.keys {
			if !strings.HasPrefix(name, rule.GetPrefix()) {
				continue
			}
			k.uploads = slices.DeleteFunc(k.uploads, func(upload *modelUpload) bool { return hasAge(upload.createdAt, rule.AbortUploadDays) })
			versions := slices.Clone(k.versions)
			for index, v := range slices.Backward(versions) {
				switch newerCount := len(versions) - 1 - index; {
				case newerCount > 0:
					if newerCount > int(rule.NewerNoncurrentVersions) && hasAge(versions[index+1].createdAt, rule.NoncurrentDays) && !v.isLocked(now, false) {
						k.dropVersion(v)
					}
				case !v.isMarker && hasAge(v.createdAt, rule.ExpirationDays):
					b.deleteObject(k, &pb.DeleteObject{}, nil, now)
				case v.isMarker && index == 0 && (rule.GetExpiredObjectDeleteMarker() || hasAge(v.createdAt, rule.ExpirationDays)):
					k.dropVersion(v)
				}
			}
		}
	}
}

// listEntries returns a whole listing, one line per entry.
func (b *modelBucket) listEntries(request *pb.List) (lines []string) {
	prefix, delimiter := string(request.Prefix), string(request.Delimiter)
	for _, name := range slices.Sorted(maps.Keys(b.keys)) {
		k := b.keys[name]
		var keyLines []string
		for index, v := range slices.Backward(k.versions) {
			isLatest := index == len(k.versions)-1
			if request.Kind == pb.ListKind_LIST_KIND_VERSIONS || request.Kind == pb.ListKind_LIST_KIND_OBJECTS && isLatest && !v.isMarker {
				keyLines = append(keyLines, fmt.Sprintf("%q %d %t %t %t %s %d %d", name, v.sequence, v.isNull, v.isMarker, isLatest, v.etag, v.getSize(), v.createdAt))
			}
		}
		for _, upload := range k.uploads {
			if request.Kind == pb.ListKind_LIST_KIND_UPLOADS {
				keyLines = append(keyLines, fmt.Sprintf("%q %x %d", name, upload.id, upload.createdAt))
			}
		}
		remainder, hasPrefix := strings.CutPrefix(name, prefix)
		if !hasPrefix || len(keyLines) == 0 {
			continue
		}
		if before, _, found := strings.Cut(remainder, delimiter); !found || delimiter == "" {
			lines = append(lines, keyLines...)
		} else if line := fmt.Sprintf("%q prefix", prefix+before+delimiter); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	return lines
}
