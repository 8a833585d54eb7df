package s3api

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	maxXMLDepth        = 16
	maxXMLElementCount = 100_000
	// maxXMLAttributeCount applies to one element. It exceeds the equals signs of the longest valid text.
	maxXMLAttributeCount = 2 * object.MaxKeySize
	byteOrderMark        = "\uFEFF"
)

// xmlElement is a parsed element, without its namespace and attributes.
//
// Its accessors accept a nil receiver, which stands for an absent element. They record the first
// error in the document and go on, so a caller checks getError once, after reading all values.
type xmlElement struct {
	name     string
	text     []byte
	children []*xmlElement
	err      *error
}

// parseXML parses a document whose root element has one of rootNames, or without them any name.
func parseXML(body []byte, rootNames ...string) (*xmlElement, error) {
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	// The decoder allocates all attributes of an element before it returns any. A tag cannot contain "<".
	for markup := range bytes.SplitSeq(body, []byte("<")) {
		if bytes.Count(markup, []byte("=")) > maxXMLAttributeCount {
			return nil, object.NewError(malformedXML, "An element has more than %d attributes or equals signs.", maxXMLAttributeCount)
		}
	}
	decoder := xml.NewDecoder(bytes.NewReader(body))
	isASCII := sync.OnceValue(func() bool {
		return !slices.ContainsFunc(body, func(value byte) bool { return value >= utf8.RuneSelf })
	})
	decoder.CharsetReader = func(charset string, input io.Reader) (io.Reader, error) {
		if strings.EqualFold(charset, "us-ascii") || strings.EqualFold(charset, "utf8") || isASCII() {
			return input, nil
		}
		return nil, errors.New("the document must be in UTF-8 or ASCII")
	}
	document := &xmlElement{err: new(error)}
	stack := []*xmlElement{document}
	for elementCount := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, object.NewError(malformedXML, "The body is not well-formed UTF-8 XML: %.200s.", err.Error())
		}
		parent := stack[len(stack)-1]
		switch token := token.(type) {
		case xml.StartElement:
			if elementCount++; elementCount > maxXMLElementCount || len(stack) > maxXMLDepth {
				return nil, object.NewError(malformedXML, "The document exceeds %d elements or %d levels of nesting.", maxXMLElementCount, maxXMLDepth)
			}
			child := &xmlElement{name: token.Name.Local, err: document.err}
			parent.children, stack = append(parent.children, child), append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			parent.text = append(parent.text, token...)
		case xml.Directive:
			return nil, object.NewError(malformedXML, "Document type declarations are not accepted.")
		}
	}
	if len(document.children) != 1 || document.hasText() {
		return nil, object.NewError(malformedXML, "The body must be one XML element.")
	}
	if len(rootNames) > 0 && !slices.Contains(rootNames, document.children[0].name) {
		return nil, object.NewError(malformedXML, "The body must be one %s element.", rootNames[0])
	}
	return document.children[0], nil
}

func (e *xmlElement) getError() error { return *e.err }

func (e *xmlElement) recordError(code object.Code, format string, arguments ...any) {
	if e != nil && *e.err == nil {
		*e.err = object.NewError(code, format, arguments...)
	}
}

func (e *xmlElement) hasText() bool { return len(bytes.TrimSpace(e.text)) > 0 }

// allowChildren records an error if the element has text, or a child that is not in names.
func (e *xmlElement) allowChildren(names ...string) *xmlElement {
	if e == nil {
		return nil
	}
	if e.hasText() {
		e.recordError(malformedXML, "The element %s must not contain text.", e.name)
	}
	for _, child := range e.children {
		if !slices.Contains(names, child.name) {
			e.recordError(object.NotImplemented, "The element %.64s in %s is not implemented.", child.name, e.name)
		}
	}
	return e
}

func (e *xmlElement) listChildren(name string) []*xmlElement {
	if e == nil {
		return nil
	}
	var matches []*xmlElement
	for _, child := range e.children {
		if child.name == name {
			matches = append(matches, child)
		}
	}
	return matches
}

// getChild returns the only child with the given name, or nil.
func (e *xmlElement) getChild(name string) *xmlElement {
	matches := e.listChildren(name)
	if len(matches) == 0 {
		return nil
	}
	if len(matches) > 1 {
		e.recordError(malformedXML, "The element %s is repeated in %s.", name, e.name)
	}
	return matches[0]
}

func (e *xmlElement) requireChild(name string) *xmlElement {
	child := e.getChild(name)
	if child == nil && e != nil {
		e.recordError(malformedXML, "The element %s requires %s.", e.name, name)
	}
	return child
}

// getText returns the exact text, as keys, prefixes and tags require.
func (e *xmlElement) getText() string {
	if e == nil {
		return ""
	}
	if len(e.children) > 0 {
		e.recordError(malformedXML, "The element %s must contain only text.", e.name)
	}
	return string(e.text)
}

func (e *xmlElement) getTrimmedText() string { return strings.TrimSpace(e.getText()) }

// getInteger returns a value from minimum to maximum, and records rangeCode for any other number.
func (e *xmlElement) getInteger(minimum, maximum int64, rangeCode object.Code) int64 {
	if e == nil {
		return 0
	}
	value, err := strconv.ParseInt(e.getTrimmedText(), 10, 64)
	if err != nil {
		e.recordError(malformedXML, "%s must be an integer, not %.32q.", e.name, e.text)
	} else if value < minimum || value > maximum {
		e.recordError(rangeCode, "%s must be from %d to %d, not %d.", e.name, minimum, maximum, value)
	}
	return value
}

func (e *xmlElement) getBoolean() bool {
	if e == nil {
		return false
	}
	value, err := strconv.ParseBool(e.getTrimmedText())
	if err != nil {
		e.recordError(malformedXML, "%s must be true or false, not %.32q.", e.name, e.text)
	}
	return value
}

// getTime returns microseconds since the epoch.
func (e *xmlElement) getTime() int64 {
	if e == nil {
		return 0
	}
	microseconds, ok := parseISOTime(e.getTrimmedText())
	if !ok {
		e.recordError(malformedXML, "%s must be an ISO 8601 time, not %.64q.", e.name, e.text)
	}
	return microseconds
}

// getChoice returns the index of the text in names, whose first entry is the empty name of an absent element.
func (e *xmlElement) getChoice(names ...string) int {
	if e == nil {
		return 0
	}
	index := slices.Index(names, e.getTrimmedText())
	if index <= 0 {
		e.recordError(malformedXML, "%s must be %s, not %.32q.", e.name, strings.Join(names[1:], " or "), e.text)
		return 0
	}
	return index
}
