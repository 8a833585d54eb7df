// Package requesttoken derives the stored form of the request tokens of clients. It does no I/O.
//
// Invariants:
//
//  1. Every attempt of a request gets the same ID and fingerprint, through any gateway of any release. The inputs and
//     their encoding therefore never change.
//  2. An ID covers the token, its kind, the access key, the operation and the item. The record's key adds the bucket
//     and the object key.
//  3. A fingerprint covers the request without its dates, signatures, grants and random values.
package requesttoken

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// How long after the first attempt a retry may start.
const (
	ClientTokenWindow    = 24 * time.Hour
	InvocationIDWindow   = time.Hour
	GeneratedTokenWindow = 5 * time.Minute
)

const (
	idSize = 16
	// fingerprintSize need only detect a client's accidental reuse of its own token.
	fingerprintSize = 8
)

// Builder derives the tokens of one request. ClientToken takes precedence over InvocationID; both may be empty.
type Builder struct {
	AccessKeyID, ClientToken, InvocationID string
}

// Parameters describe one item of a request.
type Parameters struct {
	ItemIndex int
	// Command has no time, token or part yet.
	Command *pb.Command
	// Description has what the command omits: the source of a copy, or the upload of a part.
	Description string
	// Secret is empty, or keeps the fingerprint from revealing the other parameters.
	Secret string
}

// GetText returns the token that the client has supplied, or "".
func (b Builder) GetText() string {
	if b.ClientToken != "" {
		return b.ClientToken
	}
	return b.InvocationID
}

// HasToken reports whether the client has supplied a token.
func (b Builder) HasToken() bool { return b.GetText() != "" }

func (b Builder) getWindow() time.Duration {
	if b.ClientToken != "" {
		return ClientTokenWindow
	}
	return InvocationIDWindow
}

// BuildToken returns the token of an attempt that starts at uptime. Without a token of the client it generates one.
func (b Builder) BuildToken(parameters Parameters, uptime int64) *pb.RequestToken {
	if !b.HasToken() {
		id := object.NewWriteID(uptime)
		return &pb.RequestToken{Id: id[:], WindowUs: GeneratedTokenWindow.Microseconds(), IsGenerated: true}
	}
	command := parameters.Command
	fingerprint := DigestFields(encodeStableFields(command), parameters.Description+parameters.Secret)
	token := &pb.RequestToken{
		Id:              b.DeriveID(parameters.ItemIndex, command),
		Fingerprint:     fingerprint[:fingerprintSize],
		WindowUs:        b.getWindow().Microseconds(),
		StartedUptimeUs: uptime,
	}
	if b.ClientToken != "" && (command.GetPutObject() != nil || command.GetPutTags() != nil) {
		// CopyObject has the ID of PutObject, and DeleteObjectTagging that of PutObjectTagging.
		operationVariant := parameters.Description != "" || len(command.GetPutTags().GetTags()) > 0
		token.OperationId = digestID(string(token.Id), strconv.FormatBool(operationVariant))
	}
	return token
}

// DeriveID returns the ID of the client's token in the scope of one item of an operation.
func (b Builder) DeriveID(itemIndex int, command *pb.Command) []byte {
	return digestID(b.GetText(), b.getWindow().String(), b.AccessKeyID, getOperationName(command), strconv.Itoa(itemIndex))
}

// DeriveNextToken returns a token without the outcome of token. A generated token of a PutObject has none.
func DeriveNextToken(token *pb.RequestToken) *pb.RequestToken {
	next := token.CloneVT()
	if !token.IsGenerated {
		next.Id = digestID(string(token.Id), "next")
	}
	if len(token.OperationId) > 0 {
		next.OperationId = digestID(string(token.OperationId), "next")
	}
	return next
}

func digestID(fields ...string) []byte { return DigestFields(fields...)[:idSize] }

// DigestFields hashes length-prefixed fields, so that different lists never have the same input.
func DigestFields(fields ...string) []byte {
	input := make([]byte, 0, 512)
	for _, field := range fields {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(input)
	return digest[:]
}
