package requesttoken

import (
	"crypto/rand"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/rangestore/rangestore/internal/pb"
)

// DeriveChangeID returns the request ID of a bucket change that has no request ID or date yet. Without a token of the
// client it is random.
func (b Builder) DeriveChangeID(change *pb.BucketChange) []byte {
	if !b.HasToken() {
		id := make([]byte, idSize)
		rand.Read(id)
		return id
	}
	encoded, _ := change.MarshalVT() // Cannot fail: the schema has no required or validated field.
	return digestID(b.GetText(), b.AccessKeyID, string(encoded))
}

// DeriveChangeTokenID returns the ID of the client's token in the scope of one operation on a bucket, or nil. It only
// detects the reuse of a token, so a release may narrow the scope.
func (b Builder) DeriveChangeTokenID(change *pb.BucketChange) []byte {
	if !b.HasToken() {
		return nil
	}
	message := change.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("change"))
	operation := strconv.Itoa(int(field.Number()))
	switch change := change.Change.(type) {
	case *pb.BucketChange_SetTags, *pb.BucketChange_SetLifecycle, *pb.BucketChange_SetEncryption,
		*pb.BucketChange_SetPolicy, *pb.BucketChange_SetCors:
		if proto.Size(message.Get(field).Message().Interface()) == 0 {
			operation = "-" + operation // The Delete call of a setting stores an empty one.
		}
	case *pb.BucketChange_SetFeatureRemoval:
		operation += " " + change.SetFeatureRemoval.GetSubresource() + " " + strconv.FormatBool(change.SetFeatureRemoval.GetIsRemoved())
	}
	return digestID(b.GetText(), b.getWindow().String(), b.AccessKeyID, change.Name, operation)
}
