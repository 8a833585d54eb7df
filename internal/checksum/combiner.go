package checksum

import "github.com/rangestore/rangestore/internal/pb"

// Combiner derives the checksum of an object from those of its parts.
type Combiner struct {
	// algorithm becomes None at a part without a checksum of it.
	algorithm   pb.ChecksumAlgorithm
	isComposite bool
	// value is the concatenated part checksums, or the CRC of the parts so far.
	value []byte
}

// NewCombiner takes the algorithm and type of checksumType, which may be nil. Only the 32-bit CRCs have both types.
func NewCombiner(checksumType *pb.Checksum) Combiner {
	switch algorithm := checksumType.GetAlgorithm(); algorithm {
	case CRC32, CRC32C:
		return Combiner{algorithm: algorithm, isComposite: checksumType.IsComposite}
	default:
		return Combiner{algorithm: algorithm, isComposite: algorithm != CRC64NVME}
	}
}

// AddPart adds the next part, of size bytes.
func (c *Combiner) AddPart(algorithm pb.ChecksumAlgorithm, value []byte, size int64) {
	switch {
	case algorithm != c.algorithm:
		c.algorithm = None
	case c.algorithm == None:
	case c.isComposite || c.value == nil:
		c.value = append(c.value, value...)
	default:
		c.value = crcRings[c.algorithm].appendCombined(c.value[:0], c.value, value, size)
	}
}

// GetChecksum returns nil unless every part has a checksum of the algorithm.
func (c *Combiner) GetChecksum() *pb.Checksum {
	if c.algorithm == None {
		return nil
	}
	combined := &pb.Checksum{Algorithm: c.algorithm, IsComposite: c.isComposite, Value: c.value}
	if c.isComposite {
		hasher := New(c.algorithm)
		hasher.Write(c.value)
		combined.Value = hasher.Sum(nil)
	}
	return combined
}
