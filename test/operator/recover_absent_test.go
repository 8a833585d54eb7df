package operator

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestRecoverThroughAnErasedNodeKeepsAStoppedQuorum(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	d.putObject("unarchived")
	killNodes(d.cluster, metadataNames...)
	eraseNodes(t, d.cluster, "metadata-0")
	d.requireRefusal("--skip-absent-nodes", d.makeJoinFlags(d.getAddress("metadata-0"))...)
	startNodes(t, d.cluster, "metadata-1", "metadata-2")
	d.requireService("old", "unarchived")
}

// waitUntilWitnessed returns once a storage node can prove committed what the named nodes have applied. Unlike the
// archive, that takes milliseconds.
func (o *failureFixture) waitUntilWitnessed(names ...string) {
	var replicas []*pb.SurvivingReplica
	for _, name := range names {
		survey, err := rebuild.SurveyStore.Call(o.Context(), o.cluster.Admin.Transport, o.getAddress(name), &pb.Empty{})
		require.NoError(o, err)
		replicas = append(replicas, survey.Replicas...)
	}
	waitUntil(o.T, "the applied steps are witnessed", func() bool {
		response, err := witness.StoreFences.Call(o.Context(), o.cluster.Admin.Transport, o.getAddress("storage-0"), &pb.FenceRequest{})
		return err == nil && !slices.ContainsFunc(replicas, func(replica *pb.SurvivingReplica) bool {
			return !slices.ContainsFunc(response.Marks, func(mark *pb.Mark) bool {
				return mark.RangeId == replica.Range.RangeId && mark.Progress >= replica.Progress
			})
		})
	})
}

func TestRecoverWaitsForTheOnlySurvivingReplica(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, "metadata-0")
	d.putObject("unarchived")
	d.waitUntilWitnessed("metadata-1", "metadata-2")
	killNodes(d.cluster, "metadata-1", "metadata-2")
	eraseNodes(t, d.cluster, "metadata-0", "metadata-1")
	d.requireRefusal("--skip-absent-nodes")
	startNodes(t, d.cluster, "metadata-2")
	d.runRecover()
	requireObject(t, d.client, "unarchived", "unarchived")
}

func TestRecoverNamesNodesThatLeftBeforeTheOthersWereErased(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{MetadataNodeCount: 5})
	systemNames, addresses := d.killNodesOutsideSystemRange()
	expectedMessage, flags := "do not answer: "+strings.Join(addresses, ", "), d.makeJoinFlags(d.getAddress(systemNames[0]))
	d.requireRefusal(expectedMessage, flags...)
	eraseNodes(t, d.cluster, systemNames...)
	d.requireRefusal(expectedMessage, flags...)
}

func TestRecoverRefusesWhereSeveralAddressesReachOneNode(t *testing.T) {
	o := startFailureFixture(t)
	flags := append(o.makeJoinFlags(o.getAddress("metadata-2")), "--skip-absent-nodes", "--accept-loss")
	for _, name := range metadataNames[:2] {
		flags = append(flags, "--address-map", o.getAddress(name)+"="+o.getAddress("metadata-2"))
	}
	o.requireRefusal("this host cannot reach", flags...)
}

// The absent nodes cannot be told from a part of the cluster that has acknowledged and archived later writes.
func TestNewTierNeedsBothFlagsIfTwoStorageNodesAreAbsentToo(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{StorageNodeCount: 5})
	killNodes(d.cluster, append([]string{"storage-3", "storage-4"}, metadataNames...)...)
	flags := append(d.makeJoinFlags(d.addReplacementNode("metadata-0"), d.getAddress("storage-1")), "--skip-absent-nodes")
	d.requireRefusal("--accept-loss", flags...)
	startNodes(t, d.cluster, "storage-3")
	d.requireRefusal("--skip-absent-nodes", flags[:len(flags)-1]...)
	d.runRecover(flags...)
	d.requireRecovered()
}

// The absent nodes cannot be told from a part of the cluster that still serves.
func TestAcceptedLossWaivesNoFence(t *testing.T) {
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, "storage-2", "storage-3", "metadata-0", "metadata-1")
	d.requireRefusal("--destroyed-storage-nodes", "--skip-absent-nodes", "--accept-loss")
}
