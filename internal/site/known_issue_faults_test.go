package site_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// The deletion that would end the excess at the secondary is behind the refused version.
func TestKnownIssueAccountQuotaBlocksItsLink(t *testing.T) {
	l := newTestLink(t)
	former := l.primary.putVersion("former", nil)
	require.NoError(t, l.pullChanges())
	l.secondary.config.AccountLimits = &pb.AccountLimits{ExceededQuota: &pb.Quota{MaxBytes: former.Size, IsExceeded: true}}
	l.secondary.publishConfig()

	l.primary.putVersion("latest", nil)
	l.primary.appendSegment(l.primary.collectChanges()...)
	require.Nil(t, l.primary.sendCommand("former", objectstatetest.NewDelete(nil, former.Id)).Error)
	isBlocked := errors.Is(l.pullChanges(), object.QuotaExceeded) && l.secondary.getObject("former", former.Id).Error == nil
	knownissue.RequireSymptom(t, isBlocked, "the quota of an imported account blocks the deletions that would free it")
}

// A gateway answers a read of a secondary only once FinishedPage has reached AppliedPage.
func TestKnownIssueRelinkedSecondaryWaitsForAForgottenPage(t *testing.T) {
	l := newTestLink(t)
	l.primary.putVersion("image", nil)
	require.NoError(t, l.pullChanges())
	isReadable := func() bool {
		query := &pb.Query{Operation: &pb.Query_Link{Link: &pb.LinkQuery{Operation: &pb.LinkQuery_GetControl{GetControl: true}}}}
		replica := l.secondary.getObject("image", nil).Replica
		require.True(t, replica.GetIsComplete())
		return l.secondary.RunQuery(makeKey(""), query).Link.GetControl().GetFinishedPage() >= replica.AppliedPage
	}
	require.True(t, isReadable())
	for _, link := range []*pb.Link{
		{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 3},
		{Epoch: 3},
		{Role: pb.LinkRole_LINK_ROLE_PRIMARY, Epoch: 3},
		{Role: pb.LinkRole_LINK_ROLE_SECONDARY, Epoch: 3, IsComplete: true},
	} {
		l.secondary.config.Link = link
		l.secondary.publishConfig()
	}
	knownissue.RequireSymptom(t, !isReadable(), "a bucket that was unlinked once refuses reads after its demotion")
}
