package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueExhaustedDiskRefusesThePagesThatReadsWaitFor(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		applyPage := &pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: &pb.PageSlice{}}}
		body, err := (&pb.Command{Operation: &pb.Command_Link{Link: applyPage}}).MarshalVT()
		require.NoError(t, err)
		n.reportSpace(1)
		s := &service{Options: Options{Store: n.store, FindFullStore: n.store.FindFullStore}}
		err = s.checkSpace(keys.GetBucketSpan(testBucketID).Start, body)
		knownissue.RequireSymptom(t, errors.Is(err, object.StorageFull), "released pages are not applied under 32 MiB")
	})
}
