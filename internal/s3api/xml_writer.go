package s3api

import (
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	xmlDeclaration = `<?xml version="1.0" encoding="UTF-8"?>`
	xmlNamespace   = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

// maxPooledDocumentSize exceeds a full page of ordinary keys.
const maxPooledDocumentSize = 1 << 20

// documentBuffers holds *[]byte. It is separate from the pool of calls, which would otherwise end up
// with a buffer for a whole page in each of thousands of concurrent uploads.
var documentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// xmlWriter builds a response document in a pooled buffer.
type xmlWriter struct {
	bytes  []byte
	pooled *[]byte
	root   string
	// ownerID is that of the bucket, and needs no escaping.
	ownerID string
	// dateText is the formatted date of the last timestamp, whose day since the epoch was dateIndex.
	dateText  [len("2006-01-02T")]byte
	dateIndex int64
}

func (w *xmlWriter) startDocument(root string) {
	w.startPlainDocument(root)
	w.bytes = append(w.bytes[:len(w.bytes)-len(">")], xmlNamespace+">"...)
}

// startPlainDocument starts a document without a namespace.
func (w *xmlWriter) startPlainDocument(root string) {
	if w.pooled == nil {
		w.pooled = documentBuffers.Get().(*[]byte)
		w.bytes = *w.pooled
	}
	w.root, w.bytes = root, append(w.bytes[:0], xmlDeclaration+"\n"...)
	w.openElement(root)
}

func (w *xmlWriter) releaseBuffer() {
	if w.pooled != nil && cap(w.bytes) <= maxPooledDocumentSize {
		*w.pooled = w.bytes
		documentBuffers.Put(w.pooled)
	}
	*w = xmlWriter{}
}

func (w *xmlWriter) finishDocument() []byte {
	w.closeElement(w.root)
	return w.bytes
}

func (w *xmlWriter) writeRaw(markup string) { w.bytes = append(w.bytes, markup...) }

func (w *xmlWriter) openElement(name string) {
	w.bytes = append(append(append(w.bytes, '<'), name...), '>')
}

func (w *xmlWriter) closeElement(name string) {
	w.bytes = append(append(append(w.bytes, "</"...), name...), '>')
}

func (w *xmlWriter) writeText(name, text string) {
	w.openElement(name)
	w.bytes = appendEscaped(w.bytes, text)
	w.closeElement(name)
}

// writeOptionalText omits the element if text is empty.
func (w *xmlWriter) writeOptionalText(name, text string) {
	if text != "" {
		w.writeText(name, text)
	}
}

func (w *xmlWriter) writeInteger(name string, value int64) {
	w.openElement(name)
	w.bytes = strconv.AppendInt(w.bytes, value, 10)
	w.closeElement(name)
}

// writeOptionalInteger omits the element if value is 0.
func (w *xmlWriter) writeOptionalInteger(name string, value uint32) {
	if value != 0 {
		w.writeInteger(name, int64(value))
	}
}

func (w *xmlWriter) writeBoolean(name string, value bool) {
	w.writeText(name, strconv.FormatBool(value))
}

func (w *xmlWriter) writeETag(digest []byte, partCount uint32) {
	w.writeRaw(`<ETag>"`)
	w.bytes = object.AppendETag(w.bytes, digest, partCount)
	w.writeRaw(`"</ETag>`)
}

// writeTime writes a time from the epoch onward with milliseconds. It is several times faster than
// time.AppendFormat, which would otherwise dominate a listing.
func (w *xmlWriter) writeTime(name string, microseconds int64) {
	const millisecondsPerDay = 24 * 60 * 60 * 1000
	milliseconds := max(microseconds, 0) / 1000
	if dateIndex := milliseconds / millisecondsPerDay; dateIndex != w.dateIndex || w.dateText[0] == 0 {
		w.dateIndex = dateIndex
		time.UnixMilli(milliseconds).UTC().AppendFormat(w.dateText[:0], "2006-01-02T")
	}
	clock := uint32(milliseconds % millisecondsPerDay)
	digit := func(unit, base uint32) byte { return '0' + byte(clock/unit%base) }
	w.openElement(name)
	w.bytes = append(append(w.bytes, w.dateText[:]...),
		digit(36_000_000, 10), digit(3_600_000, 10), ':', digit(600_000, 6), digit(60_000, 10), ':',
		digit(10_000, 6), digit(1000, 10), '.', digit(100, 10), digit(10, 10), digit(1, 10), 'Z')
	w.closeElement(name)
}

func (w *xmlWriter) writeOwner(name string) {
	w.openElement(name)
	w.writeOwnerFields()
	w.closeElement(name)
}

func (w *xmlWriter) writeOwnerFields() {
	w.bytes = append(append(append(w.bytes, "<ID>"...), w.ownerID...), "</ID><DisplayName>"...)
	w.bytes = append(append(w.bytes, w.ownerID...), "</DisplayName>"...)
}

// appendEscaped appends text as XML character data. Like S3, it writes control characters as
// character references, although XML 1.0 forbids most; encoding-type=url avoids them.
func appendEscaped[Text string | []byte](destination []byte, text Text) []byte {
	start := 0
	for index := 0; index < len(text); index++ {
		var replacement string
		switch character := text[index]; {
		case character >= utf8.RuneSelf:
			if _, size := utf8.DecodeRuneInString(string(text[index:min(index+utf8.UTFMax, len(text))])); size > 1 {
				index += size - 1
				continue
			}
			replacement = string(utf8.RuneError)
		case character > '>':
			continue
		case character == '<':
			replacement = "&lt;"
		case character == '>':
			replacement = "&gt;"
		case character == '&':
			replacement = "&amp;"
		case character < ' ':
			replacement = "&#" + strconv.Itoa(int(character)) + ";"
		default:
			continue
		}
		destination = append(append(destination, text[start:index]...), replacement...)
		start = index + 1
	}
	return append(destination, text[start:]...)
}

// replaceControlCharacters makes text valid in XML 1.0. It is for echoed values, which clients do
// not use but must be able to parse.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if character < ' ' && character != '\t' && character != '\n' && character != '\r' || character == 0xFFFE || character == 0xFFFF {
			return utf8.RuneError
		}
		return character
	}, text)
}
