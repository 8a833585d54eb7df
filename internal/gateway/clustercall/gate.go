// Package clustercall admits a gateway's calls to the ranges and the volumes, and converts their errors for clients.
package clustercall

import (
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
)

// Gate passes every call to the cluster through the limiter. A request is thus charged for each key and chunk that it
// touches, and holds nothing while it waits for its client. Both fields may be nil.
type Gate struct {
	Limiter *admission.Limiter
	Metrics *admission.Metrics
}

// RunAdmitted runs call once gate has admitted it.
func RunAdmitted[Result any](
	ctx context.Context, gate Gate, operation admission.Operation, size int, call func() (Result, error),
) (result Result, err error) {
	permit, err := gate.Limiter.AdmitCall(ctx, operation, size)
	if err != nil {
		return result, err
	}
	result, err = call()
	if operation == admission.OperationChunkRead && !object.IsSmallChunk(size) {
		// A local or coalesced read is quick, and the work is in sending its bytes. That work shows only in the run queue.
		permit.MeasureSchedulingDelay()
	}
	gate.FinishCall(ctx, permit, operation, err)
	return result, err
}

// FinishCall ends an admitted call that has returned err.
func (gate Gate) FinishCall(ctx context.Context, permit admission.Permit, operation admission.Operation, err error) {
	permit.FinishCall(err == nil || ctx.Err() == nil)
	if errors.Is(err, object.SlowDown) {
		cause := admission.CauseMetadata
		if operation == admission.OperationChunkRead || operation == admission.OperationChunkWrite {
			cause = admission.CauseStorage
		}
		gate.Metrics.RecordRefusal(cause)
	}
}
