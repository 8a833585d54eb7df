package objectstate_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"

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
}

type modelUpload struct {
	id         string
	createdAt  int64
	attributes *pb.ObjectAttributes
	parts      map[uint32]*pb.Part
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
	v.createdAt, k.versions = now, append(k.versions, v)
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

// applyCommand executes the first arrival of a command that was issued at wall time issuedAt.
func (b *modelBucket) applyCommand(name string, command *pb.Command, now int64) modelOutcome {
	k, issuedAt := b.getKey(name), command.Time.WallUs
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
		return b.addVersion(k, v, command.Precondition, now)
	case *pb.Command_CreateUpload:
		if code := b.checkAttributes(operation.CreateUpload.Attributes, issuedAt); code != "" {
			return modelOutcome{code: code}
		}
		upload := &modelUpload{createdAt: now, attributes: operation.CreateUpload.Attributes, parts: map[uint32]*pb.Part{}}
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
		return b.completeUpload(k, operation.CompleteUpload, command.Precondition, now)
	case *pb.Command_DeleteObject:
		return b.deleteObject(k, operation.DeleteObject, command.Precondition, now)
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
	request := command.GetPutRetention()
	return k.updateVersion(request.Version, func(v *modelVersion) object.Code {
		old, requested := v.attributes.Retention, request.Retention
		isWeaker := requested.GetMode() != old.GetMode() || requested.GetRetainUntilUs() < old.GetRetainUntilUs()
		if isWeaker && v.isRetained(now, request.BypassGovernance) {
			return object.AccessDenied
		}
		if requested != nil && requested.RetainUntilUs <= issuedAt {
			return object.InvalidArgument
		}
		v.attributes.Retention = requested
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

func (b *modelBucket) completeUpload(k *modelKey, request *pb.CompleteUpload, precondition *pb.Precondition, now int64) modelOutcome {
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
	k.dropUpload(upload)
	v := &modelVersion{etag: fmt.Sprintf("%x-%d", request.EtagDigest, len(parts)), parts: parts, uploadID: upload.id, attributes: upload.attributes}
	return b.addVersion(k, v, precondition, now)
}

func (b *modelBucket) deleteObject(k *modelKey, request *pb.DeleteObject, precondition *pb.Precondition, now int64) modelOutcome {
	v := k.findVersion(request.Version)
	if code := checkModelPrecondition(precondition, v); code != "" {
		return modelOutcome{code: code}
	}
	if isCurrentID(request.Version) && b.config.Versioning != pb.Versioning_VERSIONING_NEVER_ENABLED {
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
