package site_test

import (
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
