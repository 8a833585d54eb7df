package httpserver

import (
	"bufio"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// headerParser holds the buffer in which a connection assembles its request headers.
type headerParser struct{ block []byte }

// framing is what a request header says about the connection.
type framing struct{ expectsContinue, closesConnection bool }

func newSyntaxError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformedRequest, fmt.Sprintf(format, arguments...))
}

// readHeader reads the request line and the header fields into request, with one allocation.
func (p *headerParser) readHeader(reader *bufio.Reader, request *Request) (framing, error) {
	if err := p.readBlock(reader); err != nil {
		return framing{}, err
	}
	requestLine, fieldLines, _ := strings.Cut(string(p.block), "\n")
	isHTTP10, err := parseRequestLine(requestLine, request)
	if err != nil {
		return framing{}, err
	}
	request.Header = request.Header[:0]
	for line := range strings.Lines(fieldLines) {
		if len(request.Header) == MaxFieldCount {
			return framing{}, fmt.Errorf("%w: more than %d fields", ErrHeaderTooLarge, MaxFieldCount)
		}
		name, value, _ := strings.Cut(line[:len(line)-1], ":")
		request.Header = append(request.Header, Field{name, trimSpace(value)})
	}
	return parseFraming(request, isHTTP10)
}

// readBlock reads up to the blank line. It leaves validated lines in p.block, each ended by "\n",
// with field names in lower case.
func (p *headerParser) readBlock(reader *bufio.Reader) error {
	p.block = p.block[:0]
	for lineStart, totalSize := 0, 0; ; {
		fragment, err := reader.ReadSlice('\n')
		if totalSize += len(fragment); totalSize > MaxHeaderSize {
			return fmt.Errorf("%w: more than %d bytes", ErrHeaderTooLarge, MaxHeaderSize)
		}
		p.block = append(p.block, fragment...)
		if errors.Is(err, bufio.ErrBufferFull) {
			continue
		} else if err != nil {
			return err
		}
		line := p.block[lineStart : len(p.block)-1]
		if len(line) > 0 && line[len(line)-1] == '\r' {
			line = line[:len(line)-1]
		}
		if len(line) == 0 {
			// Blank lines before the request line are skipped.
			if p.block = p.block[:lineStart]; lineStart > 0 {
				return nil
			}
			continue
		}
		if err := normalizeLine(line, lineStart > 0); err != nil {
			return err
		}
		p.block = append(p.block[:lineStart+len(line)], '\n')
		lineStart = len(p.block)
	}
}

func normalizeLine(line []byte, isField bool) error {
	index := 0
	if isField {
		for ; index < len(line) && lowerCaseTokens[line[index]] != 0; index++ {
			line[index] = lowerCaseTokens[line[index]]
		}
		if index == 0 || index == len(line) || line[index] != ':' {
			return newSyntaxError("a header line does not start with a name and a colon")
		}
	}
	for _, character := range line[index:] {
		if character < ' ' && character != '\t' || character == 0x7F {
			return newSyntaxError("the header contains the control character %#x", character)
		}
	}
	return nil
}

func trimSpace(text string) string {
	for text != "" && text[0] <= ' ' {
		text = text[1:]
	}
	for text != "" && text[len(text)-1] <= ' ' {
		text = text[:len(text)-1]
	}
	return text
}

func parseRequestLine(line string, request *Request) (isHTTP10 bool, err error) {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if !IsToken(method) || target == "" || version != "HTTP/1.1" && version != "HTTP/1.0" {
		return false, newSyntaxError("the request line must be METHOD TARGET HTTP/1.1")
	}
	request.Method = method
	request.Path, request.RawQuery, _ = strings.Cut(target, "?")
	if target[0] != '/' {
		// Proxies may send the absolute form.
		absolute, err := url.ParseRequestURI(target)
		if err != nil || absolute.Host == "" {
			return false, newSyntaxError("the request target must be a path or an absolute URL")
		}
		request.Path = "/" + strings.TrimPrefix(absolute.EscapedPath(), "/")
	}
	return version == "HTTP/1.0", nil
}

// parseFraming refuses every header that a proxy could take to mean a different body length.
func parseFraming(request *Request, isHTTP10 bool) (framing, error) {
	result := framing{closesConnection: isHTTP10}
	var hasLength, isChunked bool
	hostCount := 0
	request.ContentLength = 0
	for _, field := range request.Header {
		switch field.Name {
		case "host":
			hostCount++
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || hasLength && int64(length) != request.ContentLength {
				return result, newSyntaxError("Content-Length must be one non-negative integer")
			}
			request.ContentLength, hasLength = int64(length), true
		case "transfer-encoding":
			if isChunked || isHTTP10 || !strings.EqualFold(field.Value, "chunked") {
				return result, newSyntaxError("the only supported Transfer-Encoding is chunked, in HTTP/1.1")
			}
			isChunked = true
		case "connection":
			result.closesConnection = result.closesConnection || strings.Contains(strings.ToLower(field.Value), "close")
		case "expect":
			result.expectsContinue = !isHTTP10 && strings.EqualFold(field.Value, "100-continue")
		}
	}
	if hostCount > 1 || hostCount == 0 && !isHTTP10 {
		return result, newSyntaxError("the request requires exactly one Host header")
	}
	if isChunked {
		// With both headers, RFC 9112 lets the encoding decide, and requires closing the connection.
		request.ContentLength, result.closesConnection = -1, result.closesConnection || hasLength
	}
	return result, nil
}
