package storage

import (
	"context"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func (s *Service) findShards(ctx context.Context, request *pb.FindShardsRequest) (*pb.FindShardsResponse, error) {
	if count := len(request.Chunks); count > maxPageSize {
		return nil, object.NewError(object.InvalidArgument, "the request has %d chunks, limit %d", count, maxPageSize)
	}
	d, member, err := s.getMember(request.Member)
	if err != nil {
		return nil, err
	}
	ids, err := convertChunkIDs(request.Chunks)
	if err != nil {
		return nil, err
	}
	if err := d.scheduler.runLoad(ctx, member.LoadIndex); err != nil {
		return nil, err
	}
	response := &pb.FindShardsResponse{}
	readSize := int64(len(ids)) * volumefile.BlockSize
	err = d.scheduler.runRead(ctx, priorityRepair, admission.Label{}, readSize, func() (err error) {
		response.IsIntact, err = member.FindShards(ids)
		return err
	})
	return response, err
}
