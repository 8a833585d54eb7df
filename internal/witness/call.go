package witness

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// MinorityTimeout is how long the other witnesses can still answer after a quorum has.
const MinorityTimeout = 500 * time.Millisecond

// Response is the answer of a witness.
type Response interface{ GetStamp() *pb.WitnessStamp }

// CallWitnesses calls all addresses at once, and returns the responses by address. Once isEnough is true of those so far, the
// others have gracePeriod. Calls that are still running then continue until ctx ends.
func CallWitnesses[R any](ctx context.Context, addresses []string, isEnough func(map[string]R) bool, gracePeriod time.Duration,
	call func(context.Context, string) (R, error),
) map[string]R {
	type outcome struct {
		address  string
		response R
		err      error
	}
	outcomes, responses := make(chan outcome, len(addresses)), map[string]R{}
	for _, address := range addresses {
		go func() {
			response, err := call(ctx, address)
			outcomes <- outcome{address, response, err}
		}()
	}
	var graceEnd <-chan time.Time
	for range addresses {
		if graceEnd == nil && isEnough(responses) {
			graceEnd = time.After(gracePeriod)
		}
		select {
		case next := <-outcomes:
			if next.err == nil {
				responses[next.address] = next.response
			}
		case <-graceEnd:
			return responses
		case <-ctx.Done():
			return responses
		}
	}
	return responses
}

// CollectAnswers returns the witness IDs of responses.
func CollectAnswers[R Response](responses map[string]R) Answers {
	answers := Answers{}
	for address, response := range responses {
		answers[address] = response.GetStamp().GetWitnessId()
	}
	return answers
}

// FindNewerSet returns the newest set in responses if it is newer than known, and otherwise nil. The responses then count for no
// quorum: the caller adopts the result, and asks its members anew.
func FindNewerSet[R Response](known *pb.WitnessSet, responses map[string]R) (newer *pb.WitnessSet) {
	for _, response := range responses {
		if set := response.GetStamp().GetSet(); IsNewerSet(set, known) && IsNewerSet(set, newer) {
			newer = set
		}
	}
	return newer
}
