// Package httpserver is the HTTP/1.1 server under the S3 API. A small request costs it one read,
// one write and one allocation; journal/decisions/http-server.md compares it with net/http. It enforces the
// limits on header size and on stalled transfers.
//
// Invariants:
//
//  1. The request path reaches the handler as it was sent: neither decoded nor normalized.
//  2. A response that is shorter than its declared length ends the connection, so a client never
//     takes it for a complete one.
//  3. A client that is refused before its body was read still receives the response, however slowly it sends that body.
//  4. A client that closes only its sending side is served like any other.
package httpserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
	"unicode"
)

var (
	// ErrBodyTimeout is returned by Request.Body when the client sends nothing for Timeouts.Upload.
	ErrBodyTimeout = errors.New("request body timed out")
	// ErrHeaderTooLarge means that a request exceeds MaxHeaderSize or MaxFieldCount.
	ErrHeaderTooLarge = errors.New("request header too large")
	// ErrMalformedRequest means that a request is not valid HTTP/1.x.
	ErrMalformedRequest = errors.New("malformed HTTP request")
)

// Field is a header field or a decoded query parameter.
type Field struct {
	Name, Value string
}

// Fields is a short list that is searched linearly.
type Fields []Field

// Lookup returns the first value of name.
func (f Fields) Lookup(name string) (value string, found bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Lookup(name)
	return value
}

// HasField reports whether name is present, possibly with an empty value.
func (f Fields) HasField(name string) bool {
	_, found := f.Lookup(name)
	return found
}

// Join returns all values of name, separated by commas.
func (f Fields) Join(name string) string {
	values := make([]string, 0, 4)
	for _, field := range f {
		if field.Name == name {
			values = append(values, field.Value)
		}
	}
	return strings.Join(values, ",")
}

// AppendQuery decodes the parameters of rawQuery and appends them in their original order.
func AppendQuery(parameters Fields, rawQuery string) (Fields, error) {
	isEncoded := strings.IndexByte(rawQuery, '%') >= 0 || strings.IndexByte(rawQuery, '+') >= 0
	for pair := range strings.SplitSeq(rawQuery, "&") {
		if pair == "" {
			continue
		}
		if len(parameters) == MaxFieldCount {
			return parameters, fmt.Errorf("more than %d parameters", MaxFieldCount)
		}
		rawName, rawValue, _ := strings.Cut(pair, "=")
		if !isEncoded {
			parameters = append(parameters, Field{rawName, rawValue})
			continue
		}
		name, err := url.QueryUnescape(rawName)
		if err != nil {
			return parameters, err
		}
		value, err := url.QueryUnescape(rawValue)
		if err != nil {
			return parameters, err
		}
		parameters = append(parameters, Field{name, value})
	}
	return parameters, nil
}

// Request is valid until the handler returns; its strings stay valid afterwards.
type Request struct {
	// Context is canceled when Shutdown gives up, and admission.DisconnectDelay after the client has
	// closed the connection. Behind a TCP proxy that takes twice as long.
	Context context.Context
	Method  string
	// Path and RawQuery are still percent-encoded.
	Path, RawQuery string
	// Header has lower-case names, and includes host and transfer-encoding.
	Header Fields
	// ContentLength is -1 for a body in chunked transfer encoding.
	ContentLength int64
	// Body sends 100 Continue on its first read, if the client expects that.
	Body          io.Reader
	RemoteAddress string
	// IsHTTP10 means that the client knows no chunked encoding, so a response of UnknownLength ends with the connection.
	IsHTTP10 bool
}

// ResponseWriter takes header fields, then one call of WriteHeader, then the body.
type ResponseWriter interface {
	// AddHeader keeps the letter case of name. Control characters in value become spaces.
	AddHeader(name, value string)
	// AddFields adds complete lines, which must not contain text from a client.
	AddFields(lines []byte)
	// WriteHeader ends the header. The body of a response to HEAD is discarded. With UnknownLength, each Write is sent at once.
	WriteHeader(status int, contentLength int64)
	io.Writer
	// WriteWithin is a Write, for a body of known length, that returns a short count if the client takes longer than timeout.
	WriteWithin(data []byte, timeout time.Duration) (int, error)
	// WaitUntilWritable waits for the client, and estimates how many bytes can then be written without waiting.
	WaitUntilWritable() (int, error)
	// ConfirmClient returns at once unless the client has closed at least its sending side. It then probes the client again, and
	// cancels the request's Context if that has gone. After WriteHeader, the handler must write in each ProbeInterval instead.
	ConfirmClient()
	// AbortResponse ends the connection so that the client cannot take a started response for complete.
	AbortResponse()
	// GetTransfer describes the request and its response so far.
	GetTransfer() Transfer
}

// Transfer counts the bytes of both bodies, without those of chunked transfer encoding.
type Transfer struct {
	// ReceivedSize is what the handler has read, and SentSize what it has written to the connection or its buffer.
	ReceivedSize, SentSize int64
	// IsInterrupted means that the connection has failed, or the client has stopped, during one of the bodies.
	IsInterrupted bool
}

// Handler answers one request.
type Handler func(ResponseWriter, *Request)

// IsToken reports whether text is valid as a method or a header name.
func IsToken(text string) bool {
	for index := range len(text) {
		if lowerCaseTokens[text[index]] == 0 {
			return false
		}
	}
	return text != ""
}

// lowerCaseTokens maps the characters of tokens to lower case, and all others to 0.
var lowerCaseTokens = func() (table [256]byte) {
	for _, character := range []byte("abcdefghijklmnopqrstuvwxyz0123456789!#$%&'*+-.^_`|~") {
		table[character], table[unicode.ToUpper(rune(character))] = character, character
	}
	return table
}()
