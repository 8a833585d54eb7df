package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// How long after the first attempt a retry may start.
const (
	clientTokenWindow    = 24 * time.Hour
	invocationIDWindow   = time.Hour
	generatedTokenWindow = 5 * time.Minute
)

const (
	tokenIDSize = 16
	// fingerprintSize need only detect a client's accidental reuse of its own token.
	fingerprintSize = 8
)

// getToken returns the token that the client supplied, or "", and its window.
func (c *Caller) getToken() (token string, window time.Duration) {
	if c.ClientToken != "" {
		return c.ClientToken, clientTokenWindow
	}
	return c.InvocationID, invocationIDWindow
}

// newToken returns the request token of a command that has no time, token or part yet. copySource
// describes the source of a copy. The record's key adds the bucket and object key to the scope.
func (g *Gateway) newToken(caller *Caller, itemIndex int, command *pb.Command, copySource string) (*pb.RequestToken, error) {
	token, window := caller.getToken()
	now, err := g.getTime(caller.SignedAt)
	if err != nil {
		return nil, err
	}
	if token == "" {
		id := object.NewWriteID(getLatestUptime(now))
		return &pb.RequestToken{Id: id[:], WindowUs: generatedTokenWindow.Microseconds(), IsGenerated: true}, nil
	}
	var operationID []byte
	id, isShared := deriveTokenID(caller, itemIndex, command), command.GetPutObject() != nil || command.GetPutTags() != nil
	if isShared && caller.ClientToken != "" {
		// CopyObject has the ID of PutObject, and DeleteObjectTagging that of PutObjectTagging.
		operationID = digestFields(string(id), strconv.FormatBool(copySource != "" || len(command.GetPutTags().GetTags()) > 0))[:tokenIDSize]
	}
	return &pb.RequestToken{
		OperationId:     operationID,
		Id:              id,
		Fingerprint:     digestFields(encodeStableFields(command), copySource+caller.CustomerKey.getFingerprintText(caller))[:fingerprintSize],
		WindowUs:        window.Microseconds(),
		StartedUptimeUs: getLatestUptime(now),
	}, nil
}

// The first byte of RequestToken.declared_body. The values are stored, and so must never change.
const (
	declaresSize byte = 1 + iota
	declaresMD5
	declaresSHA256
	// declaresChecksum is added to the checksum algorithm.
	declaresChecksum
)

// newBodyToken is newToken for a request with a body, which an attempt that gets a recorded rejection does not read.
func (g *Gateway) newBodyToken(caller *Caller, itemIndex int, command *pb.Command, description string, body *Body) (*pb.RequestToken, error) {
	token, err := g.newToken(caller, itemIndex, command, description)
	if err != nil || token.IsGenerated {
		return token, err
	}
	if body.Size == UnknownSize || body.Size > maxGroupedChunkSize {
		// The window also bounds how long an attempt may take.
		token.WindowUs += g.cluster.GetSettings().GetCommitFloorUs()
	}
	if body.Size == UnknownSize {
		return token, nil
	}
	kind, digest := body.getDeclaredDigest(caller)
	token.DeclaredBody = append([]byte{kind}, digestFields(strconv.FormatInt(body.Size, 10), digest)[:fingerprintSize]...)
	return token, nil
}

// getDeclaredDigest returns the digest in the request's headers that a token may record, or declaresSize.
func (b *Body) getDeclaredDigest(caller *Caller) (kind byte, digest string) {
	switch {
	case caller.CustomerKey != nil: // The range must not hold a digest of the plaintext.
	case b.ExpectedMD5 != nil:
		return declaresMD5, string(b.ExpectedMD5)
	case b.DeclaredSHA256 != "":
		return declaresSHA256, b.DeclaredSHA256
	case b.ExpectedChecksum != nil:
		return declaresChecksum + byte(b.ChecksumAlgorithm), string(b.ExpectedChecksum)
	}
	return declaresSize, ""
}

// deriveTokenID returns the ID of the client's token in the scope of one item of an operation.
func deriveTokenID(caller *Caller, itemIndex int, command *pb.Command) []byte {
	token, window := caller.getToken()
	return digestFields(token, window.String(), caller.AccessKeyID, getOperationName(command), strconv.Itoa(itemIndex))[:tokenIDSize]
}

// deriveNextToken returns a token without the outcome of token. A generated token of a PutObject has none.
func deriveNextToken(token *pb.RequestToken) *pb.RequestToken {
	next := token.CloneVT()
	if !token.IsGenerated {
		next.Id = digestFields(string(token.Id), "next")[:tokenIDSize]
	}
	if len(token.OperationId) > 0 {
		next.OperationId = digestFields(string(token.OperationId), "next")[:tokenIDSize]
	}
	return next
}

// deleteScope distinguishes the tokens of the deletions in one request. DeleteObject has the zero value.
type deleteScope struct {
	// position counts the items of DeleteObjects from 1. It scopes their tokens below cluster version 4.
	position int
	// rank counts the items with the same key from 1, and does not depend on their order in the request.
	rank int
}

func listDeleteScopes(items []DeleteItem) []deleteScope {
	order, scopes := make([]int, len(items)), make([]deleteScope, len(items))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(leftIndex, rightIndex int) int {
		left, right := &items[leftIndex], &items[rightIndex]
		return cmp.Or(strings.Compare(left.Key, right.Key), strings.Compare(left.VersionID, right.VersionID),
			slices.Compare(left.Precondition.GetIfMatch(), right.Precondition.GetIfMatch()))
	})
	rank := 0
	for sortedIndex, index := range order {
		if rank++; sortedIndex > 0 && items[order[sortedIndex-1]].Key != items[index].Key {
			rank = 1
		}
		scopes[index] = deleteScope{position: index + 1, rank: rank}
	}
	return scopes
}

// deriveChangeID returns the request ID of a bucket change that has no request ID or date yet.
func deriveChangeID(caller *Caller, change *pb.BucketChange) []byte {
	token, _ := caller.getToken()
	if token == "" {
		return newRandomToken()
	}
	encoded, _ := change.MarshalVT() // Cannot fail: the schema has no required or validated field.
	return digestFields(token, caller.AccessKeyID, string(encoded))[:tokenIDSize]
}

// deriveChangeTokenID returns the ID of the client's token in the scope of a bucket change, or nil.
func deriveChangeTokenID(caller *Caller, change *pb.BucketChange) []byte {
	if token, _ := caller.getToken(); token == "" {
		return nil
	}
	field := getChangeField(change)
	operation := field.Number()
	switch change.Change.(type) {
	case *pb.BucketChange_SetTags, *pb.BucketChange_SetLifecycle, *pb.BucketChange_SetEncryption:
		if proto.Size(change.ProtoReflect().Get(field).Message().Interface()) == 0 {
			operation = -operation // The Delete call of a setting stores an empty one.
		}
	}
	return deriveOperationTokenID(caller, change.Name, operation)
}

func getChangeField(change *pb.BucketChange) protoreflect.FieldDescriptor {
	message := change.ProtoReflect()
	return message.WhichOneof(message.Descriptor().Oneofs().ByName("change"))
}

// deriveOperationTokenID returns the ID of the client's token in the scope of one operation on a bucket.
func deriveOperationTokenID(caller *Caller, bucketName string, operation protoreflect.FieldNumber) []byte {
	token, window := caller.getToken()
	return digestFields(token, window.String(), caller.AccessKeyID, bucketName, strconv.Itoa(int(operation)))[:tokenIDSize]
}

func newRandomToken() []byte {
	token := binary.BigEndian.AppendUint64(make([]byte, 0, tokenIDSize), rand.Uint64())
	return binary.BigEndian.AppendUint64(token, rand.Uint64())
}

// digestFields hashes length-prefixed fields, so that different lists never have the same input.
func digestFields(fields ...string) []byte {
	input := make([]byte, 0, 512)
	for _, field := range fields {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(input)
	return digest[:]
}

// getOperationName returns a name that is part of stored token IDs, and so must never change.
func getOperationName(command *pb.Command) string {
	switch command.Operation.(type) {
	case *pb.Command_PutObject:
		return "put"
	case *pb.Command_CreateUpload:
		return "create-upload"
	case *pb.Command_CommitPart:
		return "copy-part"
	case *pb.Command_CompleteUpload:
		return "complete-upload"
	case *pb.Command_AbortUpload:
		return "abort-upload"
	case *pb.Command_DeleteObject:
		return "delete"
	case *pb.Command_PutRetention:
		return "put-retention"
	case *pb.Command_PutLegalHold:
		return "put-legal-hold"
	case *pb.Command_PutTags:
		return "put-tags"
	default:
		panic("command takes no request token")
	}
}

// encodeStableFields encodes a command without the fields that may differ between two attempts.
func encodeStableFields(command *pb.Command) string {
	stable := command.CloneVT()
	// The caller's grants are not part of its request.
	stable.IsRetentionBounded, stable.KeepsNullVersion = false, false
	switch operation := stable.Operation.(type) {
	case *pb.Command_PutObject:
		sortAttributes(operation.PutObject.Attributes)
	case *pb.Command_CreateUpload:
		sortAttributes(operation.CreateUpload.Attributes)
		operation.CreateUpload.Nonce = 0
	case *pb.Command_CompleteUpload:
		operation.CompleteUpload.MinPartSize = 0
	}
	encoded, _ := stable.MarshalVT() // Cannot fail: the schema has no required or validated field.
	return string(encoded)
}

// sortAttributes removes the order of HTTP headers and tags, which has no meaning.
func sortAttributes(attributes *pb.ObjectAttributes) {
	compareNames := func(left, right *pb.Attribute) int { return strings.Compare(left.Name, right.Name) }
	slices.SortStableFunc(attributes.GetHeaders(), compareNames)
	slices.SortStableFunc(attributes.GetTags(), compareNames)
}
