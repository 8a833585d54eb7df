package controller

import (
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/pb"
)

// requestOverhead is added to the size of a request. It limits one tenant to about 2,000 requests, and all to about 4,000, which
// is less than the handlers of a node and the queued bucket changes.
const requestOverhead = 20 << 10

// admitTenantRequest counts the request in its tenant's share until release is called, and returns its context.
func (t *controllerTerm) admitTenantRequest(ctx context.Context, request *pb.ControlRequest) (_ context.Context, release func(), err error) {
	owner := admission.GetOwner(ctx)
	if owner == (admission.Owner{}) {
		return ctx, func() {}, nil
	}
	if change := request.GetChangeAccount().GetChangeKey(); change.GetDelete() || change.GetSetDisabled() {
		// The key to revoke may be the one that fills the tenant's share. No tenant's name has a space.
		owner = admission.MakeOwner(fmt.Sprint("revocations ", owner.Tenant), "")
		ctx = admission.WithRequest(ctx, owner, admission.ClassInteractive)
	}
	release, err = t.term.ReserveMemory(owner, requestOverhead+request.SizeVT())
	return ctx, release, err
}
