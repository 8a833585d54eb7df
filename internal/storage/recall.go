package storage

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// recallShards reads at the priority of clients, because one is usually waiting.
func (s *Service) recallShards(ctx context.Context, request *pb.RecallShardsRequest) (response *pb.RecallShardsResponse, err error) {
	if size := len(request.DelegationId); size != delegation.IDSize {
		return nil, object.NewError(object.InvalidArgument, "the delegation ID has %d bytes, expected %d", size, delegation.IDSize)
	}
	d, member, err := s.getMember(request.Member)
	if err != nil {
		return nil, err
	}
	id := delegation.ID(request.DelegationId)
	if err := member.FenceDelegation(id); err != nil {
		return nil, err
	}
	if err := member.LoadIndex(); err != nil {
		return nil, err
	}
	err = d.scheduler.runRead(ctx, priorityClient, admission.Label{}, 0, func() (err error) {
		if response, err = member.ReadDelegatedShards(id); err == nil {
			response.RunningTimeUs = time.Since(s.openedAt).Microseconds()
		}
		return err
	})
	return response, err
}
