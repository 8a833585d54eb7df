package metadata

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

// CommitStamper gives a command the time at which it enters the log. A read or listing of its keys that arrives later waits for its
// outcome, and a later leader applies or discards it before serving. So the command takes effect at that time, however long
// the request or the commit has taken.
type CommitStamper struct {
	// GetTime is set before the first proposal. It is TimeSource.GetTime.
	GetTime func() (stamp *pb.CommitTime, isValid bool)
	// GetClusterVersion is set together with GetTime.
	GetClusterVersion func() clusterversion.Version

	mutex sync.Mutex
	// commands holds those that have a stamp and no outcome, by key, oldest first.
	commands map[string][]*stampedCommand
	// multiKeyCommands holds those of them that can change any key of their range.
	multiKeyCommands []*stampedCommand
}

type stampedCommand struct {
	stamper       *CommitStamper
	key           string
	receiver      replica.ResultReceiver
	listingEffect objectstate.ListingEffect
	// waiters run once this command and all earlier ones of its key have ended.
	waiters []func()
}

// CheckTime returns a retriable error for a change of versions unless the node has a valid time. The sender's time may be
// many attempts old, and an old time of the node may have missed a step.
func (s *CommitStamper) CheckTime(key keys.RangeKey, command []byte) error {
	if key.GetSpace() != keys.SpaceObject || !objectstate.NeedsCommitTime(command) {
		return nil
	}
	// Nodes of the fourth release grant no time.
	stamp, isValid := s.GetTime()
	if isValid || stamp != nil && s.GetClusterVersion() == clusterversion.Version4 || !objectstate.DatesVersions(command) {
		return nil
	}
	return object.NewError(object.ServiceUnavailable, "the node has not received the cluster time in the last %v", clustertime.MaxTimeAge)
}

// StampCommand implements replica.Stamper.
func (s *CommitStamper) StampCommand(key keys.RangeKey, command []byte, receiver replica.ResultReceiver) ([]byte, replica.ResultReceiver) {
	if key.GetSpace() != keys.SpaceObject || !objectstate.NeedsCommitTime(command) {
		return nil, receiver
	}
	// The command is registered first, so that no read which arrives after its time can pass it.
	stamped := &stampedCommand{stamper: s, key: string(key), receiver: receiver, listingEffect: objectstate.GetListingEffect(command)}
	changesSeveralKeys := objectstate.ChangesSeveralKeys(command)
	s.mutex.Lock()
	if changesSeveralKeys {
		s.multiKeyCommands = append(s.multiKeyCommands, stamped)
	}
	if s.commands == nil {
		s.commands = map[string][]*stampedCommand{}
	}
	s.commands[stamped.key] = append(s.commands[stamped.key], stamped)
	s.mutex.Unlock()
	// Only a command that dates no version can get here without a time.
	stamp, _ := s.GetTime()
	// Concatenated messages merge. Marshaling into a buffer of the computed size cannot fail.
	suffix, _ := (&pb.Command{CommitTime: stamp}).MarshalVT()
	return suffix, stamped
}

// ReceiveResult implements replica.ResultReceiver.
func (c *stampedCommand) ReceiveResult(result []byte, err error) {
	waiters := c.stamper.removeCommand(c)
	c.receiver.ReceiveResult(result, err)
	for _, waiter := range waiters {
		// The caller may hold the mutex of the replica.
		go waiter()
	}
}

// removeCommand returns the waiters that no earlier command delays.
func (s *CommitStamper) removeCommand(command *stampedCommand) (waiters []func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.multiKeyCommands = slices.DeleteFunc(s.multiKeyCommands, func(other *stampedCommand) bool { return other == command })
	commands := s.commands[command.key]
	index := slices.Index(commands, command)
	if index == 0 {
		waiters = command.waiters
	} else {
		commands[index-1].waiters = append(commands[index-1].waiters, command.waiters...)
	}
	if len(commands) == 1 {
		delete(s.commands, command.key)
	} else {
		s.commands[command.key] = slices.Delete(commands, index, index+1)
	}
	return waiters
}

// TryDeferRead implements replica.Stamper.
func (s *CommitStamper) TryDeferRead(scope replica.ReadScope, startRead func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	awaited := s.listConflictingCommands(scope)
	if len(awaited) == 0 {
		return false
	}
	var endedCount atomic.Int64
	waiter := func() {
		if endedCount.Add(1) == int64(len(awaited)) {
			startRead()
		}
	}
	for _, command := range awaited {
		command.waiters = append(command.waiters, waiter)
	}
	return true
}

// listConflictingCommands returns the last conflicting command of each key in scope, and the multi-key commands of its range.
func (s *CommitStamper) listConflictingCommands(scope replica.ReadScope) (conflicting []*stampedCommand) {
	for _, command := range s.multiKeyCommands {
		if scope.Range.Contains(keys.RangeKey(command.key)) {
			conflicting = append(conflicting, command)
		}
	}
	if scope.Listed != nil {
		return s.appendListedCommands(conflicting, scope)
	}
	if scope.Scanned == nil {
		if commands := s.commands[string(scope.Key)]; len(commands) > 0 {
			conflicting = append(conflicting, commands[len(commands)-1])
		}
		return conflicting
	}
	for key, commands := range s.commands {
		if scope.Scanned.Contains(keys.RangeKey(key)) && scope.Range.Contains(keys.RangeKey(key)) {
			conflicting = append(conflicting, commands[len(commands)-1])
		}
	}
	return conflicting
}
