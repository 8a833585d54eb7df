package gateway

import (
	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/pb"
)

// defaultPartAlgorithm is computed for a part without SSE-C if neither it nor its upload names an algorithm. As in S3,
// the completion can then name the CRC64NVME of the object.
const defaultPartAlgorithm = checksum.CRC64NVME

// hideDefaultChecksum returns nil for a checksum that no request may have asked for. Clients repeat the checksums that
// they receive in the completion.
func hideDefaultChecksum(sum *pb.Checksum, uploadIDText string) *pb.Checksum {
	if id, _ := parseUploadID(uploadIDText); sum.GetAlgorithm() == defaultPartAlgorithm && id.getChecksumAlgorithm() == checksum.None {
		return nil
	}
	return sum
}
