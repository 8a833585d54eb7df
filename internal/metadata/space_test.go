package metadata

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

const fullMebibytes, criticalMebibytes, lowMebibytes = 250, 200, 150

func (n *singleNode) reportSpace(availableMebibytes int64) {
	n.store.UpdateSpace(&pb.DiskReport{CapacityBytes: 1 << 30, AvailableBytes: availableMebibytes << 20})
}

func (n *singleNode) deleteVersion(version *pb.VersionID) error {
	return n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, objectstatetest.NewDelete(nil, version))
}

func TestCriticalDiskRefusesDeleteMarkersAndTags(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		const kind = pb.RequestKind_REQUEST_KIND_COMMAND
		require.NoError(t, n.createObject("first"))
		configure := &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED}}
		require.NoError(t, n.sendCommand(kind, keys.GetBucketSpan(testBucketID).Start, &pb.Command{Operation: configure}))
		putTags := func(tags ...*pb.Attribute) error {
			return n.sendCommand(kind, testKey, &pb.Command{Operation: &pb.Command_PutTags{PutTags: &pb.PutTags{Tags: tags}}})
		}
		n.reportSpace(criticalMebibytes)
		require.ErrorIs(t, n.deleteVersion(nil), object.StorageFull)
		require.ErrorIs(t, putTags(&pb.Attribute{}), object.StorageFull)
		require.NoError(t, putTags())
		require.NoError(t, n.deleteVersion(&pb.VersionID{IsNull: true}))
		n.reportSpace(fullMebibytes)
		require.NoError(t, n.deleteVersion(nil))
	})
}

func TestCriticalDiskDeletesOnlyExistingUnversionedObjects(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		require.NoError(t, n.createObject("first"))
		n.reportSpace(criticalMebibytes)
		require.NoError(t, n.deleteVersion(nil))
		require.ErrorIs(t, n.deleteVersion(nil), object.StorageFull)
	})
}

func TestRetryGetsItsOutcomeOnAFullDisk(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		require.NoError(t, n.createObject("first"))
		n.reportSpace(fullMebibytes)
		require.NoError(t, n.createObject("first"))
		require.ErrorIs(t, n.createObject("second"), object.StorageFull)
	})
}

// FindFullStore has named a store, and the replica is removed before the read of the token.
func TestFullDiskRedirectsAfterALossOfLeadership(t *testing.T) {
	s := &service{Options: Options{Store: startService(t, rpctest.Start(t, "", nil)), FindFullStore: func(keys.RangeKey) string { return "full:1" }}}
	body, err := (&pb.Command{Operation: &pb.Command_PutObject{PutObject: &pb.PutObject{}}}).MarshalVT()
	require.NoError(t, err)
	s.startCommand(admission.Label{}, testKey, body, replica.ResultFunc(func(_ []byte, resultErr error) { err = resultErr }))
	require.ErrorAs(t, err, new(*replica.RedirectError))
}

// A rejection that apply returns has been logged, and has stored a token record.
func TestLowDiskStoresNoFurtherTokenRecords(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		putLegalHold := func(token string) error {
			command := &pb.Command{Token: makeCreation(token).Token, Operation: &pb.Command_PutLegalHold{PutLegalHold: &pb.PutLegalHold{}}}
			return n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, command)
		}
		require.NoError(t, n.createObject("first"))
		n.reportSpace(criticalMebibytes)
		require.ErrorIs(t, putLegalHold("recorded"), object.InvalidRequest)
		require.ErrorIs(t, n.checkCreation(testKey, "checked"), object.PreconditionFailed)
		for _, availableMebibytes := range []int64{lowMebibytes, 1} {
			n.reportSpace(availableMebibytes)
			require.ErrorIs(t, putLegalHold("new"), object.StorageFull)
			require.ErrorIs(t, n.checkCreation(testKey, "new"), object.StorageFull)
			require.ErrorIs(t, putLegalHold("recorded"), object.InvalidRequest, "a retry gets its outcome")
		}
		require.ErrorIs(t, n.deleteVersion(nil), object.StorageFull)
		n.reportSpace(lowMebibytes)
		require.NoError(t, n.deleteVersion(nil))
	})
}

func TestCriticalDiskStopsALinkButNotItsPromotion(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		isRefused := func(command *pb.LinkCommand) bool {
			body, err := (&pb.Command{Operation: &pb.Command_Link{Link: command}}).MarshalVT()
			require.NoError(t, err)
			s := &service{Options: Options{Store: n.store, FindFullStore: n.store.FindFullStore}}
			err = s.checkSpace(keys.GetBucketSpan(testBucketID).Start, body)
			return errors.Is(err, object.StorageFull)
		}
		appendPages := &pb.LinkCommand{Operation: &pb.LinkCommand_AppendPages{AppendPages: &pb.AppendPages{}}}
		applyPage := &pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: &pb.PageSlice{}}}
		n.reportSpace(fullMebibytes)
		require.False(t, isRefused(appendPages))
		n.reportSpace(criticalMebibytes)
		require.True(t, isRefused(appendPages))
		require.True(t, isRefused(&pb.LinkCommand{Operation: &pb.LinkCommand_ReleasePages{ReleasePages: &pb.ReleasePages{}}}))
		require.False(t, isRefused(applyPage), "reads wait for the end of a release")
		n.reportSpace(1)
		require.True(t, isRefused(applyPage))
		require.False(t, isRefused(&pb.LinkCommand{Operation: &pb.LinkCommand_ResetInbox{ResetInbox: &pb.ResetInbox{}}}))
		confirmation := &pb.LinkCommand{Operation: &pb.LinkCommand_ConfirmRange{ConfirmRange: 1}}
		require.False(t, isRefused(confirmation), "reads and a promotion wait for the confirmation of a restarted range")
	})
}
