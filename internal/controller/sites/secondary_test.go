package sites

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestOnlyTheDemotionThatAPromotionFollowedSkipsTheScan(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		link       *pb.Link
		demotionID uint64
		isSkipped  bool
	}{
		"the same demotion":                  {&pb.Link{DemotionId: 7}, 7, true},
		"a peer below cluster version 6":     {&pb.Link{DemotionId: 7}, 0, true},
		"restored and fenced":                {&pb.Link{PeerEpoch: 1}, 0, false},
		"restored, and demoted without news": {&pb.Link{DemotionId: 8}, 7, false},
	} {
		state := &pb.LinkState{Name: &pb.LinkName{Epoch: 1}, Promotion: &pb.Promotion{StartPosition: &pb.FeedPosition{}, DemotionId: test.demotionID}}
		require.Equal(t, test.isSkipped, findStartPosition(test.link, state) != nil, name)
	}
}

func TestPeerCannotUseUpTheEpochs(t *testing.T) {
	t.Parallel()
	// A primary announces one promotion after another.
	link := &pb.Link{Epoch: 1}
	for checkPeerEpoch(link, link.Epoch+2) == nil {
		link.Epoch += 2
	}
	require.LessOrEqual(t, link.Epoch, uint32(maxEpochLead))
	require.ErrorContains(t, checkPeerEpoch(link, maxPeerEpoch), "site demote")
	takeNextEpoch(link, 1000)
	require.Less(t, link.Epoch, uint32(object.MaxEpoch/2))
}
