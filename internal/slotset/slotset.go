// Package slotset is a set of the member slots of one volume.
package slotset

import (
	"iter"
	"math/bits"
)

// Set has bit i set for member i of a volume.
type Set uint64

// GetCount returns the number of slots in s.
func (s Set) GetCount() int { return bits.OnesCount64(uint64(s)) }

// HasSlot reports whether slot is in s.
func (s Set) HasSlot(slot int) bool { return s&(1<<slot) != 0 }

// ListSlots yields the slots of s in ascending order.
func (s Set) ListSlots() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros64(uint64(remaining))) {
				return
			}
		}
	}
}
