package objectstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestFieldNumberConstantsMatchTheSchema(t *testing.T) {
	for _, field := range []struct {
		message protoreflect.ProtoMessage
		name    protoreflect.Name
		number  protoreflect.FieldNumber
	}{
		{&pb.QueryResult{}, "list", resultListField},
		{&pb.ListResult{}, "entries", listEntriesField},
		{&pb.ListResult{}, "next_key", listNextKeyField},
		{&pb.OutcomeRecord{}, "expiry_uptime_us", outcomeExpiryField},
		{&pb.VersionDetails{}, "checksum", detailsChecksumField},
		{&pb.Command{}, "time", timeField},
		{&pb.Command{}, "feed", feedField},
		{&pb.Query{}, "feed", feedField},
		{&pb.FeedSegment{}, "created_uptime_us", outcomeExpiryField},
		{&pb.FeedSegment{}, "changes", segmentChangesField},
		{&pb.Change{}, "key", 1},
		{&pb.Change{}, "version", changeVersionField},
		{&pb.Command{}, "commit_part", commitPartField},
		{&pb.Command{}, "is_retention_bounded", retentionBoundedField},
		{&pb.Command{}, "required_version", requiredVersionField},
	} {
		descriptor := field.message.ProtoReflect().Descriptor().Fields().ByName(field.name)
		require.NotNil(t, descriptor, "field %s", field.name)
		require.Equal(t, descriptor.Number(), field.number, "field %s", descriptor.FullName())
	}
}
