package continuity

import (
	"context"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// The pause after a round without an answer doubles from minBootInterval to maxBootInterval.
	minBootInterval = 5 * time.Millisecond
	maxBootInterval = 320 * time.Millisecond
	// maxSpanCount bounds the size of one request.
	maxSpanCount = 512
)

var bootBackoff = backoff.Policy[time.Duration]{Min: minBootInterval, Max: maxBootInterval}

// runBootRounds checks and registers the store's boot at the witnesses, and again whenever they change.
func (w *Worker) runBootRounds(ctx context.Context) {
	boot := w.Store.GetBoot()
	for interval := time.Duration(0); waitForNotification(ctx, w.bootWakeup, interval); {
		round, err := boot.PlanRound()
		if err != nil {
			return // The store has stopped.
		}
		interval = bootBackoff.GetNextDelay(interval)
		if round == nil {
			continue
		}
		if boot.FinishRound(round, w.runBootRound(ctx, round)) {
			interval = 0
		}
	}
}

func (w *Worker) runBootRound(ctx context.Context, round *replica.BootRound) map[string]*pb.BootResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasAnswer := func(responses map[string]*pb.BootResponse) bool { return len(responses) > 0 }
	return witness.CallWitnesses(ctx, round.Addresses, hasAnswer, witness.MinorityTimeout,
		func(ctx context.Context, address string) (*pb.BootResponse, error) {
			return w.registerBoot(ctx, address, round)
		})
}

func (w *Worker) registerBoot(ctx context.Context, address string, round *replica.BootRound) (*pb.BootResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var marks, fences []*pb.Mark
	for spans := round.Request.Spans; ; {
		count := min(len(spans), maxSpanCount)
		request := &pb.BootRequest{Entry: round.Request.Entry, IsReadOnly: round.Request.IsReadOnly, Spans: spans[:count]}
		response, err := witness.RegisterBoot.Call(ctx, w.Client, address, request)
		if err != nil {
			return nil, err
		}
		marks, fences = slices.Concat(marks, response.Marks), slices.Concat(fences, response.Fences)
		if spans = spans[count:]; len(spans) == 0 {
			response.Marks, response.Fences = marks, fences
			return response, nil
		}
	}
}

func listAddresses(witnesses []*pb.Witness) (addresses []string) {
	for _, listed := range witnesses {
		addresses = append(addresses, listed.Address)
	}
	return addresses
}
