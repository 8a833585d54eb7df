package term

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Store is the part of *replica.Store that the controller uses.
type Store interface {
	GetIdentity() *pb.StoreIdentity
	LocateRange(key keys.RangeKey) (location *pb.RangeLocation, isLeader bool)
	HoldsLeadership(key keys.RangeKey) bool
	Propose(key keys.RangeKey, command []byte, done func(result []byte, err error))
	ReadWithLabel(label admission.Label, key keys.RangeKey, done func(statemachine.View, error))
}

// Term is one period in which a controller is active.
type Term struct {
	store     Store
	logger    *slog.Logger
	id        uint64
	startedAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	// sampled is closed once the term has committed a time sample.
	sampled chan struct{}
	// findFullestDisk may be nil.
	findFullestDisk SpaceSource

	// These are set by Begin.
	clusterID          uint64
	isTimeUnreconciled bool
	decryptKeys        func(...*pb.AccessKey) error

	reads readRounds
	// needsRecords makes the read rounds set State.NodeRecords.
	needsRecords atomic.Bool
	confirmed    atomic.Pointer[State]

	commandSlots *admission.Semaphore
	tenantMemory admission.Usage

	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

// New returns a term that can run tasks. It lasts until ctx ends, or until Cancel or End is called.
func New(ctx context.Context, store Store, logger *slog.Logger) *Term {
	t := &Term{
		store: store, logger: logger, id: object.NewRandomID(), startedAt: time.Now(), sampled: make(chan struct{}),
		reads: readRounds{requested: make(chan struct{}, 1)}, commandSlots: admission.NewSemaphore(admission.CauseMetadata, commandSlotCount, nil),
	}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	return t
}

// Begin commits begin_term, and returns the state of the system range after it. decryptKeys replaces the sealed
// secrets of the access keys in a State by their text.
func (t *Term) Begin(decryptKeys func(...*pb.AccessKey) error) (*pb.SystemState, error) {
	result, err := t.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_BeginTerm{BeginTerm: &pb.Empty{}}})
	if err != nil {
		return nil, err
	}
	t.isTimeUnreconciled = result.State.Recovery.GetIsTimeUnreconciled()
	t.clusterID = t.store.GetIdentity().GetClusterId()
	t.decryptKeys = decryptKeys
	return result.State, nil
}

// GetID returns the random ID that the commands of the term carry.
func (t *Term) GetID() uint64 { return t.id }

// GetClusterID requires Begin.
func (t *Term) GetClusterID() uint64 { return t.clusterID }

// GetStoreID returns the ID of the controller's own store.
func (t *Term) GetStoreID() uint64 { return t.store.GetIdentity().GetStoreId() }

// GetAge returns the time since New.
func (t *Term) GetAge() time.Duration { return time.Since(t.startedAt) }

// GetContext returns a context that ends with the term.
func (t *Term) GetContext() context.Context { return t.ctx }

// Cancel ends the term without waiting for its tasks.
func (t *Term) Cancel(cause error) { t.cancel(cause) }

// IsTimeUnreconciled returns that field of pb.ClusterRecovery. The term ends when it is cleared.
func (t *Term) IsTimeUnreconciled() bool { return t.isTimeUnreconciled }

// LocateSystemRange returns the location that the controller's own store knows, or nil.
func (t *Term) LocateSystemRange() *pb.RangeLocation {
	location, _ := t.store.LocateRange(keys.MakeSystemKey())
	return location
}

// LogAudit records a change that an operator asked for.
func (t *Term) LogAudit(message string, attributes ...any) {
	auditlog.DeriveLogger(t.logger).Info(message, append(attributes, "actor", "cluster-secret")...)
}

// StartTask runs task on a goroutine that End waits for, unless the term has ended.
func (t *Term) StartTask(task func()) {
	t.taskMutex.Lock()
	defer t.taskMutex.Unlock()
	if t.ctx.Err() == nil {
		t.tasks.Go(task)
	}
}

// End ends the term, and waits for its tasks.
func (t *Term) End() {
	t.taskMutex.Lock()
	t.cancel(errors.New("the store does not lead the system range"))
	t.taskMutex.Unlock()
	t.tasks.Wait()
	t.logger.Info("controller term ended", "controller_id", FormatID(t.id), "cause", context.Cause(t.ctx))
}

// SleepFor returns false if the term has ended.
func (t *Term) SleepFor(duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}

// WaitForEvent waits for a receive from event. It fails if ctx or the term ends.
func (t *Term) WaitForEvent(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// waitForStore waits for a proposal or read. Any failure but overload ends the term: the outcome
// may be unknown, and a new term reloads the replicated state.
func (t *Term) waitForStore(done <-chan error) error {
	select {
	case err := <-done:
		if err != nil && !errors.Is(err, object.SlowDown) {
			t.cancel(err)
		}
		return err
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}

// ProposeCommand commits a command of this term to the system range. A rejection is an error.
// A term that has ended proposes nothing: its state is outdated, and the range accepts its ID until the next one begins.
func (t *Term) ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	if err := t.ctx.Err(); err != nil {
		return nil, err
	}
	if err := t.checkSpace(command); err != nil {
		return nil, err
	}
	command.ControllerId = t.id
	encoded, err := clusterversion.EncodeCommand(command, t.getCommandVersion())
	if err != nil {
		return nil, err
	}
	result, done := &pb.SystemResult{}, make(chan error, 1)
	t.store.Propose(keys.MakeSystemKey(), encoded, func(encodedResult []byte, err error) {
		if err == nil {
			err = result.UnmarshalVT(encodedResult)
		}
		if errors.Is(err, clusterversion.ErrUnsupported) || errors.Is(err, clusterversion.ErrNotFinalized) {
			// Parts of a command come from a request, which must not end the term.
			result.Error, err = object.EncodeError(object.NewError(object.NotImplemented, "the controller cannot apply this change: %v", err)), nil
		} else if err == nil && result.IsDeposed {
			err = object.DecodeError(result.Error)
		}
		done <- err
	})
	if err := t.waitForStore(done); err != nil {
		return nil, err
	}
	return result, object.DecodeError(result.Error)
}

// getCommandVersion is clusterversion.Version2 until the term has loaded an initialized cluster. Its first commands
// precede the migration, and must leave the system range readable for the release that wrote it.
func (t *Term) getCommandVersion() clusterversion.Version {
	if state := t.confirmed.Load(); state != nil && state.Config != nil {
		return state.Config.ClusterVersion
	}
	return clusterversion.Version2
}

// ReadView calls read with a linearizable view. After an error, read may still be running.
func (t *Term) ReadView(read func(statemachine.View) error) error {
	return t.ReadViewForOwner(admission.Owner{}, read)
}

// ReadViewForOwner is ReadView in the tenant's share of the readers. It has no deadline, because a failed read ends the term.
func (t *Term) ReadViewForOwner(owner admission.Owner, read func(statemachine.View) error) error {
	done, label := make(chan error, 1), admission.Label{Tenant: owner.Tenant}
	if owner != (admission.Owner{}) {
		label.Class = admission.ClassInteractive
	}
	t.store.ReadWithLabel(label, keys.MakeSystemKey(), func(view statemachine.View, err error) {
		if err == nil {
			err = errors.Join(read(view), view.Iterator.Close())
		}
		done <- err
	})
	return t.waitForStore(done)
}

// FormatID formats a random ID for logs and messages.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }
