package wakeup

import (
	"context"
	"sync"
)

// TaskGroup runs one task for each key on request, and has a goroutine for a key only meanwhile. The requests that arrive
// during a run cause one further run.
type TaskGroup[Key comparable] struct {
	runTask func(context.Context, Key)
	ctx     context.Context
	stop    context.CancelFunc
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// isRequested has an entry exactly while the key has a goroutine.
	isRequested map[Key]bool
}

// NewTaskGroup returns a group that accepts requests until Run returns.
func NewTaskGroup[Key comparable](runTask func(context.Context, Key)) *TaskGroup[Key] {
	g := &TaskGroup[Key]{runTask: runTask, isRequested: map[Key]bool{}}
	g.ctx, g.stop = context.WithCancel(context.Background())
	return g
}

// Run cancels all tasks once ctx ends, and waits for them.
func (g *TaskGroup[Key]) Run(ctx context.Context) {
	<-ctx.Done()
	g.mutex.Lock()
	g.stop()
	g.mutex.Unlock()
	g.tasks.Wait()
}

// RequestTask makes a run of the task of key begin after the call. It does not block.
func (g *TaskGroup[Key]) RequestTask(key Key) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isRunning := g.isRequested[key]; !isRunning && g.ctx.Err() == nil {
		g.tasks.Go(func() {
			for g.takeRequest(key) {
				g.runTask(g.ctx, key)
			}
		})
	}
	g.isRequested[key] = true
}

func (g *TaskGroup[Key]) takeRequest(key Key) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isRequested[key] || g.ctx.Err() != nil {
		delete(g.isRequested, key)
		return false
	}
	g.isRequested[key] = false
	return true
}
