package requesttoken

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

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
	case *pb.Command_RejectRequest:
		return "put-acl" // Any other request that uses this command has the token of its own.
	default:
		panic("command takes no request token")
	}
}

// emptyPartEncoding is that of a command with only an empty CommitPart, which the fingerprint of every part covers.
const emptyPartEncoding = "\x32\x00"

// encodeStableFields encodes a command without the fields that may differ between two attempts.
func encodeStableFields(command *pb.Command) string {
	if command.GetCommitPart() != nil && command.SizeVT() == len(emptyPartEncoding) {
		return emptyPartEncoding
	}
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
