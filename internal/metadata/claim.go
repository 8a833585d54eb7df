package metadata

import (
	"errors"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// claimTimeout is how long a claim lasts without renewal.
const claimTimeout = 4 * time.Second

// ClaimTable lets one attempt of a long copy run at a time, through whichever gateway. It is in the memory of the range's
// leader, and affects only cost: apply gives a token one outcome. The zero value is ready.
type ClaimTable struct {
	mutex  sync.Mutex
	claims map[string]*claim
}

type claim struct {
	attemptID uint64
	// hasWaiter means that another attempt has asked since the last renewal.
	hasWaiter bool
	timer     *time.Timer
}

// UpdateClaim takes, renews or releases a claim.
func (t *ClaimTable) UpdateClaim(key keys.RangeKey, request *pb.CopyClaim) *pb.CopyClaimResult {
	name := string(request.RequestId) + string(key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.claims[name]
	if current == nil {
		if t.claims == nil {
			t.claims = map[string]*claim{}
		}
		current = &claim{attemptID: request.AttemptId}
		current.timer, t.claims[name] = time.AfterFunc(claimTimeout, func() { t.expireClaim(name, current) }), current
	}
	result := &pb.CopyClaimResult{IsGranted: current.attemptID == request.AttemptId, HasWaiter: current.hasWaiter}
	if current.hasWaiter = !result.IsGranted; result.IsGranted && request.IsRelease {
		current.timer.Stop()
		delete(t.claims, name)
	} else if result.IsGranted {
		current.timer.Reset(claimTimeout)
	}
	return result
}

func (t *ClaimTable) expireClaim(name string, expired *claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.claims[name] == expired {
		delete(t.claims, name)
	}
}

// claimCopy reads the range only to confirm that this node leads it.
func (s *service) claimCopy(key keys.RangeKey, body []byte, reply rangeReply) {
	s.Store.Read(key, func(view statemachine.View, err error) {
		var request pb.CopyClaim
		var result []byte
		if err == nil {
			err = errors.Join(view.Iterator.Close(), request.UnmarshalVT(body))
		}
		if err == nil {
			result, err = s.claims.UpdateClaim(key, &request).MarshalVT()
		}
		reply.Send(s.makeResponse(key, result, err))
	})
}
