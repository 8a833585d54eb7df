package metadata

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

func TestKnownIssueExhaustedDiskAdmitsBucketChanges(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		lifecycle := &pb.Lifecycle{}
		for index := range 1000 {
			lifecycle.Rules = append(lifecycle.Rules, &pb.LifecycleRule{Id: fmt.Sprint(index), Prefix: new(strings.Repeat("p", 1000)), ExpirationDays: 1})
		}
		n.reportSpace(1)
		require.ErrorIs(t, n.createObject("refused"), object.StorageFull)
		configure := &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, Lifecycle: lifecycle}}
		err := n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, keys.GetBucketSpan(testBucketID).Start, &pb.Command{Operation: configure})
		knownissue.RequireSymptom(t, err == nil, "a metadata disk with 1 MiB of free space stores 1 MB of lifecycle rules")
	})
}

func TestKnownIssueExhaustedDiskAdmitsThePagesOfALink(t *testing.T) {
	isRestricted := func(command *pb.LinkCommand) bool {
		return isRestrictedOnFullDisk(&pb.Command{Operation: &pb.Command_Link{Link: command}}, replica.SpaceExhausted)
	}
	knownissue.RequireSymptom(t, !isRestricted(&pb.LinkCommand{Operation: &pb.LinkCommand_AppendPages{AppendPages: &pb.AppendPages{}}}) &&
		!isRestricted(&pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: &pb.PageSlice{}}}),
		"no level of a full metadata disk restricts the commands that store and apply the pages of a link")
}
