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
	"hash"
	"strconv"
	"sync"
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

// storedToken holds a token and its digests in one allocation.
type storedToken struct {
	message         pb.RequestToken
	id, fingerprint [sha256.Size]byte
}

// BuildToken returns the token of an attempt that starts at uptime. Without a token of the client it generates one.
func (b Builder) BuildToken(parameters Parameters, uptime int64) *pb.RequestToken {
	if !b.HasToken() {
		id := object.NewWriteID(uptime)
		return &pb.RequestToken{Id: id[:], WindowUs: GeneratedTokenWindow.Microseconds(), IsGenerated: true}
	}
	command, stored := parameters.Command, &storedToken{id: b.digestScope(parameters.ItemIndex, parameters.Command)}
	stored.fingerprint = sumFields(encodeStableFields(command), parameters.Description+parameters.Secret)
	token := &stored.message
	token.Id, token.Fingerprint = stored.id[:idSize:idSize], stored.fingerprint[:fingerprintSize:fingerprintSize]
	token.WindowUs, token.StartedUptimeUs = b.getWindow().Microseconds(), uptime
	if b.ClientToken != "" && (command.GetPutObject() != nil || command.GetPutTags() != nil) {
		// CopyObject has the ID of PutObject, and DeleteObjectTagging that of PutObjectTagging.
		operationVariant := parameters.Description != "" || len(command.GetPutTags().GetTags()) > 0
		token.OperationId = digestID(string(token.Id), strconv.FormatBool(operationVariant))
	}
	return token
}

// DeriveID returns the ID of the client's token in the scope of one item of an operation.
func (b Builder) DeriveID(itemIndex int, command *pb.Command) []byte {
	return new(b.digestScope(itemIndex, command))[:idSize]
}

func (b Builder) digestScope(itemIndex int, command *pb.Command) [sha256.Size]byte {
	var digits [20]byte
	item := string(strconv.AppendInt(digits[:0], int64(itemIndex), 10))
	return sumFields(b.GetText(), b.getWindow().String(), b.AccessKeyID, getOperationName(command), item)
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
func DigestFields(fields ...string) []byte { return new(sumFields(fields...))[:] }

// fieldHasher is pooled, because sha256.Sum256 allocates its state, input and result in a profile-guided build.
type fieldHasher struct {
	state  hash.Hash
	buffer []byte
}

var fieldHashers = sync.Pool{New: func() any { return &fieldHasher{state: sha256.New()} }}

func sumFields(fields ...string) [sha256.Size]byte {
	hasher := fieldHashers.Get().(*fieldHasher)
	defer fieldHashers.Put(hasher)
	input := hasher.buffer[:0]
	for _, field := range fields {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	hasher.state.Reset()
	hasher.state.Write(input)
	hasher.buffer = hasher.state.Sum(input[:0])
	return [sha256.Size]byte(hasher.buffer)
}
