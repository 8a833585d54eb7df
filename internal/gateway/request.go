package gateway

import (
	"time"

	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// UnknownSize is the Size of a Body whose length is known only at its end.
const UnknownSize = upload.UnknownSize

type (
	// Body is the payload of a write.
	Body = upload.Body
	// StoredPart is the result of UploadPart.
	StoredPart = upload.StoredPart
)

// MaxPageSize is the largest number of entries in one page of any listing.
const MaxPageSize = 1000

// Caller identifies an authorized request. Only mutations use it.
type Caller struct {
	AccessKeyID string
	// AssumedAccountID, if set, separates the request tokens of a key that acts in several accounts.
	AssumedAccountID string
	// SignedAt is the SigV4 date in microseconds.
	SignedAt int64
	// ClientToken is x-amz-client-token. InvocationID is amz-sdk-invocation-id, if no other call can have it. Both may
	// be empty.
	ClientToken, InvocationID string
	// MayConfigureLock exempts the request from the bucket's default and maximum retention.
	MayConfigureLock bool
	// CustomerKey, unless nil, encrypts what the request writes.
	CustomerKey *CustomerKey
	// ArrivedAt, unless zero, precedes every wait of the request.
	ArrivedAt time.Time
}

// ObjectName names an object key in a bucket.
type ObjectName struct{ Bucket, Key string }

// VersionName names a version. An empty VersionID selects the current one.
type VersionName struct {
	ObjectName
	VersionID string
}

// ReadConditions are the conditional headers of a read or of a copy's source. ETags are unquoted or
// "*"; times are microseconds, and 0 means absent.
type ReadConditions struct {
	IfMatch, IfNoneMatch               []string
	IfModifiedSince, IfUnmodifiedSince int64
}

// VersionResult describes the version that an operation read, created, changed or removed.
type VersionResult struct {
	// Version may be nil after a deletion. After a mutation it lacks headers and tags.
	Version *pb.Version
	// VersionID is the value of x-amz-version-id; empty if the header must be omitted.
	VersionID string
	// IsEncrypted is set by reads and CompleteUpload: the request's CustomerKey, or without one the cluster key, encrypts every byte.
	IsEncrypted bool
}

// PutObjectRequest is the input of PutObject.
type PutObjectRequest struct {
	Caller
	ObjectName
	Attributes   *pb.ObjectAttributes
	Precondition *pb.Precondition
	Body         Body
}

// GetObjectRequest is the input of GetObject and HeadObject.
type GetObjectRequest struct {
	VersionName
	Conditions ReadConditions
	// At most one of Range and PartNumber is set.
	Range       *pb.ByteRange
	PartNumber  uint32
	CustomerKey *CustomerKey
	// IgnoresEncryption lets HeadObject succeed without CustomerKey. The checksums may then be masked, and IsEncrypted is not set.
	IgnoresEncryption bool
}

// ObjectResult is the result of GetObject and HeadObject.
type ObjectResult struct {
	VersionResult
	// IsLockEnabled is the bucket's object lock setting.
	IsLockEnabled bool
	// Primary is nil unless the bucket has a secondary; see GetReplicationStatus.
	Primary *pb.PrimaryState
	// HasUniqueDate means that no other content of the key has had the second of the version's LastModified.
	HasUniqueDate bool
	// IsNotModified means that the response is 304. Body is then nil.
	IsNotModified bool
	// Offset and Length are the selected bytes.
	Offset, Length int64
	// PartChecksum is the checksum of the part that PartNumber selected, if it has one.
	PartChecksum *pb.Checksum
	// Body is set by GetObject only, and must be closed.
	Body *ObjectReader
	// key locates the part records of the version.
	key         keys.RangeKey
	customerKey *CustomerKey
}

// DeleteObjectRequest is the input of DeleteObject.
type DeleteObjectRequest struct {
	Caller
	VersionName
	Precondition     *pb.Precondition
	BypassGovernance bool
	// KeepsNullVersion refuses a deletion without a version ID that would remove a version of a suspended bucket.
	KeepsNullVersion bool
}

// DeleteItem is one entry of DeleteObjects.
type DeleteItem struct {
	Key, VersionID   string
	Precondition     *pb.Precondition
	BypassGovernance bool
	KeepsNullVersion bool
	// Refusal, unless nil, is the item's result: the caller has rejected it. Keeping such items in
	// the list keeps the ranks, which scope the request token, equal across retries.
	Refusal error
	// ReportProgress, unless nil, is called when the item has a result. Calls for several items are concurrent.
	ReportProgress func()
}

// DeleteResult is the result of one DeleteItem.
type DeleteResult struct {
	VersionResult
	Err error
}

// CreateUploadRequest is the input of CreateUpload.
type CreateUploadRequest struct {
	Caller
	ObjectName
	Attributes *pb.ObjectAttributes
	// Checksum holds the algorithm and type, or is nil.
	Checksum *pb.Checksum
	// Precondition must hold both now and when the upload is completed.
	Precondition *pb.Precondition
}

// UploadName names an open multipart upload.
type UploadName struct {
	ObjectName
	UploadID string
}

// UploadPartRequest is the input of UploadPart.
type UploadPartRequest struct {
	Caller
	UploadName
	PartNumber uint32
	Body       Body
}

// CompletedPart is one part that a client lists in CompleteUpload.
type CompletedPart struct {
	Number uint32
	// ETag is hexadecimal, with or without quotes.
	ETag string
	// Checksum is the decoded checksum, or nil.
	Checksum []byte
}

// CompleteUploadRequest is the input of CompleteUpload.
type CompleteUploadRequest struct {
	Caller
	UploadName
	// Parts is in the client's order; the gateway checks it.
	Parts        []CompletedPart
	Precondition *pb.Precondition
	// ExpectedChecksum and ExpectedSize describe the whole object, or are nil.
	ExpectedChecksum *pb.Checksum
	ExpectedSize     *int64
	// OnSummarized, unless nil, is called before the wait for the upload's range, once the gateway no longer needs Parts.
	// summarySize is the memory of what replaces them. An error fails the completion before its command.
	OnSummarized func(summarySize int) error
}

// CopySource is the version that a copy reads.
type CopySource struct {
	VersionName
	Conditions  ReadConditions
	CustomerKey *CustomerKey
	// Refusal, unless nil, is the result of a copy that has no recorded outcome: the caller may not read the source.
	Refusal error
	// OnStart, unless nil, is called once a copy of several chunks has passed its checks and got its first buffer, or waits
	// for an earlier attempt. It must not block. sourceVersionID is empty if the outcome may name another version.
	OnStart func(sourceVersionID string)
	// BeforeCommit, unless nil, is called after the source has been read. It fails if the copy must not be committed, and
	// returns only once the request's context shows whether the client still waits.
	BeforeCommit func() error
}

// CopyObjectRequest is the input of CopyObject.
type CopyObjectRequest struct {
	Caller
	ObjectName
	Source CopySource
	// Attributes supplies retention and legal hold, headers if ReplaceHeaders, and tags if ReplaceTags.
	Attributes                  *pb.ObjectAttributes
	ReplaceHeaders, ReplaceTags bool
	// These mean that the request names the directive COPY, which overrides its own headers or tags.
	RequestsSourceHeaders, RequestsSourceTags bool
	// TagRefusal, if set, is the error of a copy that would inherit tags.
	TagRefusal error
	// Each of these permits a copy onto the source that changes nothing else.
	NamesStorageClass, NamesEncryption bool
	// ChecksumAlgorithm defaults to that of the source.
	ChecksumAlgorithm pb.ChecksumAlgorithm
	Precondition      *pb.Precondition
}

// CopyObjectResult is the result of CopyObject.
type CopyObjectResult struct {
	VersionResult
	SourceVersionID string
}

// CopyPartRequest is the input of CopyPart.
type CopyPartRequest struct {
	Caller
	UploadName
	PartNumber uint32
	Source     CopySource
	// Range has both bounds, or is nil for the whole source.
	Range *pb.ByteRange
}

// CopyPartResult is the result of CopyPart.
type CopyPartResult struct {
	Part            *pb.Part
	SourceVersionID string
}

// PartPage is a page of the parts of an upload or of a version.
type PartPage struct {
	// Upload is set by ListParts only.
	Upload *pb.Upload
	// The next page starts after the Number of the last part.
	Parts       []*pb.Part
	IsTruncated bool
}

// ListRequest is the input of ListObjects, ListVersions and ListUploads.
type ListRequest struct {
	Bucket, Prefix, Delimiter string
	// MaxEntries is capped at MaxPageSize. 0 gives an empty page that is not truncated.
	MaxEntries int
	// KeyMarker is marker, start-after or key-marker.
	KeyMarker string
	// IDMarker is version-id-marker or upload-id-marker.
	IDMarker string
	// ContinuationToken, unless empty, overrides KeyMarker in ListObjects.
	ContinuationToken string
	// These are the fields of pb.List, for ListVersions.
	IncludesVersions, IncludesCommitTimes bool
}

// ListPage is one page of a listing. It is full unless the listing ends.
type ListPage struct {
	// Entries holds keys and common prefixes in one order. AppendListedVersionID and AppendUploadID
	// format their IDs.
	Entries     []*pb.ListEntry
	IsTruncated bool
	// The remaining fields are set only if IsTruncated. NextIDMarker is empty after a common prefix.
	NextKeyMarker, NextIDMarker, NextContinuationToken string
}
