package site

import (
	"context"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// FetchImportedChanges is fetchImportedPage for changes that are in key order.
func (r Replica) FetchImportedChanges(ctx context.Context, start ImportStarter, number uint64, changes []*pb.Change) ([]*pb.SkippedVersion, error) {
	return r.fetchImportedPage(ctx, start, &page{number: number, changes: changes})
}

// ApplyChanges applies changes, which are in key order, as one page.
func (r Replica) ApplyChanges(ctx context.Context, number uint64, changes []*pb.Change) error {
	return r.visitSlices(&page{number: number, changes: changes}, func(key keys.RangeKey, slice *pb.PageSlice, _ int) (*pb.Outcome, error) {
		return r.proposeCommand(ctx, key, &pb.LinkCommand{Operation: &pb.LinkCommand_ApplyPage{ApplyPage: slice}})
	})
}
