package repair_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// The planner alternates between the drop and the adoption of a member whose volume has a tombstone.
func TestKnownIssueDamagedMemberOfARetiredVolumeIsNeverDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.restartNode(1, "")
	c.restartNode(2, "")
	c.flipShardBit(0, chunk, payloadDistance)
	c.restartNode(0, c.nodes[0].directory)
	c.releaseChunk(chunk)
	require.NoError(t, c.PutVolume(t.Context(), &pb.Volume{Id: volumeID, Generation: 2, IsSealed: true, IsSwept: true}))

	for range 3 {
		dropErr := c.requestStaleMemberAction(0, pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE)
		_, adoptionErr := repair.AdoptMember.Call(t.Context(), c.client, c.nodes[0].address, &pb.AdoptMemberRequest{Member: c.getMemberID(0)})
		t.Logf("the drop returned %v, and the adoption %v", dropErr, adoptionErr)
	}
	_, err := c.getMemberInfo(0)
	knownissue.RequireSymptom(t, err == nil && len(c.getRecord().Members) == 0, "a damaged member of a retired volume is neither dropped nor adopted")
}

// This is TestScanEndsTheUnreadRecordsOfAnUnreadableTrailer with the quarantine that a power loss begins, and two spare nodes.
func TestKnownIssueUnreadableTrailerKeepsAQuarantinedVolumeDegraded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
	crashImage := c.saveImage(0)
	content, err := os.ReadFile(c.getMemberPath(0))
	require.NoError(t, err)
	c.runLocked(func() { c.isQuarantining = true })
	c.restartAllNodes()
	c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
	c.restartNode(0, crashImage)
	c.repairSlotUntilSuccess(0, 0)
	c.requireComplete(chunks...)
	planner, _ := c.startPlanner(c)
	var status *pb.VolumeStatus
	c.waitUntil("the volume is repaired, or waits for the end of the quarantine", func() bool {
		status = planner.GetStatus()
		return status.IsLoaded && status.DegradedCount == 0 || strings.Contains(status.BlockingCause, "end-quarantine")
	})
	knownissue.RequireSymptom(t, status.DegradedCount > 0, "one unreadable block keeps a volume degraded until the quarantine is ended")
}
