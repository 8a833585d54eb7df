package fetch

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	// requestsPerNode, each on its own connection, fill a link with a long round trip.
	requestsPerNode = 16
	// totalWeight is divided among the requests that the nodes may have.
	totalWeight     = 1 << 30
	maxAttemptCount = 3
	// rateBurstSize is the unit in which a request waits for bandwidth.
	rateBurstSize = 256 << 10
)

var (
	fetchParts = rpc.NewMethod[pb.FetchRequest, pb.Empty](87, rpc.LaneBackground)
	runImport  = rpc.NewMethod[pb.ImportRequest, pb.ImportResponse](97, rpc.LaneBackground)
)

// Dispatcher serves the links of a cluster in turn. It is safe for concurrent use.
type Dispatcher struct {
	client *rpc.Client
	// A prefetch needs one of both, so that it leaves slots to the pages.
	slots, prefetchSlots *semaphore.Weighted

	mutex         sync.Mutex
	nodes         []*storageNode
	limiters      map[string]*rate.Limiter
	receivedBytes map[string]uint64
}

type storageNode struct {
	address      string
	requestCount int
	// live ends when the node is no longer listed.
	live   context.Context
	cancel context.CancelFunc
}

// NewDispatcher returns a Dispatcher without nodes.
func NewDispatcher(client *rpc.Client) *Dispatcher {
	return &Dispatcher{
		client: client, slots: semaphore.NewWeighted(totalWeight), prefetchSlots: semaphore.NewWeighted(totalWeight / 4 * 3),
		limiters: map[string]*rate.Limiter{}, receivedBytes: map[string]uint64{},
	}
}

// SetNodes replaces the addresses of the live storage nodes, and gives up the requests to the others.
func (d *Dispatcher) SetNodes(addresses []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := map[string]*storageNode{}
	for _, node := range d.nodes {
		previous[node.address] = node
	}
	d.nodes = nil
	for _, address := range addresses {
		node := previous[address]
		if delete(previous, address); node == nil {
			node = &storageNode{address: address}
			node.live, node.cancel = context.WithCancel(context.Background())
		}
		d.nodes = append(d.nodes, node)
	}
	for _, node := range previous {
		node.cancel()
	}
}

// GetReceivedBytes returns the bytes that have been fetched from a peer.
func (d *Dispatcher) GetReceivedBytes(peerName string) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.receivedBytes[peerName]
}

// StartFetch waits for bandwidth, in bytes per second or 0 for no limit, and for a slot. It then executes request as a task of group.
func (d *Dispatcher) StartFetch(ctx context.Context, group *errgroup.Group, request *pb.FetchRequest, bandwidth int64) error {
	var size int64
	for _, content := range request.Contents {
		for _, part := range content.Parts {
			size += part.Size
		}
	}
	send := func(ctx context.Context, address string) error {
		_, err := fetchParts.Call(ctx, d.client, address, request)
		return err
	}
	return d.startTransfer(ctx, group, transfer{request.Peer, size, request.Page == 0, send}, bandwidth)
}

// MakeImportName returns the name that stands for a peer in the import of bucket. No peer has it.
func MakeImportName(bucket string) string { return "import " + bucket }

// StartImport is StartFetch for an import. Its task calls handle with the response.
func (d *Dispatcher) StartImport(
	ctx context.Context, group *errgroup.Group, request *pb.ImportRequest, bandwidth int64, handle func(*pb.ImportResponse),
) error {
	var size int64
	for _, task := range request.Tasks {
		size += site.GetTransferSize(request.Step, task)
	}
	send := func(ctx context.Context, address string) error {
		response, err := runImport.Call(ctx, d.client, address, request)
		if err == nil {
			handle(response)
		}
		return err
	}
	return d.startTransfer(ctx, group, transfer{MakeImportName(request.Bucket), size, false, send}, bandwidth)
}

// transfer is a request that any storage node can execute.
type transfer struct {
	peerName   string
	size       int64
	isPrefetch bool
	send       func(ctx context.Context, address string) error
}

func (d *Dispatcher) startTransfer(ctx context.Context, group *errgroup.Group, request transfer, bandwidth int64) error {
	limiter, weight := d.getLimits(request.peerName, bandwidth)
	for remainingSize := request.size; bandwidth > 0 && remainingSize > 0; remainingSize -= rateBurstSize {
		if err := limiter.WaitN(ctx, int(min(remainingSize, rateBurstSize))); err != nil {
			return err
		}
	}
	var prefetchWeight int64
	if request.isPrefetch {
		prefetchWeight = weight
		if err := d.prefetchSlots.Acquire(ctx, weight); err != nil {
			return err
		}
	}
	if err := d.slots.Acquire(ctx, weight); err != nil {
		d.prefetchSlots.Release(prefetchWeight)
		return err
	}
	group.Go(func() error {
		defer d.prefetchSlots.Release(prefetchWeight)
		defer d.slots.Release(weight)
		var failed []*storageNode
		for {
			node, err := d.callNode(ctx, request, failed)
			isObsolete := errors.Is(err, object.Conflict) || errors.Is(err, object.NoSuchUpload)
			if failed = append(failed, node); err == nil || len(failed) == maxAttemptCount || ctx.Err() != nil || isObsolete {
				return err
			}
		}
	})
	return nil
}

func (d *Dispatcher) getLimits(peerName string, bandwidth int64) (limiter *rate.Limiter, weight int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if limiter = d.limiters[peerName]; limiter == nil || limiter.Limit() != rate.Limit(bandwidth) {
		limiter = rate.NewLimiter(rate.Limit(bandwidth), rateBurstSize)
		d.limiters[peerName] = limiter
	}
	return limiter, totalWeight / int64(requestsPerNode*max(1, len(d.nodes)))
}

// chooseNode returns the least busy node, if possible one that has not failed, or nil.
func (d *Dispatcher) chooseNode(failed []*storageNode) *storageNode {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.nodes) == 0 {
		return nil
	}
	getLoad := func(node *storageNode) int {
		if slices.Contains(failed, node) {
			return node.requestCount + totalWeight
		}
		return node.requestCount
	}
	// The rotation spreads the requests of a quiet link.
	d.nodes = append(d.nodes[1:], d.nodes[0])
	node := slices.MinFunc(d.nodes, func(left, right *storageNode) int { return getLoad(left) - getLoad(right) })
	node.requestCount++
	return node
}

func (d *Dispatcher) callNode(ctx context.Context, request transfer, failed []*storageNode) (*storageNode, error) {
	node := d.chooseNode(failed)
	if node == nil {
		return nil, object.NewError(object.ServiceUnavailable, "no storage node is live")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(node.live, cancel)()
	err := request.send(ctx, node.address)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node.requestCount--; err == nil {
		d.receivedBytes[request.peerName] += uint64(request.size)
	} else if _, isAnswer := errors.AsType[*object.Error](err); !isAnswer {
		err = object.NewError(object.ServiceUnavailable, "storage node %s has not answered: %v", node.address, err)
	}
	return node, err
}
