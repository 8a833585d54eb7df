package checker

import (
	"slices"

	"github.com/rangestore/rangestore/test/fault/history"
)

// exchange is an attempt with a definitive response.
type exchange struct {
	history.Attempt
	operation *history.Operation
}

// deletionPolicy states how a range answers the deletion of an unlocked version.
type deletionPolicy int

const (
	deletionsAllowed deletionPolicy = iota
	deletionsPossiblyHeld
	deletionsHeld
)

// modelVersion is a version, or a delete marker if its registerState is zero.
type modelVersion struct {
	registerState
	id   string
	lock history.Lock
	// An If-Match write consumes the ETag of the current version. If that becomes current again, it has another ETag.
	isETagConsumed, isETagReplaced bool
	// A version that is locked then keeps its ETag in reads by ID and in listings. After its lock may have ended, either is valid.
	isOwnETagReplaced, mayOwnETagBeReplaced bool
}

type modelPart struct {
	uploadID, etag string
	number         int
}

// keyState is the sequential specification of one key in a versioned bucket. Its apply methods return the rule that an
// exchange breaks, or "". They never modify a slice in place, so a copy of the struct is a snapshot.
type keyState struct {
	versions  []modelVersion // newest first
	uploadIDs []string
	parts     []modelPart
	// lastMutation is the only exchange whose token a sequential client can send again.
	lastMutation exchange
}

func requireRule(holds bool, rule Rule) Rule {
	if holds {
		return ""
	}
	return rule
}

func (s *keyState) getCurrent() modelVersion {
	if len(s.versions) == 0 {
		return modelVersion{}
	}
	return s.versions[0]
}

func (s *keyState) applyExchange(current exchange, policy deletionPolicy) Rule {
	request, response := &current.operation.Request, &current.Response
	if request.Kind.HasToken() {
		if s.lastMutation.operation == current.operation {
			return requireRule(s.lastMutation.Response == *response, ChangedOutcome)
		}
		s.lastMutation = current
	}
	switch {
	case response.IsCorrupt:
		return WrongContent
	case request.VersionID != "":
		return s.applyVersionRequest(current, policy)
	case request.UploadID != "":
		return s.applyUploadRequest(current, policy)
	case request.Kind == history.PutObject:
		return s.applyPut(current)
	case request.Kind == history.GetObject && s.getCurrent().etag == "":
		return requireRule(response.Code == "NoSuchKey", StaleRead)
	case request.Kind == history.GetObject:
		return requireRule(s.getCurrent().getHead().matchesRead(response), StaleRead)
	case !response.IsSuccess():
		return UnexpectedResponse
	case request.Kind == history.ListVersions:
		return requireRule(slices.EqualFunc(s.listInPageOrder(), response.Page.Entries, modelVersion.matchesEntry), StaleEntry)
	case request.Kind == history.ListUploads:
		var listedIDs []string
		for _, entry := range response.Page.Entries {
			listedIDs = append(listedIDs, entry.VersionID)
		}
		slices.Sort(listedIDs)
		return requireRule(slices.Equal(listedIDs, slices.Sorted(slices.Values(s.uploadIDs))), StaleEntry)
	case request.Kind == history.CreateUpload:
		s.uploadIDs = append(slices.Clip(s.uploadIDs), response.UploadID)
	case request.Kind == history.DeleteObject:
		s.addVersion(current)
	default:
		return UnexpectedResponse
	}
	return ""
}

func (v modelVersion) matchesEntry(entry history.Entry) bool {
	return v.id == entry.VersionID && ((v.etag != entry.ETag) == v.isOwnETagReplaced || v.mayOwnETagBeReplaced)
}

// getHead returns v as a request without a version ID sees it.
func (v modelVersion) getHead() modelVersion {
	v.isOwnETagReplaced, v.mayOwnETagBeReplaced = v.isETagReplaced, false
	return v
}

func (v modelVersion) matchesRead(response *history.Response) bool {
	return v.matchesEntry(history.Entry{VersionID: response.VersionID, ETag: response.ETag}) && v.content == response.Content
}

// listInPageOrder returns the versions and then the delete markers, as the client records a page.
func (s *keyState) listInPageOrder() []modelVersion {
	var versions, markers []modelVersion
	for _, version := range s.versions {
		if version.etag == "" {
			markers = append(markers, version)
		} else {
			versions = append(versions, version)
		}
	}
	return append(versions, markers...)
}

func (s *keyState) addVersion(write exchange) {
	request := &write.operation.Request
	version := modelVersion{registerState: registerState{write.Response.ETag, request.Content}, id: write.Response.VersionID}
	if request.Lock != nil {
		version.lock = *request.Lock
	}
	s.versions = append([]modelVersion{version}, s.versions...)
}

func (s *keyState) applyPut(put exchange) Rule {
	request := put.operation.Request
	if put.Response.Code == "InvalidArgument" {
		return requireRule(request.Lock != nil && put.Return >= request.Lock.ProtectedUntil, UnexpectedResponse)
	}
	current := s.getCurrent()
	if current.isETagReplaced {
		current.etag += " (replaced)"
	}
	isValid, _ := stepRegister(current.registerState, &history.Operation{Request: request, Attempt: put.Attempt})
	if isValid && put.Response.IsSuccess() {
		if s.addVersion(put); request.IfMatch != "" {
			s.versions[1].isETagConsumed = true
		}
	}
	return requireRule(isValid, NotLinearizable)
}

func (s *keyState) applyVersionRequest(current exchange, policy deletionPolicy) Rule {
	request, response := &current.operation.Request, &current.Response
	index := slices.IndexFunc(s.versions, func(version modelVersion) bool { return version.id == request.VersionID })
	switch {
	case request.Kind.IsDelete():
		return s.applyDeletion(current, index, policy)
	case index < 0:
		return requireRule(response.Code == "NoSuchVersion" || response.Code == "NoSuchKey", UnexpectedVersion)
	case !response.IsSuccess():
		return LostVersion
	case request.Kind == history.GetRetention:
		lock := s.versions[index].lock
		return requireRule(response.Lock.Mode == lock.Mode && !response.Lock.RetainUntil.Before(lock.RetainUntil), WeakenedLock)
	case request.Kind == history.PutRetention:
		s.versions = slices.Clone(s.versions)
		s.versions[index].lock = *request.Lock
		return ""
	default:
		return requireRule(s.versions[index].matchesRead(response), WrongContent)
	}
}

// applyDeletion deletes the version at index, which is negative if the version does not exist.
func (s *keyState) applyDeletion(deletion exchange, index int, policy deletionPolicy) Rule {
	var version modelVersion
	if index >= 0 {
		version = s.versions[index]
	}
	switch {
	case !deletion.Response.IsSuccess():
		mayRefuse := version.lock.ProtectedUntil > 0 || policy != deletionsAllowed
		return requireRule(mayRefuse && deletion.Response.Code == "AccessDenied", UnexpectedResponse)
	case deletion.Return < version.lock.ProtectedUntil:
		return LockedDeletion
	case index >= 0 && policy == deletionsHeld:
		return HeldDeletion
	case index >= 0:
		if s.versions = slices.Concat(s.versions[:index], s.versions[index+1:]); s.getCurrent().isETagConsumed {
			promoted := &s.versions[0]
			promoted.isETagReplaced, promoted.isOwnETagReplaced = true, promoted.lock.ProtectedUntil == 0
			promoted.mayOwnETagBeReplaced = promoted.mayOwnETagBeReplaced ||
				promoted.lock.ProtectedUntil > 0 && deletion.Return >= promoted.lock.ProtectedUntil
		}
	}
	return ""
}

func (s *keyState) applyUploadRequest(current exchange, policy deletionPolicy) Rule {
	request, response := &current.operation.Request, &current.Response
	index := slices.Index(s.uploadIDs, request.UploadID)
	if index < 0 {
		return requireRule(response.Code == "NoSuchUpload", LeakedUpload)
	}
	for partIndex, etag := range request.PartETags {
		if !slices.Contains(s.parts, modelPart{request.UploadID, etag, partIndex + 1}) {
			return requireRule(response.Code == "InvalidPart", UnexpectedResponse)
		}
	}
	switch {
	case request.Kind == history.AbortUpload && response.Code == "AccessDenied":
		return requireRule(policy != deletionsAllowed, UnexpectedResponse)
	case !response.IsSuccess():
		return LostUpload
	case request.Kind == history.AbortUpload && policy == deletionsHeld:
		return HeldDeletion
	case request.Kind == history.UploadPart:
		s.parts = append(slices.Clip(s.parts), modelPart{request.UploadID, response.ETag, request.PartNumber})
		return ""
	case request.Kind == history.CompleteUpload:
		s.addVersion(current)
	}
	s.uploadIDs = slices.Concat(s.uploadIDs[:index], s.uploadIDs[index+1:])
	return ""
}
