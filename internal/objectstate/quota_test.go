package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// The chunks of a refused part are garbage, so its duplicate must not commit them once the quota allows writes again.
func TestPartThatAQuotaRefusedNeverCommits(t *testing.T) {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	uploadID := applySuccessfully(t, store, "image", objectstatetest.NewCreateUpload(makeTime(0), nil)).UploadId
	newCommit := func(number uint32) *pb.Command {
		return objectstatetest.NewCommitPart(makeTime(0), uploadID, objectstatetest.NewPart(number, 5, startUptime, testVolumeID))
	}
	accepted, refused := newCommit(1), newCommit(2)
	applySuccessfully(t, store, "image", accepted)
	configureBucket(t, store, &pb.BucketConfig{Generation: 2, Quota: &pb.Quota{MaxBytes: 5, IsExceeded: true}})
	applySuccessfully(t, store, "image", accepted)
	require.EqualValues(t, object.QuotaExceeded, store.ApplyCommand(makeKey("image"), refused).Error.GetCode())

	configureBucket(t, store, &pb.BucketConfig{Generation: 3})
	store.SplitRange(makeKey("b"))
	require.EqualValues(t, object.QuotaExceeded, store.ApplyCommand(makeKey("image"), refused).Error.GetCode())
	applySuccessfully(t, store, "image", newCommit(2))
	require.Len(t, reclaimGarbage(t, store, startUptime), 1)
}
