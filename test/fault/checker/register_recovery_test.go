package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/history"
)

func TestCheckRecoveredRegisters(t *testing.T) {
	get := history.Request{Kind: history.GetObject}
	newRead := func(version int) *history.Operation {
		return newOperation(100, 101, get, history.Response{ETag: getETag(version), Content: getContent(version)})
	}
	refused := newFailure(42, 43, history.Request{Kind: history.PutObject, IfNoneMatch: true, Content: getContent(4)}, "PreconditionFailed")
	writes := operations{newPut(10, 11, 1), newPut(20, 21, 2), newPut(40, 41, 3), refused}
	for name, test := range map[string]struct {
		window   LossWindow
		read     *history.Operation
		expected Rule
	}{
		"nothing is lost":              {LossWindow{30, 50, 60}, newRead(3), ""},
		"the window is lost":           {LossWindow{30, 50, 60}, newRead(2), ""},
		"the whole key is lost":        {LossWindow{5, 50, 60}, newFailure(100, 101, get, "NoSuchKey"), ""},
		"an earlier write is lost":     {LossWindow{30, 50, 60}, newRead(1), ExcessLoss},
		"an earlier key is lost":       {LossWindow{30, 50, 60}, newFailure(100, 101, get, "NoSuchKey"), ExcessLoss},
		"a refused write appears":      {LossWindow{30, 50, 60}, newRead(4), ExcessLoss},
		"the key precedes the window":  {LossWindow{45, 50, 60}, newRead(2), NotLinearizable},
		"the key follows the failure":  {LossWindow{1, 5, 60}, newRead(2), NotLinearizable},
		"the bytes have been released": {LossWindow{30, 50, 60}, newOperation(100, 101, get, history.Response{Status: 503}), NoResponse},
	} {
		violations := CheckRecoveredRegisters(append(operations{test.read}, writes...), []LossWindow{test.window})
		if test.expected == "" {
			require.Empty(t, violations, name)
		} else {
			require.Len(t, violations, 1, name)
			require.Equal(t, test.expected, violations[0].Rule, name)
		}
	}
}

func TestCheckRegistersAfterRecovery(t *testing.T) {
	changedRetry := newPut(70, 71, 4)
	changedRetry.OtherAttempts = []history.Attempt{newPut(72, 73, 5).Attempt}
	lostAttempt := newPut(42, 43, 4)
	lostAttempt.OtherAttempts = []history.Attempt{newPut(44, 65, 5).Attempt}
	writes := operations{newPut(10, 11, 1), newUpdate(20, 21, 1, 2), newUpdate(40, 41, 2, 3)}
	for _, test := range []testCase{
		{"the ETag of a lost update wins again", "", operations{newUpdate(70, 71, 2, 4), newRead(80, 81, 4)}},
		{"a write in flight takes effect", "", operations{newPut(45, 75, 4), newRead(70, 71, 2), newRead(80, 81, 4)}},
		{"a write in flight is lost", "", operations{newPut(45, 75, 4), newRead(80, 81, 2)}},
		{"the retry of a lost attempt has another outcome", "", operations{lostAttempt}},
		{"a read is stale", NotLinearizable, operations{newPut(70, 71, 4), newRead(80, 81, 3)}},
		{"a read is stale after a write in flight", NotLinearizable, operations{newPut(45, 65, 4), newPut(70, 71, 5), newRead(80, 81, 4)}},
		{"a lost write reappears", NotLinearizable, operations{newRead(70, 71, 2), newRead(80, 81, 3)}},
		{"two updates win", MultipleWinners, operations{newUpdate(70, 72, 2, 4), newUpdate(71, 73, 2, 5)}},
		{"the ETag of a durable update wins again", MultipleWinners, operations{newUpdate(70, 71, 1, 4)}},
		{"a retry has another outcome", ChangedOutcome, operations{changedRetry}},
	} {
		t.Run(test.name, func(t *testing.T) {
			violations := CheckRecoveredRegisters(append(test.operations, writes...), []LossWindow{{30, 50, 60}})
			if test.expected == "" {
				require.Empty(t, violations)
			} else {
				require.Len(t, violations, 1)
				require.Equal(t, test.expected, violations[0].Rule)
			}
		})
	}
}
