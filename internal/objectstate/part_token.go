package objectstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// The request token of an UploadPart that adds a part number needs no record of its own. It enters the part log with its
// part, and leaves it for a token pack. Each entry repeats the part record, so it outlives the part and the upload. Any other
// outcome, and a later expiry, is an ordinary token record, which takes precedence. See journal/decisions/token-of-a-part.md.

// These select the packed tokens that a lookup examines. Any other value is a part number, which a token ID implies.
const (
	noPartNumber  = 0
	anyPartNumber = endPartNumber
)

// tokenPackSuffixSize covers the kind, the pack number, the upload ID and the number of the first part.
const tokenPackSuffixSize = 1 + partNumberSize + object.IDSize + partNumberSize

// packedToken is an entry of a token pack or of the part log. Its slices alias the encoding.
type packedToken struct {
	number                                uint32
	record, id, fingerprint, declaredBody []byte
	expiry                                int64
}

// appendTokenFields appends what follows the numbered part in a packedToken.
func appendTokenFields(destination []byte, token *pb.RequestToken) []byte {
	destination = binary.AppendUvarint(append(destination, token.Id...), uint64(getTokenExpiry(token)))
	return packed.AppendField(packed.AppendField(destination, token.Fingerprint), token.DeclaredBody)
}

func readPackedToken(d *packed.Decoder) (token packedToken) {
	token.number, token.record = readNumberedPart(d)
	token.id, token.expiry = d.ReadBytes(object.IDSize), int64(d.ReadVarint())
	token.fingerprint, token.declaredBody = d.ReadField(), d.ReadField()
	return token
}

// getToken returns the token of part, and its encoding, which is empty if it has none.
func (b *partBuffer) getToken(part bufferedPart) (token packedToken, encoded []byte) {
	if part.tokenEnd == 0 {
		return packedToken{}, nil
	}
	encoded = b.data[part.tokenStart:part.tokenEnd]
	return readPackedToken(&packed.Decoder{Data: encoded}), encoded
}

// expandToken returns the ordinary record that equals token.
func (r *reader) expandToken(token packedToken) *pb.OutcomeRecord {
	var part partRecord
	r.decodePart(&part, token.number, token.record)
	stored := part.describePart()
	return &pb.OutcomeRecord{
		ExpiryUptimeUs: token.expiry,
		Fingerprint:    bytes.Clone(token.fingerprint),
		DeclaredBody:   bytes.Clone(token.declaredBody),
		Outcome:        &pb.Outcome{Part: &pb.Part{Number: stored.Number, Size: stored.Size, Md5: stored.Md5, Checksum: stored.Checksum}},
	}
}

// visitTokenPack visits the entries of pack, which follow its latest expiry.
func (r *reader) visitTokenPack(pack []byte, visit func(packedToken)) {
	d := packed.Decoder{Data: pack}
	d.ReadVarint()
	d.ReadVarint()
	for len(d.Data) > 0 && !d.IsMalformed {
		if token := readPackedToken(&d); !d.IsMalformed {
			visit(token)
		}
	}
	r.checkDecoded(!d.IsMalformed, "token pack", pack)
}

// findPackedToken returns the packed token with id that expires last, or nil.
func (r *reader) findPackedToken(key keys.RangeKey, id []byte, partNumber uint32) (record *pb.OutcomeRecord) {
	compareToken := func(token packedToken) {
		if bytes.Equal(token.id, id) && (record == nil || token.expiry > record.ExpiryUptimeUs) {
			record = r.expandToken(token)
		}
	}
	prefix := makeRecordKey(keys.ColumnToken, key, []byte{kindTokenPack})
	if partNumber != anyPartNumber {
		prefix = binary.BigEndian.AppendUint16(prefix, uint16(getPackNumber(partNumber)))
	}
	for _, pack := range r.scanRecords(prefix, keys.GetPrefixEnd(prefix)) {
		r.visitTokenPack(pack, compareToken)
	}
	// Only an open upload has tokens in the log, so most queries need not replay it.
	if r.batch == nil && r.findFirstRecordKey(getKeyBounds(keys.ColumnUpload, key)) == nil {
		return record
	}
	for _, buffer := range r.getPartLog().tokenBuffers[string(key)] {
		parts := buffer.parts
		if partNumber != anyPartNumber {
			index, _ := buffer.searchParts(partNumber)
			parts = parts[index:min(index+1, len(parts))]
		}
		for _, part := range parts {
			if token, encoded := buffer.getToken(part); len(encoded) > 0 {
				compareToken(token)
			}
		}
	}
	return record
}

// writeTokenPacks stores the tokens of buffer in new records, one for each pack number.
func (t *transaction) writeTokenPacks(buffer *partBuffer) {
	for start, end := 0, 0; buffer.hasTokens && start < len(buffer.parts); start = end {
		packNumber := getPackNumber(buffer.parts[start].number)
		end, _ = buffer.searchParts(packNumber + 1)
		parts := buffer.parts[start:end]
		firstIndex := slices.IndexFunc(parts, func(part bufferedPart) bool { return part.tokenEnd != 0 })
		if firstIndex < 0 {
			continue
		}
		var expiry int64
		for _, part := range parts {
			token, _ := buffer.getToken(part)
			expiry = max(expiry, token.expiry)
		}
		t.writeBuffer = protowire.AppendTag(t.writeBuffer[:0], outcomeExpiryField, protowire.VarintType)
		t.writeBuffer = binary.AppendUvarint(t.writeBuffer, uint64(expiry))
		for _, part := range parts {
			t.writeBuffer = append(t.writeBuffer, buffer.data[part.tokenStart:part.tokenEnd]...)
		}
		suffix := binary.BigEndian.AppendUint16(append(make([]byte, 0, tokenPackSuffixSize), kindTokenPack), uint16(packNumber))
		suffix = binary.BigEndian.AppendUint16(append(suffix, buffer.uploadID[:]...), uint16(parts[firstIndex].number))
		t.setRecord(keys.ColumnToken, buffer.key, suffix, t.writeBuffer)
		t.state.TokenWriteCount++
	}
}

// parseTokenPackOwner returns the upload ID in the suffix of a token pack.
func parseTokenPackOwner(suffix []byte) (uploadID identifier, isPack bool) {
	if len(suffix) != tokenPackSuffixSize || suffix[0] != kindTokenPack {
		return identifier{}, false
	}
	return identifier(suffix[1+partNumberSize:][:object.IDSize]), true
}
