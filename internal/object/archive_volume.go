package object

import "math/rand/v2"

// FirstArchiveVolumeID divides the volume IDs. Those below it are allocated in sequence, and hold object bytes. The others hold
// blobs of the metadata archive, and describe themselves: bit 62, the data count (6 bits), the parity count (6), and 50 random bits.
const FirstArchiveVolumeID = 1 << 62

const archiveDataShift, archiveParityShift, archiveCountMask = 56, 50, 1<<6 - 1

// IsArchiveVolume reports whether a volume holds blobs of the metadata archive.
func IsArchiveVolume(volumeID uint64) bool { return volumeID>>62 == 1 }

// NewArchiveVolumeID returns a random ID for an archive volume. Both counts must be below 64.
func NewArchiveVolumeID(dataCount, parityCount uint32) uint64 {
	return FirstArchiveVolumeID | uint64(dataCount)<<archiveDataShift | uint64(parityCount)<<archiveParityShift |
		rand.Uint64N(1<<archiveParityShift)
}

// GetArchiveCode returns the arguments of NewArchiveVolumeID.
func GetArchiveCode(volumeID uint64) (dataCount, parityCount uint32) {
	return uint32(volumeID >> archiveDataShift & archiveCountMask), uint32(volumeID >> archiveParityShift & archiveCountMask)
}

// HasArchiveSpace reports whether a disk takes blobs. It does long after it refuses all else, because deletions wait for the archive.
func HasArchiveSpace(capacityBytes, availableBytes int64) bool {
	return availableBytes > capacityBytes/1000
}
