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
		"nothing is lost":              {LossWindow{30, 50}, newRead(3), ""},
		"the window is lost":           {LossWindow{30, 50}, newRead(2), ""},
		"the whole key is lost":        {LossWindow{5, 50}, newFailure(100, 101, get, "NoSuchKey"), ""},
		"an earlier write is lost":     {LossWindow{30, 50}, newRead(1), ExcessLoss},
		"an earlier key is lost":       {LossWindow{30, 50}, newFailure(100, 101, get, "NoSuchKey"), ExcessLoss},
		"a refused write appears":      {LossWindow{30, 50}, newRead(4), ExcessLoss},
		"the key precedes the window":  {LossWindow{45, 50}, newRead(2), NotLinearizable},
		"the key follows the failure":  {LossWindow{1, 5}, newRead(2), NotLinearizable},
		"the bytes have been released": {LossWindow{30, 50}, newOperation(100, 101, get, history.Response{Status: 503}), NoResponse},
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
