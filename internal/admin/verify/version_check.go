package verify

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// sectionSize is the intended size of the parts that one node checks in sequence.
	sectionSize = 32 << 20
	// minPartCost is the size as which a smaller part counts, because its seek takes as long.
	minPartCost = 512 << 10
)

// versionCheck is the verification of one listed version. Its outcome is final once done is closed.
type versionCheck struct {
	entry     *pb.ListEntry
	versionID string
	done      chan struct{}

	mutex        sync.Mutex
	pendingCount int
	outcome
}

// outcome combines the results of the sections of a version.
type outcome struct {
	// version is nil if it has been deleted.
	version       *pb.Version
	checkedBytes  int64
	hasPlainBytes bool
	// failure is that of the section with the lowest part numbers, which follow failedAfterNumber.
	failure           string
	failedAfterNumber uint32
	// isDeleted is set if any section has found no version, and isReplaced if two have found different null versions.
	isDeleted, isReplaced bool
}

// sectionTask is a section that a node has yet to check.
type sectionTask struct {
	check                   *versionCheck
	afterNumber, lastNumber uint32
	// size is an estimate, with minPartCost.
	size int64
}

// divideVersion returns sections that cover all part numbers. Those of an upload may have gaps, so the last section has no end.
func (c *versionCheck) divideVersion() (tasks []sectionTask) {
	partCount := max(1, c.entry.EtagPartCount)
	partSize := max(minPartCost, c.entry.Size/int64(partCount))
	stepCount := uint32(max(1, sectionSize/partSize))
	for afterNumber := uint32(0); afterNumber < partCount; afterNumber += stepCount {
		tasks = append(tasks, sectionTask{c, afterNumber, afterNumber + stepCount, int64(min(stepCount, partCount-afterNumber)) * partSize})
	}
	tasks[len(tasks)-1].lastNumber, c.pendingCount = math.MaxUint32, len(tasks)
	return tasks
}

// recordResult returns the task that must follow t, if there is one.
func (t sectionTask) recordResult(result *pb.SectionResult) (next sectionTask, hasNext bool) {
	c := t.check
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedBytes, c.hasPlainBytes = c.checkedBytes+result.CheckedBytes, c.hasPlainBytes || result.HasPlainBytes
	c.isDeleted = c.isDeleted || result.Version == nil
	c.isReplaced = c.isReplaced || c.version != nil && result.Version != nil && !bytes.Equal(c.version.ContentId, result.Version.ContentId)
	c.version = cmp.Or(c.version, result.Version)
	if result.Failure != "" && (c.failure == "" || t.afterNumber < c.failedAfterNumber) {
		c.failure, c.failedAfterNumber = result.Failure, t.afterNumber
	}
	if result.NextAfterNumber != 0 {
		t.afterNumber = result.NextAfterNumber
		return t, true
	}
	if c.pendingCount--; c.pendingCount > 0 {
		return sectionTask{}, false
	}
	switch {
	case c.isDeleted:
		c.outcome = outcome{checkedBytes: c.checkedBytes}
	case c.isReplaced:
		c.outcome, c.pendingCount = outcome{}, 1
		return sectionTask{c, 0, math.MaxUint32, maxCheckedSize}, true
	case c.failure == "" && c.checkedBytes != c.version.Size:
		c.failure = fmt.Sprintf("parts hold %d bytes, expected %d", c.checkedBytes, c.version.Size)
	}
	close(c.done)
	return sectionTask{}, false
}
