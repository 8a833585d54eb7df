package httpserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// framing is what a request header says about the connection.
type framing struct{ expectsContinue, closesConnection bool }

func newSyntaxError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformedRequest, fmt.Sprintf(format, arguments...))
}

// readHeader reads the request line and the header fields into request, with one allocation.
func readHeader(source *input, request *Request) (framing, error) {
	block, err := readBlock(source)
	if err != nil {
		return framing{}, err
	}
	line, block := cutLine(block)
	isHTTP10, err := parseRequestLine(line, request)
	if err != nil {
		return framing{}, err
	}
	header := request.Header[:0]
	for block != "" {
		if len(header) == MaxFieldCount {
			return framing{}, fmt.Errorf("%w: more than %d fields", ErrHeaderTooLarge, MaxFieldCount)
		}
		line, block = cutLine(block)
		colonIndex := strings.IndexByte(line, ':')
		header = append(header, Field{line[:colonIndex], trimSpace(line[colonIndex+1:])})
	}
	request.Header, request.IsHTTP10 = header, isHTTP10
	return parseFraming(request, isHTTP10)
}

func cutLine(block string) (line, rest string) {
	end := strings.IndexByte(block, '\n')
	return strings.TrimSuffix(block[:end], "\r"), block[end+1:]
}

// readBlock consumes a header, and returns its validated lines before the blank one, with field names in lower case.
func readBlock(source *input) (string, error) {
	for blockStart, lineStart, scannedSize := 0, 0, 0; ; {
		data := source.unread[:min(len(source.unread), MaxHeaderSize)]
		index := bytes.IndexByte(data[scannedSize:], '\n')
		if index < 0 {
			if scannedSize = len(data); scannedSize == MaxHeaderSize {
				return "", fmt.Errorf("%w: more than %d bytes", ErrHeaderTooLarge, MaxHeaderSize)
			}
			if source.startHeaderWait != nil {
				source.startHeaderWait()
			}
			if err := source.readMore(); err != nil {
				return "", err
			}
			continue
		}
		scannedSize += index + 1
		line := data[lineStart : scannedSize-1]
		if len(line) > 0 && line[len(line)-1] == '\r' {
			line = line[:len(line)-1]
		}
		switch {
		case len(line) > 0:
			if err := normalizeLine(line, lineStart > blockStart); err != nil {
				return "", err
			}
		case lineStart == blockStart:
			// Blank lines before the request line are skipped.
			blockStart = scannedSize
		default:
			block := string(data[blockStart:lineStart])
			source.discardBytes(scannedSize)
			return block, nil
		}
		lineStart = scannedSize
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
	if index = findControlCharacter(line); index >= 0 {
		return newSyntaxError("the header contains the control character %#x", line[index])
	}
	return nil
}

// findControlCharacter returns the index of the first control character other than a tab, or -1.
func findControlCharacter(text []byte) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	index := 0
	for ; index+8 <= len(text); index += 8 {
		// Subtraction sets the high bit of an ASCII byte below a space, and addition that of 0x7F. A false match is harmless.
		word := binary.LittleEndian.Uint64(text[index:])
		if ((word-' '*lowBits)|(word+lowBits)|word)&highBits != 0 {
			break
		}
	}
	for ; index < len(text); index++ {
		if character := text[index]; character < ' ' && character != '\t' || character == 0x7F {
			return index
		}
	}
	return -1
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
