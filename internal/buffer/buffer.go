// Package buffer pools reference-counted byte buffers for object bytes.
//
// A buffer's bytes are immutable while it has more than one reference. A holder that never calls
// Release costs only a later allocation.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minClassBits = 10
	maxClassBits = 26
	maxSlackSize = 64 << 10
)

// pools[i] holds buffers of class i.
var pools [minLargeClassBits]sync.Pool

// Buffer is pooled memory with a reference count.
type Buffer struct {
	// Bytes may be shortened by the only holder.
	Bytes          []byte
	memory         []byte
	referenceCount atomic.Int32
}

// GetBuffer returns a buffer of size bytes, at most 64 MiB, with undefined content and one reference.
func GetBuffer(size int) *Buffer {
	class := selectClass(size)
	var pooled *Buffer
	if class >= minLargeClassBits {
		pooled = largeBuffers.takeBuffer(class)
	} else if pooled, _ = pools[class].Get().(*Buffer); pooled == nil {
		pooled = &Buffer{memory: make([]byte, getClassSize(class))}
	}
	pooled.Bytes = pooled.memory[:size]
	pooled.referenceCount.Store(1)
	return pooled
}

// GetCapacity returns the memory that a buffer of size bytes occupies, apart from its slack.
func GetCapacity(size int) int { return 1 << selectClass(size) }

// getClassSize adds slack to a power of two, so that such a number of bytes still fits once it has cipher tags, or has
// been extended to whole blocks.
func getClassSize(class int) int { return 1<<class + min(1<<class/16, maxSlackSize) }

func selectClass(size int) int {
	class := max(minClassBits, bits.Len(uint(size))-1)
	if size > getClassSize(class) {
		class++
	}
	return class
}

func (b *Buffer) getClass() int { return selectClass(len(b.memory)) }

// GetSlice returns all of Bytes as a Slice, without adding a reference.
func (b *Buffer) GetSlice() Slice { return Slice{Bytes: b.Bytes, Owner: b} }

// Retain adds a reference. It does nothing on nil.
func (b *Buffer) Retain() {
	if b != nil {
		b.referenceCount.Add(1)
	}
}

// IsExclusive reports whether the caller's reference is the only one, so that it may change the bytes. It is false on nil.
func (b *Buffer) IsExclusive() bool { return b != nil && b.referenceCount.Load() == 1 }

// Release drops a reference, and pools the buffer after the last. It does nothing on nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch remaining := b.referenceCount.Add(-1); {
	case remaining == 0 && b.getClass() >= minLargeClassBits:
		largeBuffers.putBuffer(b)
	case remaining == 0:
		pools[b.getClass()].Put(b)
	case remaining < 0:
		panic("buffer released more often than retained")
	}
}

// Slice is a part of a Buffer or, with a nil Owner, of ordinary immutable memory.
type Slice struct {
	Bytes []byte
	Owner *Buffer
}

// Release drops one reference to the owner.
func (s Slice) Release() { s.Owner.Release() }
