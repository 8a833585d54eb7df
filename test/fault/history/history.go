// Package history records what S3 clients send and receive.
//
// All times are monotonic durations since the creation of the History, so a
// change of any wall clock does not reorder operations.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Kind is the S3 call of a request.
type Kind string

// The recorded S3 calls.
const (
	CreateBucket         Kind = "CreateBucket"
	DeleteBucket         Kind = "DeleteBucket"
	EnableVersioning     Kind = "EnableVersioning"
	SuspendVersioning    Kind = "SuspendVersioning"
	PutLifecycle         Kind = "PutLifecycle"
	PutLockConfiguration Kind = "PutLockConfiguration"
	PutObject            Kind = "PutObject"
	CopyObject           Kind = "CopyObject"
	GetObject            Kind = "GetObject"
	DeleteObject         Kind = "DeleteObject"
	DeleteObjects        Kind = "DeleteObjects"
	CreateUpload         Kind = "CreateUpload"
	UploadPart           Kind = "UploadPart"
	CompleteUpload       Kind = "CompleteUpload"
	AbortUpload          Kind = "AbortUpload"
	PutRetention         Kind = "PutRetention"
	GetRetention         Kind = "GetRetention"
	ListObjectsV1        Kind = "ListObjectsV1"
	ListObjectsV2        Kind = "ListObjectsV2"
	ListVersions         Kind = "ListVersions"
	ListUploads          Kind = "ListUploads"
	// Inventory holds all ListVersions pages of a bucket, read after the last write.
	Inventory Kind = "Inventory"
)

// CreatesVersion reports whether a successful call adds an object version.
func (k Kind) CreatesVersion() bool {
	return k == PutObject || k == CopyObject || k == CompleteUpload
}

// IsDelete reports whether the call deletes an object or a version.
func (k Kind) IsDelete() bool { return k == DeleteObject || k == DeleteObjects }

// HasToken reports whether a retry of the call must return the original outcome.
func (k Kind) HasToken() bool {
	return k.CreatesVersion() || k.IsDelete() || k == CreateUpload || k == AbortUpload || k == PutRetention
}

// IsRead reports whether the call changes nothing.
func (k Kind) IsRead() bool {
	return k == GetObject || k == GetRetention || k == ListObjectsV1 || k == ListObjectsV2 || k == ListVersions || k == ListUploads
}

// Retention modes.
const (
	Compliance = "COMPLIANCE"
	Governance = "GOVERNANCE"
)

// Lock is the object lock of a version.
type Lock struct {
	Mode        string    `json:",omitzero"`
	RetainUntil time.Time `json:",omitzero"` // zero on a write that relies on default retention
	LegalHold   bool      `json:",omitzero"`
	// ProtectedUntil is the history time before which the version must exist, whatever any wall clock shows.
	ProtectedUntil time.Duration `json:",omitzero"`
}

// Listing holds the parameters of one page request.
type Listing struct {
	Prefix            string `json:",omitzero"`
	Delimiter         string `json:",omitzero"`
	PageSize          int
	After             Entry  `json:",omitzero"` // last entry of the previous page
	ContinuationToken string `json:",omitzero"`
}

// Entry is an object, version, delete marker, upload or common prefix in a page.
type Entry struct {
	Key       string
	VersionID string `json:",omitzero"` // the upload ID in a ListUploads page
	ETag      string `json:",omitzero"` // empty for a delete marker
	IsPrefix  bool   `json:",omitzero"`
}

// Page is one response to a listing request.
type Page struct {
	Entries           []Entry
	IsTruncated       bool   `json:",omitzero"`
	ContinuationToken string `json:",omitzero"`
}

// Request holds the parameters of an S3 call.
type Request struct {
	Kind            Kind
	Bucket          string
	Key             string   `json:",omitzero"`
	VersionID       string   `json:",omitzero"` // the source version for CopyObject
	UploadID        string   `json:",omitzero"`
	PartNumber      int      `json:",omitzero"`
	PartETags       []string `json:",omitzero"`
	Content         Content  `json:",omitzero"` // the whole object, also for UploadPart and a ranged GetObject
	Offset          int      `json:",omitzero"`
	Length          int      `json:",omitzero"` // 0 selects the whole object
	IfMatch         string   `json:",omitzero"`
	IfNoneMatch     bool     `json:",omitzero"`
	Lock            *Lock    `json:",omitzero"`
	BypassRetention bool     `json:",omitzero"` // sets x-amz-bypass-governance-retention
	Listing         *Listing `json:",omitzero"`
	// MayExpire marks a version or upload that a lifecycle rule may remove.
	MayExpire bool `json:",omitzero"`
}

// Response is an HTTP response. Status 0 means that none arrived.
type Response struct {
	Status    int
	Code      string  `json:",omitzero"`
	ETag      string  `json:",omitzero"`
	VersionID string  `json:",omitzero"`
	UploadID  string  `json:",omitzero"`
	Content   Content `json:",omitzero"`
	IsCorrupt bool    `json:",omitzero"` // the body, complete or not, had a byte that no client wrote
	Lock      *Lock   `json:",omitzero"`
	Page      *Page   `json:",omitzero"`
}

// IsSuccess reports whether the status is 2xx.
func (r *Response) IsSuccess() bool { return r.Status/100 == 2 }

// IsDefinitive reports whether the response states the outcome of its request.
// After any other response a mutation may or may not have been applied.
func (r *Response) IsDefinitive() bool {
	if r.Code == "RequestTimeTooSkewed" || r.Code == "RequestTimeout" {
		return false
	}
	return r.Status != 0 && r.Status < 500 || r.Status == 501
}

// Attempt is one HTTP exchange.
type Attempt struct {
	Endpoint     int
	Call, Return time.Duration
	Response     Response
	Error        string `json:",omitzero"`
}

// Operation is a request with all of its attempts.
type Operation struct {
	Request Request
	Token   string `json:",omitzero"`
	// Attempt is the first attempt with a definitive response, or else the last
	// one. The Call of a mutation is that of its first attempt.
	Attempt
	// OtherAttempts holds failed attempts and the retries that followed a dropped response.
	OtherAttempts []Attempt `json:",omitzero"`
	// IsTimedOut is set if no attempt had a definitive response within the operation timeout.
	IsTimedOut bool `json:",omitzero"`
	// MayBeHeld marks a request between a loss of metadata and `range resume-deletions` that deletes a version,
	// or can discard a part of an upload from before the recovery. The scenario clears it for the keys that were not rebuilt.
	MayBeHeld bool `json:",omitzero"`
}

// String formats the operation as JSON, without the entries of a page.
func (o *Operation) String() string {
	summary := *o
	summary.Response.Page = nil
	summary.OtherAttempts = summary.OtherAttempts[max(0, len(o.OtherAttempts)-3):]
	text, err := json.Marshal(summary)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// History is a list of finished operations. It is safe for concurrent use.
type History struct {
	start      time.Time
	mutex      sync.Mutex
	operations []*Operation
}

// New returns an empty history whose time 0 is now.
func New() *History { return &History{start: time.Now()} }

// GetTime returns the current history time.
func (h *History) GetTime() time.Duration { return time.Since(h.start) }

// GetWallTime converts a history time to the wall clock as it was set at time 0.
func (h *History) GetWallTime(historyTime time.Duration) time.Time {
	return h.start.Round(0).Add(historyTime).UTC()
}

// Append records an operation, which must not be modified afterward.
func (h *History) Append(operation *Operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
}

// ListOperations returns the operations recorded so far.
func (h *History) ListOperations() []*Operation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.operations)
}

// WriteFile writes one JSON line with the wall time of time 0, then one per operation.
func (h *History) WriteFile(path string) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	defer func() { err = errors.Join(err, writer.Flush(), file.Close()) }()
	fmt.Fprintf(writer, "{\"Start\":%q}\n", h.GetWallTime(0).Format(time.RFC3339Nano))
	encoder := json.NewEncoder(writer)
	for _, operation := range h.ListOperations() {
		if err := encoder.Encode(operation); err != nil {
			return err
		}
	}
	return nil
}
