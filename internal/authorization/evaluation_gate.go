package authorization

import (
	"cmp"
	"context"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/policy"
)

// minCostlyStepCount is about 0.1 ms. Usual policies need a hundredth of it.
const minCostlyStepCount = 100_000

// EvaluationGate lets costly evaluations and compilations of rules use only some of the cores, in the fair order of tenants. A nil gate admits all.
type EvaluationGate struct{ slots *admission.Semaphore }

// NewEvaluationGate returns the gate of a gateway with coreCount cores. metrics may be nil.
func NewEvaluationGate(coreCount int, metrics *admission.Metrics) *EvaluationGate {
	return &EvaluationGate{admission.NewSemaphore(admission.CauseOverload, int64(max(coreCount/2, 1)), metrics)}
}

// IsCostly reports whether an evaluation for p needs the gate. bucket may be nil, and nameSize is the size of the resource's name.
func IsCostly(p *Principal, bucket *Bucket, nameSize int, conditions *policy.Conditions) bool {
	cost := p.cost.AddCost(p.sessionPolicy.GetCost())
	if bucket != nil {
		cost = cost.AddCost(bucket.policy.GetCost())
	}
	if conditions != nil {
		nameSize = max(nameSize, len(conditions.Prefix.Text), len(conditions.Delimiter.Text))
	}
	return cost.CountSteps(nameSize) >= minCostlyStepCount
}

// RunEvaluation is RunWork for the tenant of p.
func (g *EvaluationGate) RunEvaluation(ctx context.Context, p *Principal, evaluate func() Decision) (Decision, error) {
	decision := DeniedWithoutAllow
	err := g.RunWork(ctx, admission.MakeOwner(cmp.Or(p.GetAccountID(), p.Key.Id), p.Key.Id), func() { decision = evaluate() })
	return decision, err
}

// RunWork calls work, which must not wait, in the turn of owner. It fails with object.SlowDown, or if ctx ends.
func (g *EvaluationGate) RunWork(ctx context.Context, owner admission.Owner, work func()) error {
	if g != nil {
		if err := g.slots.AcquireForOwner(ctx, owner, 1); err != nil {
			return err
		}
		defer g.slots.Release(1)
	}
	work()
	return nil
}
