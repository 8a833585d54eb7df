package webhook

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func makeCreation(key string) *pb.Change {
	return &pb.Change{Type: pb.ChangeType_CHANGE_TYPE_CREATED, Key: []byte(key), Version: &pb.Version{Id: &pb.VersionID{IsNull: true}, Etag: &pb.ETag{}}}
}

func TestFilterMatchesEncodedAndLiteralValues(t *testing.T) {
	for _, test := range []struct {
		prefix, suffix, key string
		isSelected          bool
	}{
		{"host%3D7/", "", "host=7/image", true}, {"host%3d7/", "+copy", "host=7/image copy", true}, {"host=7/", "", "host=7/image", true},
		{"c++/", "", "c++/image", true}, {"100%", "%C3%A9", "100%é", true}, {"host%3D7/", "", "host=8/image", false}, {"", "%2B", "a ", false},
	} {
		builder := eventBuilder{rules: []*pb.NotificationRule{{SelectsCreations: true, Prefix: &test.prefix, Suffix: &test.suffix}}}
		require.Equal(t, test.isSelected, len(builder.buildMessage([]*pb.Change{makeCreation(test.key)}).Records) == 1, "%+v", test)
	}
}

func TestRecordsHaveAllFieldsOfS3(t *testing.T) {
	builder := eventBuilder{rules: []*pb.NotificationRule{{SelectsCreations: true}}}
	records := builder.buildMessage([]*pb.Change{makeCreation("image"), {Type: pb.ChangeType_CHANGE_TYPE_GAP}}).Records
	require.Len(t, records, 2)
	for _, record := range records {
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		for _, field := range []string{
			`"userIdentity":{"principalId":"`, `"requestParameters":{"sourceIPAddress":"0.0.0.0"}`, `"responseElements":{"x-amz-request-id":"`,
			`"x-amz-id-2":"`, `"ownerIdentity":{"principalId":"`, `"size":0`, `"eTag":"`, `"sequencer":"0`,
		} {
			require.Contains(t, string(encoded), field)
		}
	}
}
