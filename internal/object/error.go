// Package object holds the identifiers, limits and errors that every layer shares.
//
// Invariants:
//
//  1. An Error keeps its Code across EncodeError and DecodeError; an error without one becomes InternalError.
//  2. The sizes of a chunk and the layout of a WriteID are part of the on-disk format.
package object

import (
	"errors"
	"fmt"

	"github.com/rangestore/rangestore/internal/pb"
)

// Code classifies an Error. Codes that reach clients have their S3 spelling. A Code is itself an
// error, so errors.Is(err, object.NoSuchKey) tests for it.
type Code string

func (c Code) Error() string { return string(c) }

// Codes that reach S3 and IAM clients.
const (
	AccessDenied                Code = "AccessDenied"
	BadDigest                   Code = "BadDigest"
	BucketAlreadyExists         Code = "BucketAlreadyExists"
	BucketAlreadyOwnedByYou     Code = "BucketAlreadyOwnedByYou"
	BucketNotEmpty              Code = "BucketNotEmpty"
	DeleteConflict              Code = "DeleteConflict"
	EntityAlreadyExists         Code = "EntityAlreadyExists"
	EntityTooLarge              Code = "EntityTooLarge"
	EntityTooSmall              Code = "EntityTooSmall"
	IdempotentParameterMismatch Code = "IdempotentParameterMismatch"
	IncompleteBody              Code = "IncompleteBody"
	InternalError               Code = "InternalError"
	InvalidArgument             Code = "InvalidArgument"
	InvalidBucketState          Code = "InvalidBucketState"
	InvalidPart                 Code = "InvalidPart"
	InvalidPartNumber           Code = "InvalidPartNumber"
	InvalidPartOrder            Code = "InvalidPartOrder"
	InvalidRange                Code = "InvalidRange"
	InvalidRequest              Code = "InvalidRequest"
	LimitExceeded               Code = "LimitExceeded"
	MethodNotAllowed            Code = "MethodNotAllowed"
	NoSuchBucket                Code = "NoSuchBucket"
	NoSuchEntity                Code = "NoSuchEntity"
	NoSuchKey                   Code = "NoSuchKey"
	NoSuchUpload                Code = "NoSuchUpload"
	NoSuchVersion               Code = "NoSuchVersion"
	NotImplemented              Code = "NotImplemented"
	OperationAborted            Code = "OperationAborted"
	PreconditionFailed          Code = "PreconditionFailed"
	QuotaExceeded               Code = "QuotaExceeded"
	// ServiceUnavailable means that the outcome of a write is unknown.
	ServiceUnavailable Code = "ServiceUnavailable"
	SlowDown           Code = "SlowDown"
	StorageFull        Code = "InsufficientStorage"
	TooManyBuckets     Code = "TooManyBuckets"
)

// Codes used between nodes.
const (
	// Conflict is a failed compare-and-set or a stale generation.
	Conflict Code = "Conflict"
	// NotFound is a missing volume, node or access key.
	NotFound Code = "NotFound"
	// NoSuchDisk is a request for a disk that the node does not have, or that has failed.
	NoSuchDisk   Code = "NoSuchDisk"
	NoSuchMember Code = "NoSuchMember"
	NoSuchShard  Code = "NoSuchShard"
	// MemberSealed is a client write to a member that is sealed, full or from another boot.
	MemberSealed Code = "MemberSealed"
	ShardDamaged Code = "ShardDamaged"
	// ShardUnreadable replaces ShardDamaged after a failed read, for a request that asks for the difference.
	ShardUnreadable Code = "ShardUnreadable"
	// ShardFenced means that the shards are synced, but that a recall has fenced the write ID of one.
	ShardFenced Code = "ShardFenced"
	// KeyDelegated refuses a command or query until the delegation of its key has been recalled.
	KeyDelegated Code = "KeyDelegated"
)

// VersionRaisedMessage is the message of the SlowDown with which a range refuses a deletion whose token is from below cluster version 4.
const VersionRaisedMessage = "the cluster version was raised during the deletion"

// Error is a failure with a Code. It keeps its code across RPCs.
type Error struct {
	Code    Code
	Message string
}

// NewError formats an Error.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

// GetCode returns the code in the chain of err, or InternalError if it has none.
func GetCode(err error) Code {
	if code, ok := errors.AsType[Code](err); ok {
		return code
	}
	return InternalError
}

// EncodeError converts err for transit. A nil err gives nil.
func EncodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return &pb.Error{Code: string(coded.Code), Message: coded.Message}
	}
	return &pb.Error{Code: string(GetCode(err)), Message: err.Error()}
}

// DecodeError reverses EncodeError.
func DecodeError(encoded *pb.Error) error {
	if encoded == nil {
		return nil
	}
	return &Error{Code: Code(encoded.Code), Message: encoded.Message}
}
