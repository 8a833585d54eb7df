//go:build !amd64 || purego

package md5lanes

var hasPairs, hasLanes = false, false

func compressLanes(*laneState, *[LaneCount]*byte, int, *[64]uint32) {
	panic("compressLanes is called although hasLanes is false")
}

func compressPair(*[2][4]uint32, *byte, *byte, int, *[64]uint32) {
	panic("compressPair is called although hasPairs is false")
}
