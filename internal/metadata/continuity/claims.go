package continuity

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// claimCheck is what the witnesses have answered to read-only claims.
type claimCheck struct {
	// conflicts include those of incomplete answers.
	conflicts []*pb.Mark
	responses map[string]*pb.WitnessResponse
	// hasQuorum is false also if a response has a newer set, which the store has then adopted.
	hasQuorum bool
	// silentAddresses were asked and have not answered.
	silentAddresses []string
}

// checkClaims asks the witnesses until they satisfy rule, and the others for gracePeriod more. list has all storage nodes unless the
// store knows a witness set.
func (w *Worker) checkClaims(ctx context.Context, list *pb.WitnessList, claims []*pb.Claim, rule witness.Rule, gracePeriod time.Duration) claimCheck {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	boot := w.Store.GetBoot()
	boot.AdoptWitnessSet(list.GetSet())
	set := boot.GetWitnessSet()
	quorum := witness.NewQuorum(set).WithDestroyed(boot.ListDestroyedWitnesses())
	addresses := quorum.ListAllAddresses()
	if set == nil {
		// At cluster version 4 the first nodes have the marks, and a majority of all nodes has any fence.
		addresses = listAddresses(list.GetWitnesses())
		quorum = witness.NewAddressQuorum(addresses)
		if rule == witness.RuleMajority {
			quorum = witness.NewAddressQuorum(addresses[:min(len(addresses), witness.MaxCount)])
		}
	}
	hasQuorum := func(responses map[string]*pb.WitnessResponse) bool {
		isPresent := witness.CollectAnswers(responses).HasMember
		return quorum.IsMet(rule, isPresent) && (set != nil || witness.NewAddressQuorum(addresses).IsMet(witness.RuleHalf, isPresent))
	}
	var mutex sync.Mutex
	var conflicts []*pb.Mark
	responses := witness.CallWitnesses(ctx, addresses, hasQuorum, gracePeriod, func(ctx context.Context, address string) (*pb.WitnessResponse, error) {
		response, err := w.submitClaims(ctx, address, claims, true)
		mutex.Lock()
		defer mutex.Unlock()
		conflicts = append(conflicts, response.Conflicts...)
		return response, err
	})
	newer := witness.FindNewerSet(set, responses)
	boot.AdoptWitnessSet(newer)
	mutex.Lock()
	defer mutex.Unlock()
	return claimCheck{conflicts: slices.Clone(conflicts), responses: responses, hasQuorum: newer == nil && hasQuorum(responses),
		silentAddresses: slices.DeleteFunc(addresses, func(address string) bool { return responses[address] != nil })}
}
