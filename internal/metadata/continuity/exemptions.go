package continuity

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
	"github.com/rangestore/rangestore/internal/witness"
)

// runExemptionRounds sends all requests that have queued up during one round in the next. Replicas repeat those that fail.
func (w *Worker) runExemptionRounds(ctx context.Context, queue *widequorum.Queue) {
	boot := w.Store.GetBoot()
	for waitForNotification(ctx, queue.Wakeup, time.Hour) {
		round := queue.TakeRound(boot.GetWitnesses())
		if round == nil {
			continue
		}
		responses := witness.CallWitnesses(ctx, round.ListAddresses(), round.HasQuorum, 0,
			func(ctx context.Context, address string) (*pb.ExemptionResponse, error) {
				ctx, cancel := context.WithTimeout(ctx, requestTimeout)
				defer cancel()
				return witness.ExchangeExemptions.Call(ctx, w.Client, address, round.Request)
			})
		boot.AdoptWitnessSet(round.FinishRound(responses))
	}
}
