package metadata

import (
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

// CommitStamper gives a command the time at which it enters the log. A read of its key that arrives later waits for its
// outcome, and a later leader applies or discards it before serving. So the command takes effect at that time, however long
// the request or the commit has taken.
type CommitStamper struct {
	// GetTime is set before the first proposal. It returns nil while the node has no time.
	GetTime func() *pb.CommitTime
	// GetClusterVersion is set together with GetTime.
	GetClusterVersion func() clusterversion.Version

	mutex sync.Mutex
	// commands holds those that have a stamp and no outcome, by key, oldest first.
	commands map[string][]*stampedCommand
}

type stampedCommand struct {
	stamper  *CommitStamper
	key      string
	receiver replica.ResultReceiver
	// waiters run once this command and all earlier ones of its key have ended.
	waiters []func()
}

// StampCommand implements replica.Stamper.
func (s *CommitStamper) StampCommand(key keys.RangeKey, command []byte, receiver replica.ResultReceiver) ([]byte, replica.ResultReceiver) {
	if key.GetSpace() != keys.SpaceObject || !objectstate.NeedsCommitTime(command, s.GetClusterVersion()) {
		return nil, receiver
	}
	// The command is registered first, so that no read which arrives after its time can pass it.
	stamped := &stampedCommand{stamper: s, key: string(key), receiver: receiver}
	s.mutex.Lock()
	if s.commands == nil {
		s.commands = map[string][]*stampedCommand{}
	}
	s.commands[stamped.key] = append(s.commands[stamped.key], stamped)
	s.mutex.Unlock()
	// Without a time, apply uses that of the sender. Concatenated messages merge. Marshaling into a buffer of the computed size cannot fail.
	suffix, _ := (&pb.Command{CommitTime: s.GetTime()}).MarshalVT()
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
func (s *CommitStamper) TryDeferRead(key keys.RangeKey, startRead func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	commands := s.commands[string(key)]
	if len(commands) == 0 {
		return false
	}
	last := commands[len(commands)-1]
	last.waiters = append(last.waiters, startRead)
	return true
}
