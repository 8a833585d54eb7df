// Package continuity connects the ranges that a store leads to their witnesses: it publishes their
// progress, resumes those that have restarted once the witnesses raise no objection, registers the store's boot, and
// exchanges its exemptions.
//
// Invariants:
//
//  1. No request waits for a mark to be published, and an idle range costs no message.
//  2. Marks go to a bounded number of storage nodes, whatever the size of the cluster.
//  3. A range resumes only after a majority of the witnesses has answered, and none with a conflict.
//     A conflict that arrives later still suspends it. Only an operator overrides either.
//  4. Commands that no witness has seen may be lost unnoticed. Resuming keeps their IDs from being
//     issued again, and their chunks from being swept, unless the disks are proven current.
package continuity

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	requestTimeout = 3 * time.Second
	// maxClaimCount bounds the size of one request.
	maxClaimCount = 512
)

// Cluster provides the cluster time and settings. Both are nil until the node is ready.
type Cluster interface {
	GetTime() *pb.CommandTime
	GetSettings() *pb.Settings
	GetSettledUptime() int64
	CheckAnswer(key keys.RangeKey, generation uint64, needsLease bool) error
}

// Controller is the part of *metadataclient.Client that the worker uses.
type Controller interface {
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// Options are the dependencies of a Worker.
type Options struct {
	Store *replica.Store
	// Changes is signaled by replica.Options.OnHistoryChange.
	Changes    wakeup.Signal
	Server     *rpc.Server
	Client     *rpc.Client
	Controller Controller
	Cluster    Cluster
	// GetArchivedProgress, if set, returns a progress that the archive has restored for a range that the store leads, or 0.
	GetArchivedProgress func(rangeID uint64) uint64
	Logger              *slog.Logger
}

// waitForNotification also returns after timeout. It returns false once ctx has ended.
func waitForNotification(ctx context.Context, signal wakeup.Signal, timeout time.Duration) bool {
	select {
	case <-signal:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Worker serves the ranges that one store leads.
type Worker struct {
	Options
	witnesses atomic.Pointer[pb.WitnessList]
	// The system range has its own resumer, because the other ranges wait for its controller.
	systemResumer, resumer resumer
	bootWakeup             wakeup.Signal
	tasks                  sync.WaitGroup
}

// New registers the handler of a Worker, which otherwise does nothing until Run.
func New(options Options) *Worker {
	w := &Worker{Options: options, bootWakeup: wakeup.NewSignal()}
	w.systemResumer = resumer{Worker: w, isSystem: true, wakeup: wakeup.NewSignal()}
	w.resumer = resumer{Worker: w, wakeup: wakeup.NewSignal()}
	checkRanges.Handle(options.Server, w.checkLocalRanges)
	return w
}

// Run works until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	w.tasks.Go(func() { w.systemResumer.runResumer(ctx) })
	w.tasks.Go(func() { w.resumer.runResumer(ctx) })
	w.tasks.Go(func() { w.refreshWitnesses(ctx) })
	w.tasks.Go(func() { w.runBootRounds(ctx) })
	for _, queue := range w.Store.ListExemptionQueues() {
		w.tasks.Go(func() { w.runExemptionRounds(ctx, queue) })
	}
	(&publisher{Worker: w}).runPublisher(ctx)
	w.tasks.Wait()
}

// CheckWitness fails unless the storage node at address has witnessed nothing that the system range lacks.
// With isNewNode, a node whose readable disks are empty answers without its other disks.
func (w *Worker) CheckWitness(ctx context.Context, address string, isNewNode bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, history := range w.Store.ListHistories() {
		if !isSystemRange(&history) {
			continue
		}
		request := &pb.WitnessRequest{Claims: []*pb.Claim{history.MakeClaim()}, IsReadOnly: true, IsAdmission: isNewNode}
		response, err := witness.SubmitClaims.Call(ctx, w.Client, address, request)
		if err != nil {
			return object.NewError(object.ServiceUnavailable, "the controller cannot reach storage node %s: %v", address, err)
		}
		if w.reportConflicts(response.Conflicts); len(response.Conflicts) == 0 {
			return nil
		}
	}
	return object.NewError(object.ServiceUnavailable, "the system range has not confirmed the marks of storage node %s", address)
}

func isSystemRange(history *replica.RangeHistory) bool {
	return keys.RangeKey(history.Range.StartKey).GetSpace() == keys.SpaceSystem
}

func (w *Worker) reportConflicts(marks []*pb.Mark) {
	for _, mark := range marks {
		w.Store.ReportConflict(mark)
	}
}

// submitClaims returns the conflicts so far with an error too.
func (w *Worker) submitClaims(ctx context.Context, address string, claims []*pb.Claim, isReadOnly bool) (*pb.WitnessResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	combined := &pb.WitnessResponse{}
	for batch := range slices.Chunk(claims, maxClaimCount) {
		response, err := witness.SubmitClaims.Call(ctx, w.Client, address, &pb.WitnessRequest{Claims: batch, IsReadOnly: isReadOnly})
		if err != nil {
			return combined, err
		}
		combined.Conflicts = append(combined.Conflicts, response.Conflicts...)
		combined.HighestVolumeId, combined.Stamp = response.HighestVolumeId, response.Stamp
	}
	return combined, nil
}

func (w *Worker) fetchWitnesses(ctx context.Context, limit uint32) (*pb.WitnessList, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := w.Controller.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ListWitnesses{ListWitnesses: limit}})
	return response.GetWitnesses(), err
}
