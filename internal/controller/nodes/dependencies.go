package nodes

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	Cancel(cause error)
	GetClusterID() uint64
	GetClusterVersion() clusterversion.Version
	GetContext() context.Context
	GetStoreID() uint64
	IsSampled() bool
	LocateSystemRange() *pb.RangeLocation
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
	StartTask(task func())
}

// VolumePlanner is the part of *volumeplanner.Planner that this package uses.
type VolumePlanner interface {
	GetStatus() *pb.VolumeStatus
	CheckDecommission(address string) error
	CheckDiskDrain(address string, diskID uint64) error
	CheckRemoval(address string) error
	AcceptLoss(address string, diskID uint64) (lost []referencescan.LostChunk, lostCount uint64, err error)
}
