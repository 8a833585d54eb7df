package clusterkey

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/rangestore/rangestore/internal/pb"
)

// A sealed name is the random end of its nonce, the ciphertext and the tag. Its key is that of a write ID, which seals only a few.
const (
	// nameNoncePrefix is where the nonce of a block has its chunk index, and exceeds every index.
	nameNoncePrefix = "\xff\xff\xff\xff"
	nameRandomSize  = 8
)

// sealName uses the spare capacity of additionalData for its result.
func sealName(aead cipher.AEAD, additionalData, name []byte) []byte {
	nonce := binary.BigEndian.AppendUint64(append(additionalData[len(additionalData):], nameNoncePrefix...), rand.Uint64())
	return aead.Seal(nonce[len(nameNoncePrefix):], nonce, name, additionalData)
}

func (k *DataKey) openName(keyID, additionalData, sealed []byte) ([]byte, error) {
	if len(keyID) != aes.BlockSize || len(sealed) < nameRandomSize {
		return nil, fmt.Errorf("a sealed name of %d bytes with a key ID of %d bytes is truncated", len(sealed), len(keyID))
	}
	nonce := append([]byte(nameNoncePrefix), sealed[:nameRandomSize]...)
	return k.NewPartCipher([aes.BlockSize]byte(keyID)).Open(nil, nonce, sealed[nameRandomSize:], additionalData)
}

func appendPartName(destination []byte, owner *pb.ChunkOwner) []byte {
	return append(binary.BigEndian.AppendUint32(destination, owner.PartNumber), owner.ContentId...)
}

// SealOwner replaces the range key of owner by its encrypted form. partCipher is NewPartCipher of the chunk's write ID.
func SealOwner(partCipher cipher.AEAD, owner *pb.ChunkOwner) {
	size := 4 + len(owner.ContentId) + partCipher.NonceSize() + len(owner.RangeKey) + partCipher.Overhead()
	owner.SealedRangeKey = sealName(partCipher, appendPartName(make([]byte, 0, size), owner), owner.RangeKey)
	owner.RangeKey = nil
}

// OpenOwner reverses SealOwner. It fails if any field of the owner, or the write ID, has changed.
func (k *Key) OpenOwner(writeID []byte, sealed *pb.ChunkOwner) (*pb.ChunkOwner, error) {
	partName := appendPartName(nil, sealed)
	rangeKey, err := k.openWithAnyKey(func(dataKey *DataKey) ([]byte, error) {
		return dataKey.openName(writeID, partName, sealed.SealedRangeKey)
	})
	if err != nil {
		return nil, fmt.Errorf("open the owner of write %x: %w", writeID, err)
	}
	return &pb.ChunkOwner{RangeKey: rangeKey, ContentId: sealed.ContentId, PartNumber: sealed.PartNumber}, nil
}

const partRecordPurpose = "part record"

// SealPartRecord returns pb.ShardHeader.sealed_part. partCipher is NewPartCipher of the part's write ID.
func SealPartRecord(partCipher cipher.AEAD, record []byte) []byte {
	size := len(partRecordPurpose) + partCipher.NonceSize() + len(record) + partCipher.Overhead()
	return sealName(partCipher, append(make([]byte, 0, size), partRecordPurpose...), record)
}

// OpenPartRecord reverses SealPartRecord.
func (k *Key) OpenPartRecord(writeID, sealed []byte) ([]byte, error) {
	return k.openWithAnyKey(func(dataKey *DataKey) ([]byte, error) {
		return dataKey.openName(writeID, []byte(partRecordPurpose), sealed)
	})
}

const marksPurpose = "witness marks"

// SealMarks encrypts encoded witness marks, whose spans are object keys. The result begins with a random key ID.
// It uses the first data key, so that any wrapped key on the disks of a starting node opens its marks.
func (k *Key) SealMarks(encoded []byte) []byte {
	keyID := generateBytes(aes.BlockSize)
	aead := k.dataKeys[0].NewPartCipher([aes.BlockSize]byte(keyID))
	return append(keyID, sealName(aead, []byte(marksPurpose), encoded)...)
}

// OpenMarks reverses SealMarks.
func (k *Key) OpenMarks(sealed []byte) ([]byte, error) {
	keyIDSize := min(aes.BlockSize, len(sealed))
	return k.dataKeys[0].openName(sealed[:keyIDSize], []byte(marksPurpose), sealed[keyIDSize:])
}
