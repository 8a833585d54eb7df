package s3api

import (
	"math"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
)

const completeRoot = "CompleteMultipartUpload"

// parseCompletedParts parses the body of CompleteMultipartUpload. The markup that SDKs generate takes
// a fast path; anything else, including every error, is left to the general parser.
func parseCompletedParts(content []byte) ([]gateway.CompletedPart, error) {
	parts, ok := scanCompletedParts(string(content))
	if !ok {
		var err error
		if parts, err = decodeCompletedParts(content); err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, object.NewError(malformedXML, "%s must list at least one Part.", completeRoot)
	}
	return parts, nil
}

func decodeCompletedParts(content []byte) ([]gateway.CompletedPart, error) {
	// Like S3, this accepts any name of the root element.
	root, err := parseXML(content)
	if err != nil {
		return nil, err
	}
	names := []string{"PartNumber", "ETag"}
	for _, kind := range checksumKinds {
		names = append(names, kind.element)
	}
	var parts []gateway.CompletedPart
	for _, entry := range root.allowChildren("Part").children {
		entry.allowChildren(names...)
		part := gateway.CompletedPart{
			Number: uint32(entry.requireChild("PartNumber").getInteger(0, math.MaxInt32, object.InvalidArgument)),
			ETag:   strings.Trim(entry.requireChild("ETag").getTrimmedText(), `"`),
		}
		for _, kind := range checksumKinds {
			text := entry.getChild(kind.element).getTrimmedText()
			if text == "" {
				continue
			}
			if part.Checksum != nil {
				entry.recordError(object.InvalidPart, "Part %d has more than one checksum.", part.Number)
			}
			if part.Checksum, err = kind.decodeValue(text); err != nil {
				entry.recordError(object.InvalidPart, "Part %d has the invalid %s %.64q.", part.Number, kind.element, text)
			}
		}
		parts = append(parts, part)
	}
	return parts, root.getError()
}

// partScanner is the unread rest of a document.
type partScanner struct{ rest string }

func scanCompletedParts(content string) ([]gateway.CompletedPart, bool) {
	s := partScanner{content}
	s.skipMarkup(xmlDeclaration)
	if !s.skipMarkup("<"+completeRoot+xmlNamespace+">") && !s.skipMarkup("<"+completeRoot+">") {
		return nil, false
	}
	// 80 bytes is a little less than the shortest markup of a valid part.
	parts := make([]gateway.CompletedPart, 0, min(len(content)/80, object.MaxPartCount))
	for len(parts) < object.MaxPartCount && s.skipMarkup("<Part>") {
		part, ok := s.scanPart()
		if !ok {
			return nil, false
		}
		parts = append(parts, part)
	}
	return parts, s.skipMarkup("</"+completeRoot+">") && s.skipMarkup("") && s.rest == ""
}

func (s *partScanner) scanPart() (part gateway.CompletedPart, ok bool) {
	for !s.skipMarkup("</Part>") {
		name, text, ok := s.scanElement()
		if !ok {
			return part, false
		}
		switch {
		case name == "ETag" && part.ETag == "":
			part.ETag = text
		case name == "PartNumber" && part.Number == 0:
			number, err := strconv.ParseUint(text, 10, 16)
			if part.Number = uint32(number); err != nil || number == 0 {
				return part, false
			}
		default:
			kind := findChecksumByElement(name)
			if kind == nil || part.Checksum != nil {
				return part, false
			}
			if part.Checksum, _ = kind.decodeValue(text); part.Checksum == nil {
				return part, false
			}
		}
	}
	return part, part.Number != 0 && part.ETag != ""
}

// scanElement reads an element whose text is not empty and needs no decoding, apart from an ETag's quotes.
func (s *partScanner) scanElement() (name, text string, ok bool) {
	if !s.skipText("<") {
		return "", "", false
	}
	name = s.scanWord()
	if !s.skipText(">") {
		return "", "", false
	}
	isQuoted := name == "ETag" && s.skipQuote()
	text = s.scanWord()
	return name, text, text != "" && (!isQuoted || s.skipQuote()) && s.skipText("</") && s.skipText(name) && s.skipText(">")
}

// scanWord reads letters, digits and the punctuation of base64.
func (s *partScanner) scanWord() string {
	size := 0
	for size < len(s.rest) && isWordCharacter[s.rest[size]] {
		size++
	}
	word := s.rest[:size]
	s.rest = s.rest[size:]
	return word
}

var isWordCharacter = func() (table [256]bool) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=" {
		table[character] = true
	}
	return table
}()

func (s *partScanner) skipQuote() bool {
	return s.skipText(`"`) || s.skipText("&#34;") || s.skipText("&quot;")
}

func (s *partScanner) skipText(text string) (found bool) {
	s.rest, found = strings.CutPrefix(s.rest, text)
	return found
}

// skipMarkup is skipText after optional white space.
func (s *partScanner) skipMarkup(markup string) bool {
	if s.rest != "" && s.rest[0] <= ' ' {
		s.rest = strings.TrimLeft(s.rest, " \t\r\n")
	}
	return s.skipText(markup)
}
