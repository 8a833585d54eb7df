package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestBlockOfCustomerKeysCoversOpenUploads(t *testing.T) {
	store, now := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1}), makeTime(0)
	create := objectstatetest.NewCreateUpload(now, nil)
	create.GetCreateUpload().Attributes = &pb.ObjectAttributes{CustomerKeyVerifier: []byte("verifier")}
	uploadID, part := applySuccessfully(t, store, "key", create).UploadId, objectstatetest.NewPart(1, 1, now.UptimeUs, testVolumeID)
	applySuccessfully(t, store, "key", objectstatetest.NewCommitPart(now, uploadID, part))
	configureBucket(t, store, &pb.BucketConfig{Generation: 2, Encryption: &pb.BucketEncryption{BlocksCustomerKeys: new(true)}})
	complete := objectstatetest.NewComplete(now, uploadID, []*pb.Part{part})
	complete.RequiredVersion = clusterversion.Version4
	require.ErrorIs(t, object.DecodeError(store.ApplyCommand(makeKey("key"), complete).Error), object.AccessDenied)
	applySuccessfully(t, store, "key", objectstatetest.NewAbort(now, uploadID))
}
