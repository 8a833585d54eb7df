package verify

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// callsPerNode calls of up to maxBatchSize bytes keep the readers of a node busy.
	callsPerNode = 4
	maxBatchSize = 4 * sectionSize
	// maxAttemptCount keeps a batch that is slow everywhere from excluding all nodes.
	maxAttemptCount = 2
	// A call times out after minCallTimeout, and the time to read its bytes at minReadRate per second.
	minCallTimeout = 30 * time.Second
	minReadRate    = 8 << 20
	// exclusionTime is how long a node gets no call after one has failed.
	exclusionTime = time.Minute
)

// checkFunction has one process check sections.
type checkFunction func(context.Context, *pb.CheckSectionsRequest) (*pb.CheckSectionsResponse, error)

// dispatcher spreads sections over the storage nodes. A node can only confirm that a section is intact. After any other answer
// the command reads the section itself, so no node makes a version count as damaged or deleted.
type dispatcher struct {
	bucket   string
	bucketID uint64
	nodes    []checkFunction
	local    checkFunction
	// onChecked receives the size of each section that is read.
	onChecked func(int64)

	mutex sync.Mutex
	// callCounts and excludedUntil are indexed like nodes.
	callCounts    []int
	excludedUntil []time.Time
}

// runTasks returns when tasks is closed and all are done or dropped. It drops them once ctx has ended, which cancel must
// cause. It calls that if the command cannot check a section itself.
func (d *dispatcher) runTasks(ctx context.Context, cancel context.CancelCauseFunc, tasks <-chan sectionTask) {
	d.callCounts, d.excludedUntil = make([]int, len(d.nodes)), make([]time.Time, len(d.nodes))
	var workers sync.WaitGroup
	for range max(callsPerNode*len(d.nodes), checkerConcurrency) {
		workers.Go(func() {
			for first := range tasks {
				for batch := fillBatch(first, tasks); len(batch) > 0 && ctx.Err() == nil; {
					var err error
					if batch, err = d.runBatch(ctx, batch); err != nil {
						cancel(err)
					}
				}
			}
		})
	}
	workers.Wait()
}

// fillBatch takes only the tasks that are already waiting.
func fillBatch(first sectionTask, tasks <-chan sectionTask) []sectionTask {
	batch := []sectionTask{first}
	for size := first.size; size < maxBatchSize; {
		select {
		case task, isOpen := <-tasks:
			if !isOpen {
				return batch
			}
			batch, size = append(batch, task), size+task.size
		default:
			return batch
		}
	}
	return batch
}

// runBatch returns the tasks that continue those of batch.
func (d *dispatcher) runBatch(ctx context.Context, batch []sectionTask) (following []sectionTask, _ error) {
	recordResult := func(task sectionTask, result *pb.SectionResult) {
		d.onChecked(result.CheckedBytes)
		if next, hasNext := task.recordResult(result); hasNext {
			following = append(following, next)
		}
	}
	if results := d.callAnyNode(ctx, batch); results != nil {
		var unconfirmed []sectionTask
		for index, task := range batch {
			if results[index].Failure == "" && results[index].Version != nil {
				recordResult(task, results[index])
			} else {
				unconfirmed = append(unconfirmed, task)
			}
		}
		if batch = unconfirmed; len(batch) == 0 {
			return following, nil
		}
	}
	response, err := d.local(ctx, d.makeRequest(batch))
	if err != nil {
		return nil, err
	}
	for index, task := range batch {
		recordResult(task, response.Results[index])
	}
	return following, nil
}

func (d *dispatcher) makeRequest(batch []sectionTask) *pb.CheckSectionsRequest {
	request := &pb.CheckSectionsRequest{Bucket: d.bucket, BucketId: d.bucketID}
	for _, task := range batch {
		request.Sections = append(request.Sections, &pb.VersionSection{Key: task.check.entry.Key, VersionId: task.check.versionID,
			AfterNumber: task.afterNumber, LastNumber: task.lastNumber})
	}
	return request
}

// callAnyNode returns nil if no node has answered.
func (d *dispatcher) callAnyNode(ctx context.Context, batch []sectionTask) []*pb.SectionResult {
	timeout := minCallTimeout
	for _, task := range batch {
		timeout += time.Duration(float64(task.size) / minReadRate * float64(time.Second))
	}
	for attemptCount := 0; attemptCount < maxAttemptCount && ctx.Err() == nil; attemptCount++ {
		index := d.reserveNode()
		if index < 0 {
			break
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := d.nodes[index](callContext, d.makeRequest(batch))
		cancel()
		if d.releaseNode(index, err); err == nil {
			return response.Results
		}
	}
	return nil
}

// reserveNode returns the index of the node with the fewest calls, or -1.
func (d *dispatcher) reserveNode() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	chosen, now := -1, time.Now()
	for index, callCount := range d.callCounts {
		if !now.Before(d.excludedUntil[index]) && (chosen < 0 || callCount < d.callCounts[chosen]) {
			chosen = index
		}
	}
	if chosen >= 0 {
		d.callCounts[chosen]++
	}
	return chosen
}

func (d *dispatcher) releaseNode(index int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.callCounts[index]--; err != nil {
		d.excludedUntil[index] = time.Now().Add(exclusionTime)
	}
}
