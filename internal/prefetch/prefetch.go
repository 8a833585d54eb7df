// Package prefetch asks the CPU to load memory into its cache, and has no other effect.
//
// A gateway serves thousands of connections in turn, so a goroutine that resumes finds none of its stack or state in the cache. Each
// first access then waits for memory by itself, while the lines of one prefetch arrive in parallel.
// journal/decisions/gateway-cache-misses.md has the gains.
package prefetch

import "unsafe"

const cacheLineSize = 64

// LoadValue prefetches *value. value may be nil.
func LoadValue[T any](value *T) { loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadTarget prefetches the first two cache lines of what reference points to. It is for a pointer of unknown type, a channel or a closure.
func LoadTarget(reference any) {
	loadRange((*[2]unsafe.Pointer)(unsafe.Pointer(&reference))[1], cacheLineSize+1)
}

// LoadSlice prefetches the elements of values.
func LoadSlice[T any](values []T) {
	loadRange(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}

// LoadStack prefetches calleeSize bytes of the stack below the caller's frame, and callerSize bytes from that frame upward.
// Either may exceed the stack.
func LoadStack(calleeSize, callerSize uintptr) { loadStack(calleeSize, callerSize) }
