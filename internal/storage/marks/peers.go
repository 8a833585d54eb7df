package marks

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/witness"
)

// NewMarkFetcher returns Options.FetchMarks. It fails for a node that abstains, and for an unregistered one, which may be erased.
func NewMarkFetcher(client *rpc.Client) func(context.Context, string) ([]*pb.Mark, error) {
	return func(ctx context.Context, address string) ([]*pb.Mark, error) {
		stored, err := witness.StoreFences.Call(ctx, client, address, &pb.FenceRequest{})
		if err != nil {
			return nil, err
		}
		span := keys.GetFullSpan()
		boot, err := witness.RegisterBoot.Call(ctx, client, address,
			&pb.BootRequest{Entry: &pb.BootEntry{}, IsReadOnly: true, Spans: []*pb.Claim{{StartKey: span.Start, EndKey: span.End}}})
		if boot.GetIsUnregistered() {
			err = fmt.Errorf("storage node %s is not registered", address)
		}
		return slices.Concat(stored.Marks, boot.GetFences()), err
	}
}

// copyPeerMarks merges the marks and fences of the storage nodes that answer, which this one does not while it abstains. It reports
// whether those are half of all nodes and of the witnesses, and so include another member of every majority.
func (k *Keeper) copyPeerMarks(ctx context.Context) bool {
	if k.options.GetContacts == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	var nodes []*pb.NodeStatus
	var calls sync.WaitGroup
	hasAnswered := map[string]bool{}
	for _, node := range k.options.GetContacts().GetStorageNodes() {
		nodes = append(nodes, &pb.NodeStatus{Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: node.Address}})
		calls.Go(func() {
			marks, err := k.options.FetchMarks(ctx, node.Address)
			k.mutex.Lock()
			defer k.mutex.Unlock()
			hasAnswered[node.Address] = err == nil
			for _, mark := range marks {
				k.table.MergeMark(mark)
			}
			k.fences.Store(k.table.GetFenceSet())
		})
	}
	calls.Wait()
	hasHalf := func(limit int) bool {
		ranked := witness.RankNodes(nodes, limit).Witnesses
		return len(ranked) >= 2*len(slices.DeleteFunc(slices.Clone(ranked), func(listed *pb.Witness) bool { return hasAnswered[listed.Address] }))
	}
	return hasHalf(len(nodes)) && hasHalf(witness.MaxCount)
}
