package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	objectWorkerCount = 4
	// maxChunkSize is the store's largest chunk.
	maxChunkSize   = 8 << 20
	maxCommonSize  = 1 << 20
	maxObjectDelay = 200 * time.Millisecond
)

// Objects writes objects on both sides of the size from which chunks are
// erasure-coded, and reads them whole and by range.
type Objects struct {
	*base
	writesDuringRun bool
	mutex           sync.Mutex
	writes          []*history.Operation
}

// NewObjects returns the workload. Unless writesDuringRun is set, Run only reads what WriteObjects wrote.
func NewObjects(config Config, writesDuringRun bool) *Objects {
	return &Objects{base: newBase("objects", config), writesDuringRun: writesDuringRun}
}

// WriteObjects writes count objects, of which the first has two chunks.
func (o *Objects) WriteObjects(count int) {
	var group sync.WaitGroup
	for workerIndex := range objectWorkerCount {
		w := o.newWorker(workerIndex + int(o.client.GetWriteCount()))
		group.Go(func() {
			for index := workerIndex; index < count; index += objectWorkerCount {
				o.writeObject(w, index == 0)
			}
		})
	}
	group.Wait()
}

func (o *Objects) writeObject(w *worker, hasTwoChunks bool) {
	content := o.newContent(smallObjectSize + w.random.IntN(maxCommonSize>>selectRandom(w.random, 0, 0, 4)))
	if hasTwoChunks {
		content.Size += maxChunkSize
	}
	o.writeContent(w.index, content)
}

// WriteObject writes one object of the given size, with the affinity 0.
func (o *Objects) WriteObject(size int) *history.Operation {
	return o.writeContent(0, o.newContent(size))
}

func (o *Objects) writeContent(affinity int, content history.Content) *history.Operation {
	write := o.client.Send(affinity, history.Request{Kind: history.PutObject, Bucket: o.bucket, Key: fmt.Sprintf("object-%d", content.ID), Content: content})
	if write.Response.IsSuccess() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.writes = append(o.writes, write)
	}
	return write
}

// ListSizes returns the size of each acknowledged version that was not deleted.
func (o *Objects) ListSizes() (sizes []int) {
	for _, content := range o.ListContents() {
		sizes = append(sizes, content.Size)
	}
	return sizes
}

// DeleteRandomObject deletes a version that was written, unless there is none. It must not run concurrently with itself.
func (o *Objects) DeleteRandomObject(random *rand.Rand) {
	o.mutex.Lock()
	if len(o.writes) == 0 {
		o.mutex.Unlock()
		return
	}
	index := random.IntN(len(o.writes))
	request := newVersionRead(o.writes[index])
	o.writes, request.Kind = slices.Concat(o.writes[:index], o.writes[index+1:]), history.DeleteObject
	o.mutex.Unlock()
	o.client.Send(0, request)
}

// Run implements Workload.
func (o *Objects) Run(ctx context.Context) {
	o.runWorkers(ctx, objectWorkerCount, func(w *worker) {
		time.Sleep(w.getRandomDuration(maxObjectDelay))
		if o.writesDuringRun && w.random.IntN(8) == 0 {
			o.writeObject(w, w.random.IntN(50) == 0)
		}
		o.readObject(w)
	})
}

func (o *Objects) readObject(w *worker) {
	o.mutex.Lock()
	writes := o.writes
	o.mutex.Unlock()
	if len(writes) == 0 {
		return
	}
	write := selectRandom(w.random, writes...)
	read := newVersionRead(write)
	if w.random.IntN(2) == 0 {
		read.Content, read.Offset = write.Request.Content, w.random.IntN(write.Request.Content.Size)
		read.Length = 1 + w.random.IntN(read.Content.Size-read.Offset)
	}
	w.sendRequest(read)
}

// SendBurst sends one attempt of an 8 MiB PUT on each of connectionCount
// connections at once, and calls onResponse for each when it ends.
func (o *Objects) SendBurst(ctx context.Context, connectionCount int, onResponse func(*history.Operation)) {
	content := o.newContent(maxChunkSize)
	body := content.Generate()
	var group sync.WaitGroup
	for index := range connectionCount {
		group.Go(func() {
			onResponse(o.client.SendOnce(ctx, index, history.Request{Kind: history.PutObject, Bucket: o.bucket,
				Key: fmt.Sprintf("burst-%d-%d", content.ID, index), Content: content}, body))
		})
	}
	group.Wait()
}
