package objectstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// The request token of an UploadPart that adds a part number needs no record of its own. It enters the part log with its
// part, and leaves it for a token pack. An entry has the part record, so it outlives the part and the upload. Any other
// outcome, and a later expiry, is an ordinary token record, which takes precedence. See journal/decisions/token-of-a-part.md.
//
// From cluster version 6 an entry of a token pack has an empty record while the upload's pack of parts has that record. Only
// writePacks and deleteContent change a pack of parts, and both call inlineTokenRecords first.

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
	// fields is the encoding of all that follows the record.
	fields []byte
}

// appendTokenFields appends what follows the numbered part in a packedToken.
func appendTokenFields(destination []byte, token *pb.RequestToken) []byte {
	destination = binary.AppendUvarint(append(destination, token.Id...), uint64(getTokenExpiry(token)))
	return packed.AppendField(packed.AppendField(destination, token.Fingerprint), token.DeclaredBody)
}

func readPackedToken(d *packed.Decoder) (token packedToken) {
	token.number, token.record = readNumberedPart(d)
	fields := d.Data
	token.id, token.expiry = d.ReadBytes(object.IDSize), int64(d.ReadVarint())
	token.fingerprint, token.declaredBody = d.ReadField(), d.ReadField()
	token.fields = fields[:len(fields)-len(d.Data)]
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

// expandToken returns the ordinary record that equals token, whose record is not empty.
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

// completeTokenPack returns pack with a record in every entry. It must not be called during a scan, nor with the result of a read.
func (r *reader) completeTokenPack(recordKey, pack []byte) []byte {
	key, suffix := r.parseRecordKey(nil, recordKey)
	uploadID, _ := parseTokenPackOwner(suffix)
	var stored *partBuffer
	completed := appendPackExpiry(nil, parseTokenExpiry(pack))
	r.visitTokenPack(pack, func(token packedToken) {
		if len(token.record) == 0 {
			if stored == nil {
				stored = &partBuffer{}
				partSet{reader: r, key: key, contentID: uploadID}.visitRecord(getPackNumber(token.number), func(number uint32, record []byte) bool {
					stored.setPart(number, record)
					return true
				})
			}
			index, found := stored.searchParts(token.number)
			if r.checkDecoded(found, "token pack", pack); !found {
				return
			}
			token.record = stored.getRecord(stored.parts[index])
		}
		completed = append(appendNumberedPart(completed, token.number, token.record), token.fields...)
	})
	return completed
}

// listTokenPacks returns the accepted token packs of key that can have partNumber, which may be anyPartNumber.
func (r *reader) listTokenPacks(key keys.RangeKey, partNumber uint32, accept func(uploadID identifier, pack []byte) bool) (packs recordList) {
	prefix := makeRecordKey(keys.ColumnToken, key, []byte{kindTokenPack})
	suffixStart := len(prefix) - 1
	if partNumber != anyPartNumber {
		prefix = binary.BigEndian.AppendUint16(prefix, uint16(getPackNumber(partNumber)))
	}
	for recordKey, pack := range r.scanRecords(prefix, keys.GetPrefixEnd(prefix)) {
		if uploadID, _ := parseTokenPackOwner(recordKey[suffixStart:]); accept(uploadID, pack) {
			packs.addRecord(recordKey, pack)
		}
	}
	return packs
}

// inlineTokenRecords makes the tokens of an upload independent of its pack with partNumber, which may be anyPartNumber.
func (t *transaction) inlineTokenRecords(key keys.RangeKey, uploadID identifier, partNumber uint32) {
	if t.state.FormatVersion < clusterversion.Version6 {
		return
	}
	packs := t.listTokenPacks(key, partNumber, func(owner identifier, _ []byte) bool { return owner == uploadID })
	for recordKey, pack := range packs.iterateRecords {
		if completed := t.completeTokenPack(recordKey, pack); len(completed) != len(pack) {
			t.setRecord(keys.ColumnToken, key, recordKey[len(recordKey)-tokenPackSuffixSize:], completed)
		}
	}
}

// findPackedToken returns the packed token with id that expires last, or nil.
func (r *reader) findPackedToken(key keys.RangeKey, id []byte, partNumber uint32) (record *pb.OutcomeRecord) {
	compareToken := func(token packedToken) {
		if bytes.Equal(token.id, id) && (record == nil || token.expiry > record.ExpiryUptimeUs) {
			record = r.expandToken(token)
		}
	}
	packs := r.listTokenPacks(key, partNumber, func(_ identifier, pack []byte) (hasID bool) {
		r.visitTokenPack(pack, func(token packedToken) { hasID = hasID || bytes.Equal(token.id, id) })
		return hasID
	})
	for recordKey, pack := range packs.iterateRecords {
		r.visitTokenPack(r.completeTokenPack(recordKey, pack), compareToken)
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

func appendPackExpiry(destination []byte, expiry int64) []byte {
	return binary.AppendUvarint(protowire.AppendTag(destination, outcomeExpiryField, protowire.VarintType), uint64(expiry))
}

// writeTokenPacks stores the tokens of buffer in new records, one for each pack number. The packs already have its parts.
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
		t.writeBuffer = appendPackExpiry(t.writeBuffer[:0], expiry)
		for _, part := range parts {
			// The record of a replaced or removed part follows the token.
			if part.start < part.tokenEnd && t.state.FormatVersion >= clusterversion.Version6 {
				t.writeBuffer = append(appendNumberedPart(t.writeBuffer, part.number, nil), buffer.data[part.end:part.tokenEnd]...)
			} else {
				t.writeBuffer = append(t.writeBuffer, buffer.data[part.tokenStart:part.tokenEnd]...)
			}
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
