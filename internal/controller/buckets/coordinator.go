package buckets

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/controller/timeline"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	AdmitCommand(ctx context.Context, owner admission.Owner, size int) (release func(), _ error)
	GetAge() time.Duration
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	ReadViewForOwner(owner admission.Owner, read func(statemachine.View) error) error
	ReserveMemory(owner admission.Owner, encodedSize int) (release func(), _ error)
	SleepFor(duration time.Duration) bool
	StartTask(task func())
	WaitForEvent(ctx context.Context, event <-chan struct{}) error
}

// Options holds the dependencies of a Coordinator.
type Options struct {
	Term              Term
	Logger            *slog.Logger
	Timeline          *timeline.Timeline
	Directory         *directory.Directory
	Visitor           *directory.Visitor
	ProposeObject     func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error)
	QueryObject       func(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error)
	WaitUntilArchived func(context.Context, *pb.RangeDescriptor) error
	ArchiveRange      func(context.Context, keys.RangeKey) (endKey keys.RangeKey, err error)
	AuditRollback     func(*pb.RollbackRequest, []byte, *pb.Version)
	// OnAccountChange follows each change of a bucket, with its account ID or "".
	OnAccountChange func(accountID string)
}

// Coordinator carries out the changes to buckets, and enforces their quotas.
type Coordinator struct {
	term              Term
	logger            *slog.Logger
	timeline          *timeline.Timeline
	directory         *directory.Directory
	visitor           *directory.Visitor
	proposeObject     func(context.Context, keys.RangeKey, *pb.Command) (*pb.Outcome, error)
	queryObject       func(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error)
	waitUntilArchived func(context.Context, *pb.RangeDescriptor) error
	archiveRange      func(context.Context, keys.RangeKey) (endKey keys.RangeKey, err error)
	auditRollback     func(*pb.RollbackRequest, []byte, *pb.Version)
	onAccountChange   func(accountID string)

	queues bucketQueues
	// largeConfigs bounds the bytes of the large configurations that are being sent to ranges.
	largeConfigs *admission.Semaphore
	rounds       feedclient.RoundReader
	// inheritingIDs has the ID of each bucket for which StartInheritance runs a task.
	inheritingIDs sync.Map
	// haveQuotasChanged makes the quota monitor read the buckets again.
	haveQuotasChanged atomic.Bool
	// limitsMutex keeps the limits of accounts unchanged while it is held exclusively.
	limitsMutex sync.RWMutex
}

// New returns the Coordinator of one term.
func New(options Options) *Coordinator {
	return &Coordinator{
		term:              options.Term,
		logger:            options.Logger,
		timeline:          options.Timeline,
		directory:         options.Directory,
		visitor:           options.Visitor,
		proposeObject:     options.ProposeObject,
		queryObject:       options.QueryObject,
		waitUntilArchived: options.WaitUntilArchived,
		archiveRange:      options.ArchiveRange,
		auditRollback:     options.AuditRollback,
		onAccountChange:   options.OnAccountChange,
		largeConfigs:      admission.NewSemaphore(admission.CauseMetadata, maxLargeConfigsSize, nil),
		rounds:            feedclient.RoundReader{Client: feedclient.Client{Query: options.QueryObject}},
	}
}

// proposeForOwner commits command in the turn of owner. size is that of the records which it reads or writes.
func (c *Coordinator) proposeForOwner(owner admission.Owner, size int, command *pb.SystemCommand) (*pb.SystemResult, error) {
	release, err := c.term.AdmitCommand(c.term.GetContext(), owner, size)
	if err != nil {
		return nil, err
	}
	defer release()
	return c.term.ProposeCommand(command)
}
