package volumeplanner

import (
	"context"
	"log/slog"
	"sync"

	"github.com/rangestore/rangestore/internal/wakeup"
)

// runner has the mutex that guards the state, the allocator and the scheduler, and runs their requests without it.
type runner struct {
	records Records
	storage storageClient
	logger  *slog.Logger
	wakeups chan struct{}
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// onLock is called each time the mutex has been taken.
	onLock func()
	// term is the context of Planner.Run, and nil while that is not running.
	term context.Context
}

func (r *runner) runLocked(function func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.onLock()
	function()
}

func (r *runner) wakeLoop() { wakeup.NotifyWaiter(r.wakeups) }

// startTask runs task without the mutex, and then the function that it returns with the mutex.
func (r *runner) startTask(task func(context.Context) (finish func())) {
	ctx := r.term
	if ctx == nil {
		return
	}
	r.tasks.Go(func() {
		if finish := task(ctx); ctx.Err() == nil {
			r.runLocked(finish)
			r.wakeLoop()
		}
	})
}
