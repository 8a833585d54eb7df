package site_test

import (
	"crypto/md5"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// The secondary removes the successor after the change that names the unique ETag of the locked version, or without that change.
func TestLockedVersionBecomesCurrentWithOneETagAtBothSites(t *testing.T) {
	for name, test := range map[string]struct{ hasMarker, hasGap, hasDeleteDelay bool }{
		"delete marker in a gap": {hasMarker: true, hasGap: true},
		"pruned version":         {hasGap: true},
		"delete delay":           {hasDeleteDelay: true},
	} {
		t.Run(name, func(t *testing.T) {
			l, change := newLockedLink(t, &pb.ObjectAttributes{LegalHold: pb.LegalHold_LEGAL_HOLD_ON})
			if test.hasDeleteDelay {
				l.replica.DeleteDelayUs = second
			}
			etag, consumedETags := change.Version.Etag, map[string]bool{}
			for range 10 {
				text := string(object.AppendETag(nil, etag.Digest, etag.PartCount))
				require.NotContains(t, consumedETags, text)
				consumedETags[text] = true
				command := objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil)
				if test.hasMarker {
					command = objectstatetest.NewDelete(nil, nil)
				}
				command.Precondition = &pb.Precondition{IfMatch: []string{text}}
				successor := l.primary.sendCommand(lockedKey, command).Version
				require.NoError(t, l.pullChanges())

				l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, successor.Id))
				if test.hasGap {
					l.primary.collectChanges()
					require.NoError(t, l.pullChanges(wholeGap))
				}
				require.NoError(t, l.pullChanges())
				l.advanceTime()
				l.pruneDiverged()
				etag = l.primary.getObject(lockedKey, nil).Version.Etag
				require.Equal(t, etag.Digest, l.secondary.getObject(lockedKey, nil).Version.Etag.Digest)
			}
		})
	}
}

func (r *testRanges) getCurrentETag() string {
	etag := r.getObject(lockedKey, nil).Version.Etag
	return string(object.AppendETag(nil, etag.Digest, etag.PartCount))
}

// loseWinner gives only the secondary a write that has won against the current ETag, and then scans.
func (l *testLink) loseWinner(command *pb.Command) *pb.Version {
	restoreRecords := l.primary.saveRecords(l.primary.ListSpans()[0])
	command.Precondition = &pb.Precondition{IfMatch: []string{l.primary.getCurrentETag()}}
	winner := l.primary.sendCommand(lockedKey, command).Version
	require.NoError(l.t, l.pullChanges())
	restoreRecords()
	require.NoError(l.t, l.pullChanges(wholeGap))
	return winner
}

func TestCurrentVersionHasOneETagAfterALostWinner(t *testing.T) {
	for _, name := range []string{"version", "delete marker"} {
		t.Run(name, func(t *testing.T) {
			l, _ := newLockedLink(t, nil)
			command := objectstatetest.NewDelete(nil, nil)
			if name == "version" {
				command = objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil)
			}
			l.loseWinner(command)
			l.advanceTime()
			l.pruneDiverged()
			require.Equal(t, l.primary.getCurrentETag(), l.secondary.getCurrentETag())
			l.promoteSecondary()
			for _, expectedCode := range []object.Code{"", object.PreconditionFailed} {
				command := objectstatetest.NewPut(nil, l.secondary.newPart(1, 10), nil)
				command.Precondition = &pb.Precondition{IfMatch: []string{l.primary.getCurrentETag()}}
				require.EqualValues(t, expectedCode, l.secondary.sendCommand(lockedKey, command).Error.GetCode())
			}
		})
	}
}

func TestAdoptedWinnerKeepsItsETagConsumedAtBothSites(t *testing.T) {
	l, change := newLockedLink(t, nil)
	winner := l.loseWinner(objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil))
	l.secondary.config.FeedId, l.secondary.config.Link.Role = 2, pb.LinkRole_LINK_ROLE_PROMOTING
	l.secondary.publishConfig()
	_, err := l.replica.ResolveDiverged(t.Context(), pb.Resolution_RESOLUTION_ADOPT)
	require.NoError(t, err)
	changes := (&testSource{testRanges: l.secondary, isCollected: map[string]bool{}}).collectChanges()
	require.Len(t, changes, 1)
	require.Len(t, changes[0].ConsumedEtags, 1)
	require.True(t, change.Version.Etag.EqualVT(changes[0].ConsumedEtags[0]))
	l.promoteSecondary()
	require.Nil(t, l.secondary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, winner.Id)).Error)
	require.NotEqual(t, l.primary.getCurrentETag(), l.secondary.getCurrentETag())
}

// The ETags of one key take several pages at each site, and those end at different ETags.
func TestScanMakesTheConsumedETagsEqual(t *testing.T) {
	runLongPulls(t, testScanOfConsumedETags)
}

func testScanOfConsumedETags(t *testing.T, l *testLink) {
	l.primary.putVersion(lockedKey, nil)
	require.NoError(t, l.pullChanges())
	for range 700 {
		command := objectstatetest.NewPut(nil, l.primary.newPart(1, 10), nil)
		command.Precondition = &pb.Precondition{IfMatch: []string{l.primary.getCurrentETag()}}
		previous := l.primary.getObject(lockedKey, nil).Version
		require.Nil(t, l.primary.sendCommand(lockedKey, command).Error)
		require.Nil(t, l.primary.sendCommand(lockedKey, objectstatetest.NewDelete(nil, previous.Id)).Error)
	}
	l.primary.collectChanges()
	for _, lostCount := range []int{700, 20_000} {
		lost := &pb.Change{Key: []byte(lockedKey), Type: pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS}
		for index := range lostCount {
			digest := md5.Sum(fmt.Append(nil, index))
			lost.ConsumedEtags = append(lost.ConsumedEtags, &pb.ETag{Digest: digest[:]})
		}
		require.NoError(t, l.pullChanges(lost))
		l.primary.maxScanCount = 1
		require.NoError(t, l.pullChanges(wholeGap))
		listETags := func(r *testRanges) (etags []string) {
			for _, change := range r.scanBucket() {
				for _, etag := range change.ConsumedEtags {
					etags = append(etags, string(object.AppendETag(nil, etag.Digest, etag.PartCount)))
				}
			}
			return etags
		}
		require.Len(t, listETags(l.primary.testRanges), 700)
		require.Equal(t, listETags(l.primary.testRanges), listETags(l.secondary))
	}
}
