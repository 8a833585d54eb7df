package objectstate

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/pb"
)

// Field numbers of VersionDetails.attributes, VersionDetails.checksum and ObjectAttributes.storage_class.
const (
	detailsAttributesField      = 1
	detailsChecksumField        = 2
	attributesStorageClassField = 5
)

// listedDetails is what a listing shows of VersionDetails. Bit 0 marks a composite checksum, bits 1 to 6 hold its
// algorithm, and the higher ones the storage class.
type listedDetails uint32

const storageClassShift = 7

func makeListedDetails(checksum *pb.Checksum, class pb.StorageClass) listedDetails {
	return listedDetails(class)<<storageClassShift | listedDetails(checksum.GetAlgorithm())<<1 | listedDetails(selectFlag(checksum.GetIsComposite(), 1))
}

func getListedDetails(details *pb.VersionDetails) listedDetails {
	return makeListedDetails(details.GetChecksum(), details.GetAttributes().GetStorageClass())
}

func (d listedDetails) copyToEntry(entry *pb.ListEntry) {
	entry.ChecksumAlgorithm, entry.IsChecksumComposite = pb.ChecksumAlgorithm(d%(1<<storageClassShift)>>1), d&1 != 0
	entry.StorageClass = pb.StorageClass(d >> storageClassShift)
}

// decodeListedDetails skips the other fields of encoded VersionDetails, and reuses l.checksum, so it does not allocate.
func (l *lister) decodeListedDetails(details []byte) listedDetails {
	encodedChecksum, _ := protowire.ConsumeBytes(l.findField(details, detailsChecksumField))
	l.checksum = pb.Checksum{Value: l.checksum.Value[:0]}
	l.decodeMessage(&l.checksum, encodedChecksum)
	attributes, _ := protowire.ConsumeBytes(l.findField(details, detailsAttributesField))
	class, _ := protowire.ConsumeVarint(l.findField(attributes, attributesStorageClassField))
	return makeListedDetails(&l.checksum, pb.StorageClass(class))
}

// findField returns the encoded value of a field of message, or nil.
func (l *lister) findField(message []byte, expected protowire.Number) []byte {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if l.checkDecoded(size > 0, "version details", message); size <= 0 {
			break
		}
		if number == expected {
			return message[protowire.SizeTag(number):size]
		}
		message = message[size:]
	}
	return nil
}
