package site_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// saveRecords returns a function that sets the records of span back to their present values.
func (r *testRanges) saveRecords(span keys.Span) (restoreRecords func()) {
	var columns []keys.Column
	for column := range keys.Column(math.MaxUint8) {
		columns = append(columns, column)
	}
	records := r.DumpRecords(columns...)
	return func() {
		for _, column := range columns {
			lower, upper := span.GetBounds(column)
			require.NoError(r.t, r.DB.DeleteRange(lower, upper, nil))
			for key, value := range records {
				if string(lower) <= key && key < string(upper) {
					require.NoError(r.t, r.DB.Set([]byte(key), []byte(value), nil))
				}
			}
		}
		r.RecreateMachines()
	}
}

// The range of the inbox has finished the page that the other range has lost.
func TestKnownIssueSecondaryDoesNotScanAfterItsRangeHasLostAPage(t *testing.T) {
	l := newTestLink(t)
	l.secondary.SplitRange(makeKey("m"))
	l.primary.putVersion("stored", nil)
	require.NoError(t, l.pullChanges())
	restoreRecords := l.secondary.saveRecords(l.secondary.ListSpans()[1])
	l.primary.putVersion("unwitnessed", nil)
	require.NoError(t, l.pullChanges())
	require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())

	restoreRecords()
	require.Nil(t, l.secondary.sendCommand("m", &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{}}}).Error)
	l.primary.putVersion("written later", nil)
	require.NoError(t, l.pullChanges())
	for _, objectKey := range []string{"stored", "written later"} {
		require.Nil(t, l.secondary.getObject(objectKey, nil).Error)
	}
	result := l.secondary.getObject("unwitnessed", nil)
	knownissue.RequireSymptom(t, result.Version == nil && result.Replica.GetIsComplete(), "a complete secondary lacks a version that its range has lost")
}
