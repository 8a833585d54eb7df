//go:build !purego

package md5lanes

import "golang.org/x/sys/cpu"

// hasPairs allows compressPair, and hasLanes also compressLanes.
var hasPairs, hasLanes = cpu.X86.HasBMI1, cpu.X86.HasBMI1 && cpu.X86.HasAVX512F

// compressLanes adds size bytes of each source to its lane. size is a positive multiple of md5.BlockSize.
//
//go:noescape
func compressLanes(state *laneState, sources *[LaneCount]*byte, size int, constants *[64]uint32)

// compressPair is compressLanes for two sources, in integer registers.
//
//go:noescape
func compressPair(state *[2][4]uint32, first, second *byte, size int, constants *[64]uint32)
