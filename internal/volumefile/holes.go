package volumefile

import (
	"errors"
	"maps"
	"sync"
)

// maxTrackedExtents bounds a holeTracker. Space that it forgets is returned by a rewrite.
const maxTrackedExtents = 1 << 15

// holeTracker merges the extents of deleted records. A small record contains no whole block, so
// its space can be deallocated only together with that of its neighbors.
type holeTracker struct {
	mutex sync.Mutex
	// endByStart and startByEnd describe the same maximal extents.
	endByStart, startByEnd map[int64]int64
	// pendingStarts holds the extents with blocks that are not deallocated yet.
	pendingStarts map[int64]struct{}
}

func (t *holeTracker) addExtent(start, end int64) {
	if start == end {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endByStart == nil {
		t.endByStart, t.startByEnd, t.pendingStarts = map[int64]int64{}, map[int64]int64{}, map[int64]struct{}{}
	}
	if len(t.endByStart) >= len(t.pendingStarts)+maxTrackedExtents {
		maps.DeleteFunc(t.endByStart, func(start, end int64) bool {
			_, isPending := t.pendingStarts[start]
			if !isPending {
				delete(t.startByEnd, end)
			}
			return !isPending
		})
	}
	if previousStart, ok := t.startByEnd[start]; ok {
		delete(t.startByEnd, start)
		start = previousStart
	}
	if nextEnd, ok := t.endByStart[end]; ok {
		delete(t.endByStart, end)
		delete(t.pendingStarts, end)
		end = nextEnd
	}
	t.endByStart[start], t.startByEnd[end] = end, start
	if alignUp(start) < alignDown(end) {
		t.pendingStarts[start] = struct{}{}
	}
}

// takeHole removes one pending extent and returns its whole blocks.
func (t *holeTracker) takeHole() (offset, length int64, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := range t.pendingStarts {
		delete(t.pendingStarts, start)
		return alignUp(start), alignDown(t.endByStart[start]) - alignUp(start), true
	}
	return 0, 0, false
}

// punchHole deallocates one pending extent, and reports whether there was one.
func (f *memberFile) punchHole() (bool, error) {
	offset, length, ok := f.holes.takeHole()
	if !ok {
		return false, nil
	}
	if err := f.file.PunchHole(offset, length); !errors.Is(err, errors.ErrUnsupported) {
		return true, err
	}
	return true, nil
}

// punchHoles deallocates every pending extent.
func (f *memberFile) punchHoles() (err error) {
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = f.punchHole()
	}
	return err
}
