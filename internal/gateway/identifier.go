package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math/rand/v2"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const continuationTokenVersion = 1

// uploadID is a big-endian sequence followed by a nonce. The nonce's last byte holds the upload's
// checksum algorithm and flags, so UploadPart knows them without reading the upload.
type uploadID [object.IDSize]byte

// The flags of an upload ID. One from before cluster version 3 has none.
const (
	// uploadIsEncrypted means that the upload has no part of format 1.
	uploadIsEncrypted    = 0x40
	uploadHasCustomerKey = 0x80
)

func (g *Gateway) newUploadNonce(request *CreateUploadRequest) uint64 {
	nonce := rand.Uint64()<<8 | uint64(request.Checksum.GetAlgorithm()) | uploadIsEncrypted
	if request.CustomerKey != nil {
		nonce |= uploadHasCustomerKey
	}
	return nonce
}

func (id *uploadID) hasFlag(flag byte) bool { return id[len(id)-1]&flag != 0 }

func (id *uploadID) getChecksumAlgorithm() pb.ChecksumAlgorithm {
	return pb.ChecksumAlgorithm(id[len(id)-1] &^ (uploadIsEncrypted | uploadHasCustomerKey))
}

// AppendUploadID appends the text of an upload ID. The texts sort like the IDs.
func AppendUploadID(destination, uploadID []byte) []byte {
	return hex.AppendEncode(destination, uploadID)
}

// parseUploadID reports false for a text that no upload can have.
func parseUploadID(text string) (id uploadID, ok bool) {
	if !decodeHex(id[:], text) {
		return id, false
	}
	return id, checksum.IsKnown(id.getChecksumAlgorithm())
}

// decodeHex reports whether text is the hexadecimal form of exactly len(destination) bytes.
func decodeHex(destination []byte, text string) bool {
	if len(text) != hex.EncodedLen(len(destination)) {
		return false
	}
	_, err := hex.Decode(destination, []byte(text))
	return err == nil
}

// formatContinuationToken encodes a format version, the last key or common prefix, and a CRC, which
// keeps a truncated token from resuming at another key.
func formatContinuationToken(lastKey string) string {
	payload := append([]byte{continuationTokenVersion}, lastKey...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload)))
}

func parseContinuationToken(token string) (lastKey string, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	payloadSize := len(decoded) - crc32.Size
	if err != nil || payloadSize < 1 || crc32.ChecksumIEEE(decoded[:payloadSize]) != binary.BigEndian.Uint32(decoded[payloadSize:]) {
		return "", object.NewError(object.InvalidArgument, "continuation token %.64q was not returned by a listing", token)
	}
	if decoded[0] != continuationTokenVersion {
		return "", object.NewError(object.InvalidArgument, "continuation token has format version %d, expected %d", decoded[0], continuationTokenVersion)
	}
	return string(decoded[1:payloadSize]), nil
}
