package objectstate_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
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

func TestSmallWriteWithIfMatchUsesTheAllowanceOfAQuota(t *testing.T) {
	allowing, exhausted := &pb.Quota{MaxBytes: 5, IsExceeded: true, HasAllowance: true}, &pb.Quota{MaxBytes: 5, IsExceeded: true}
	ifMatch := &pb.Precondition{IfMatch: []string{"*"}}
	for name, test := range map[string]struct {
		bucketQuota, accountQuota *pb.Quota
		precondition              *pb.Precondition
		size                      int64
		expected                  object.Code
	}{
		"bucket":            {allowing, nil, ifMatch, 8 << 20, ""},
		"account":           {nil, allowing, ifMatch, 1, ""},
		"wrong ETag":        {allowing, nil, &pb.Precondition{IfMatch: []string{"other"}}, 1, object.PreconditionFailed},
		"large":             {allowing, nil, ifMatch, 8<<20 + 1, object.QuotaExceeded},
		"unconditional":     {allowing, nil, nil, 1, object.QuotaExceeded},
		"If-None-Match":     {allowing, nil, &pb.Precondition{IfNoneMatch: []string{"other"}}, 1, object.QuotaExceeded},
		"exhausted bucket":  {exhausted, allowing, ifMatch, 1, object.QuotaExceeded},
		"exhausted account": {allowing, exhausted, ifMatch, 1, object.QuotaExceeded},
	} {
		store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
		newPut := func(size int64) *pb.Command {
			return objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, size, startUptime, testVolumeID), nil)
		}
		applySuccessfully(t, store, "manifest", newPut(5))
		configureBucket(t, store, &pb.BucketConfig{Generation: 2, Quota: test.bucketQuota, AccountLimits: &pb.AccountLimits{ExceededQuota: test.accountQuota}})
		update := newPut(test.size)
		update.Precondition = test.precondition
		require.EqualValues(t, test.expected, store.ApplyCommand(makeKey("manifest"), update).Error.GetCode(), name)
	}
}

// restic writes a lock file of about 200 bytes without a precondition before it reads or prunes a repository.
func TestLockFileUsesTheAllowanceOfAQuota(t *testing.T) {
	name := strings.Repeat("0a", 32)
	for _, test := range []struct {
		key          string
		size         int64
		hasAllowance bool
		version      clusterversion.Version
		expected     object.Code
	}{
		{"restic/locks/" + name, 200, true, clusterversion.Version6, ""},
		{"locks/" + name, 4 << 10, true, clusterversion.Version6, ""},
		{"locks/" + name, 4<<10 + 1, true, clusterversion.Version6, object.QuotaExceeded},
		{"restic/index/" + name, 200, true, clusterversion.Version6, object.QuotaExceeded},
		{"blocks/" + name, 200, true, clusterversion.Version6, object.QuotaExceeded},
		{"locks/" + name, 200, false, clusterversion.Version6, object.QuotaExceeded},
		{"locks/" + name, 200, true, clusterversion.Version5, object.QuotaExceeded},
	} {
		quota := &pb.Quota{MaxBytes: 5, IsExceeded: true, HasAllowance: test.hasAllowance}
		store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1, Quota: quota})
		put := objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, test.size, startUptime, testVolumeID), nil)
		put.RequiredVersion = test.version
		require.EqualValues(t, test.expected, store.ApplyCommand(makeKey(test.key), put).Error.GetCode(), "%+v", test)
	}
}
