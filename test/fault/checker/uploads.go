package checker

import (
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

// uploadRecord holds the acknowledged operations on one upload.
type uploadRecord struct {
	creation, completion, abort *history.Operation
	// pendingClosure is the first completion or abort with an unknown outcome.
	pendingClosure *history.Operation
	isPartReplaced bool
}

// getClosure returns the operation that ended the upload, or nil.
func (r *uploadRecord) getClosure() *history.Operation {
	if r.completion != nil {
		return r.completion
	}
	return r.abort
}

// CheckUploads checks that an upload ends in at most one of completion and
// abort, that it and its parts exist until then, and that a completed upload is
// visible. Every key must have one upload. A lifecycle rule may abort an upload
// marked MayExpire once it is lifecycleDay old.
func CheckUploads(operations []*history.Operation, lifecycleDay time.Duration) (violations Violations) {
	uploads := indexUploads(operations)
	for _, upload := range uploads {
		if upload.completion != nil && upload.abort != nil {
			violations.addViolation(AbortedUpload, "completion %v, abort %v", upload.completion, upload.abort)
		}
	}
	for _, operation := range operations {
		if operation.Request.Kind == history.ListUploads && operation.Response.IsSuccess() {
			checkUploadPage(operation, uploads, &violations)
		}
		upload := uploads[getObjectID(operation)]
		if upload == nil {
			continue
		}
		closure := upload.getClosure()
		switch code := operation.Response.Code; {
		case code == "NoSuchUpload":
			isClosed := closure != nil && closure.Call <= operation.Return ||
				closure == nil && upload.pendingClosure != nil && upload.pendingClosure.Call <= operation.Return
			isExpired := upload.creation.Request.MayExpire && upload.completion == nil && operation.Return >= upload.creation.Call+lifecycleDay
			if !isClosed && !isExpired {
				violations.addViolation(LostUpload, "creation %v, then %v", upload.creation, operation)
			}
		case code == "InvalidPart" && !upload.isPartReplaced:
			violations.addViolation(LostUpload, "%v", operation)
		case code == "NoSuchKey" && operation.Request.VersionID == "" && upload.completion != nil && upload.completion.Return < operation.Call:
			violations.addViolation(StaleRead, "completion %v, read %v", upload.completion, operation)
		case operation.Request.Kind == history.UploadPart && operation.Response.IsSuccess() && closure != nil && closure.Return < operation.Call:
			violations.addViolation(NotLinearizable, "part %v accepted after %v", operation, closure)
		}
	}
	return violations
}

func indexUploads(operations []*history.Operation) map[objectID]*uploadRecord {
	uploads := map[objectID]*uploadRecord{}
	for _, operation := range operations {
		if operation.Request.Kind == history.CreateUpload && operation.Response.IsSuccess() {
			uploads[getObjectID(operation)] = &uploadRecord{creation: operation}
		}
	}
	for _, operation := range operations {
		upload := uploads[getObjectID(operation)]
		switch kind := operation.Request.Kind; {
		case upload == nil:
		case kind == history.UploadPart && operation.Request.Content != upload.creation.Request.Content:
			// UploadPart may have no token: an attempt may have committed even if the retry was refused.
			upload.isPartReplaced = true
		case kind == history.CompleteUpload && operation.Response.IsSuccess():
			upload.completion = operation
		case kind == history.AbortUpload && operation.Response.IsSuccess():
			upload.abort = operation
		case (kind == history.CompleteUpload || kind == history.AbortUpload) && isPending(operation):
			if upload.pendingClosure == nil || operation.Call < upload.pendingClosure.Call {
				upload.pendingClosure = operation
			}
		}
	}
	return uploads
}

func checkUploadPage(listing *history.Operation, uploads map[objectID]*uploadRecord, violations *Violations) {
	for _, entry := range listing.Response.Page.Entries {
		upload := uploads[objectID{listing.Request.Bucket, entry.Key}]
		if upload == nil || upload.creation.Response.UploadID != entry.VersionID ||
			upload.getClosure() != nil && upload.getClosure().Return < listing.Call {
			violations.addViolation(LeakedUpload, "%+v in %v", entry, listing)
		}
	}
}
