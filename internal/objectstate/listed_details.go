package objectstate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/pb"
)

// detailsChecksumField is the field number of VersionDetails.checksum.
const detailsChecksumField = 2

// checksumKind is what a listing shows of a checksum: twice its algorithm, plus 1 if it is composite.
type checksumKind byte

func getChecksumKind(value *pb.Checksum) checksumKind {
	return checksumKind(byte(value.GetAlgorithm())<<1 | selectFlag(value.GetIsComposite(), 1))
}

func (k checksumKind) copyToEntry(entry *pb.ListEntry) {
	entry.ChecksumAlgorithm, entry.IsChecksumComposite = pb.ChecksumAlgorithm(k>>1), k&1 != 0
}

// decodeChecksumKind skips the other fields of encoded VersionDetails, and reuses l.checksum, so it does not allocate.
func (l *lister) decodeChecksumKind(details []byte) checksumKind {
	for len(details) > 0 {
		number, _, size := protowire.ConsumeField(details)
		if l.checkDecoded(size > 0, "version details", details); size <= 0 {
			break
		}
		if number == detailsChecksumField {
			encoded, _ := protowire.ConsumeBytes(details[protowire.SizeTag(number):])
			l.checksum = pb.Checksum{Value: l.checksum.Value[:0]}
			l.decodeMessage(&l.checksum, encoded)
			return getChecksumKind(&l.checksum)
		}
		details = details[size:]
	}
	return 0
}
