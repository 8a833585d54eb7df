package metadata

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// maxResultDelay is how long the result of a bulk command waits for the others of its batch, so that a slow range delays no other.
const maxResultDelay = 2 * time.Millisecond

// commandBatch collects the results of one pb.CommandBatch.
type commandBatch struct {
	service *service
	reply   rpc.Reply[*pb.CommandResults]

	mutex        sync.Mutex
	unsent       pb.CommandResults
	waitingCount int
	// timer runs while unsent is not empty.
	timer *time.Timer
}

type batchedCommand struct {
	batch *commandBatch
	index uint32
	key   keys.RangeKey
}

// readCommand returns the next command of a pb.CommandBatch that has arrived at arrivedAt.
func readCommand(input *packed.Decoder, arrivedAt time.Time) (label admission.Label, key keys.RangeKey, body []byte) {
	label.Tenant = admission.Tenant(input.ReadVarint())
	label.Deadline = arrivedAt.Add(time.Duration(input.ReadVarint()) * time.Millisecond)
	return label, input.ReadField(), input.ReadField()
}

func (s *service) executeCommands(request *pb.CommandBatch, _ buffer.Slice, reply rpc.Reply[*pb.CommandResults]) {
	batch, input := &commandBatch{service: s, reply: reply}, packed.Decoder{Data: request.Commands}
	count := input.ReadVarint()
	// A command has at least 4 bytes.
	if count == 0 || count > uint64(len(input.Data)/4) {
		reply.Send(nil, object.NewError(object.InvalidArgument, "a batch of %d bytes cannot have %d commands", len(request.Commands), count))
		return
	}
	commands, arrivedAt := make([]batchedCommand, count), time.Now()
	batch.waitingCount, batch.unsent.Results = len(commands), make([]byte, 0, 4*count)
	batch.unsent.Generations = make([]uint64, 0, count)
	for index := range commands {
		label, key, body := readCommand(&input, arrivedAt)
		label.Class, commands[index] = reply.GetLabel().Class, batchedCommand{batch, uint32(index), key}
		if input.IsMalformed {
			commands[index].ReceiveResult(nil, object.NewError(object.InvalidArgument, "command %d of the batch is malformed", index))
		} else {
			s.startCommand(label, key, body, &commands[index])
		}
	}
}

// ReceiveResult implements replica.ResultReceiver.
func (c *batchedCommand) ReceiveResult(result []byte, err error) {
	b := c.batch
	var failure *pb.CommandFailure
	if err != nil {
		failure = &pb.CommandFailure{Index: c.index}
		if failure.Redirect, err = b.service.makeResponse(c.key, nil, err); err != nil {
			failure.Error = object.EncodeError(err)
		}
	}
	b.addResult(c.index, result, b.service.Store.GetGeneration(c.key), failure)
	b.service.contention.unlockKey(c.key)
}

// addResult sends under the mutex, so that the final response is the last one.
func (b *commandBatch) addResult(index uint32, result []byte, generation uint64, failure *pb.CommandFailure) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasEmpty := b.isEmpty()
	if failure != nil {
		b.unsent.Failures = append(b.unsent.Failures, failure)
	} else {
		b.unsent.Results = packed.AppendField(binary.AppendUvarint(b.unsent.Results, uint64(index)), result)
		b.unsent.Generations = append(b.unsent.Generations, generation)
	}
	switch b.waitingCount--; {
	case b.waitingCount == 0:
		if b.timer != nil {
			b.timer.Stop()
		}
		b.reply.Send(&b.unsent, nil)
	case b.reply.GetLabel().Class != admission.ClassBulk:
		b.sendPartialResults()
	case b.timer == nil:
		b.timer = time.AfterFunc(maxResultDelay, b.sendDelayedResults)
	case wasEmpty:
		b.timer.Reset(maxResultDelay)
	}
}

func (b *commandBatch) isEmpty() bool { return len(b.unsent.Results)+len(b.unsent.Failures) == 0 }

func (b *commandBatch) sendDelayedResults() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waitingCount > 0 && !b.isEmpty() {
		b.sendPartialResults()
	}
}

func (b *commandBatch) sendPartialResults() {
	b.reply.SendPartial(&b.unsent)
	b.unsent.Results, b.unsent.Generations, b.unsent.Failures = b.unsent.Results[:0], b.unsent.Generations[:0], nil
}
