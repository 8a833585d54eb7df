package referencescan

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	fragmentSize    = 1 << 20
	fragmentTimeout = 3 * time.Second
)

// A node of cluster version 5 refuses both methods, and so keeps no checkpoint.
var (
	writeCheckpoint = rpc.NewMethod[pb.CheckpointFragment, pb.Empty](153, rpc.LaneBackground)
	readCheckpoint  = rpc.NewMethod[pb.ReadCheckpointRequest, pb.CheckpointFragment](154, rpc.LaneBackground)
)

// checkpointCache is a metadata node's copy of the last checkpoint. It is in memory, so no restored disk can bring back the
// checkpoint of a discarded history.
type checkpointCache struct {
	mutex sync.Mutex
	// Both begin at offset 0. incoming replaces complete once it has all its bytes.
	complete, incoming *pb.CheckpointFragment
}

// ServeCheckpoints makes the metadata node of server keep the checkpoints of the controller.
func ServeCheckpoints(server *rpc.Server) {
	cache := &checkpointCache{complete: &pb.CheckpointFragment{}}
	writeCheckpoint.Handle(server, cache.writeFragment)
	readCheckpoint.Handle(server, cache.readFragment)
}

func (c *checkpointCache) writeFragment(_ context.Context, fragment *pb.CheckpointFragment) (*pb.Empty, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case fragment.Offset == 0:
		c.incoming = fragment.CloneVT()
	case fragment.CheckpointId == c.incoming.GetCheckpointId() && fragment.Offset == uint64(len(c.incoming.GetContent())):
		c.incoming.Content = append(c.incoming.Content, fragment.Content...)
	default:
		return nil, object.NewError(object.Conflict, "offset %d does not continue checkpoint %016x", fragment.Offset, fragment.CheckpointId)
	}
	if uint64(len(c.incoming.Content)) == c.incoming.TotalSize {
		c.complete, c.incoming = c.incoming, nil
	}
	return &pb.Empty{}, nil
}

func (c *checkpointCache) readFragment(_ context.Context, request *pb.ReadCheckpointRequest) (*pb.CheckpointFragment, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return sliceFragment(c.complete, min(request.Offset, c.complete.TotalSize)), nil
}

func sliceFragment(whole *pb.CheckpointFragment, offset uint64) *pb.CheckpointFragment {
	return &pb.CheckpointFragment{
		CheckpointId: whole.CheckpointId, UptimeUs: whole.UptimeUs, TotalSize: whole.TotalSize, Offset: offset,
		Content: whole.Content[offset:min(offset+fragmentSize, whole.TotalSize)],
	}
}

// NewCheckpointClient returns the Checkpoints of a real cluster, which are on all live metadata nodes.
func NewCheckpointClient(client *rpc.Client, cluster Cluster, logger *slog.Logger) Checkpoints {
	return checkpointClient{client, cluster, logger}
}

type checkpointClient struct {
	client  *rpc.Client
	cluster Cluster
	logger  *slog.Logger
}

// callNodes runs call for each live metadata node in parallel.
func (c checkpointClient) callNodes(call func(address string) error) {
	var calls sync.WaitGroup
	for _, address := range listMetadataAddresses(c.cluster) {
		calls.Go(func() {
			if err := call(address); err != nil {
				c.logger.Debug("the checkpoint of a reference scan was not exchanged", "address", address, "error", err)
			}
		})
	}
	calls.Wait()
}

func (c checkpointClient) SaveCheckpoint(ctx context.Context, checkpoint *pb.ScanCheckpoint) {
	content, err := checkpoint.MarshalVT()
	if err != nil {
		c.logger.Warn("the checkpoint of a reference scan was not encoded", "error", err)
		return
	}
	whole := &pb.CheckpointFragment{
		CheckpointId: object.NewRandomID(), UptimeUs: c.cluster.GetTimeSample().GetUptimeUs(), TotalSize: uint64(len(content)), Content: content,
	}
	c.callNodes(func(address string) (err error) {
		for offset := uint64(0); err == nil && (offset == 0 || offset < whole.TotalSize); offset += fragmentSize {
			callContext, cancel := context.WithTimeout(ctx, fragmentTimeout)
			_, err = writeCheckpoint.Call(callContext, c.client, address, sliceFragment(whole, offset))
			cancel()
		}
		return err
	})
}

func (c checkpointClient) fetchFragment(ctx context.Context, address string, offset int) (*pb.CheckpointFragment, error) {
	ctx, cancel := context.WithTimeout(ctx, fragmentTimeout)
	defer cancel()
	return readCheckpoint.Call(ctx, c.client, address, &pb.ReadCheckpointRequest{Offset: uint64(offset)})
}

// LoadCheckpoint reads the newest copy that it can.
func (c checkpointClient) LoadCheckpoint(ctx context.Context) *pb.ScanCheckpoint {
	type holder struct {
		address string
		first   *pb.CheckpointFragment
	}
	var mutex sync.Mutex
	var holders []holder
	c.callNodes(func(address string) error {
		first, err := c.fetchFragment(ctx, address, 0)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			holders = append(holders, holder{address, first})
		}
		return err
	})
	slices.SortFunc(holders, func(left, right holder) int { return cmp.Compare(right.first.UptimeUs, left.first.UptimeUs) })
	for _, source := range holders {
		if source.first.TotalSize == 0 {
			return nil
		}
		checkpoint, err := c.fetchCheckpoint(ctx, source.address, source.first)
		if err == nil {
			return checkpoint
		}
		c.logger.Debug("the checkpoint of a reference scan was not read", "address", source.address, "error", err)
	}
	return nil
}

func (c checkpointClient) fetchCheckpoint(ctx context.Context, address string, first *pb.CheckpointFragment) (*pb.ScanCheckpoint, error) {
	content := slices.Clone(first.Content)
	for uint64(len(content)) < first.TotalSize {
		fragment, err := c.fetchFragment(ctx, address, len(content))
		if err != nil {
			return nil, err
		}
		if fragment.CheckpointId != first.CheckpointId {
			return nil, object.NewError(object.Conflict, "checkpoint %016x was replaced at offset %d", first.CheckpointId, len(content))
		}
		content = append(content, fragment.Content...)
	}
	checkpoint := &pb.ScanCheckpoint{}
	return checkpoint, checkpoint.UnmarshalVT(content)
}
