package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxHeaderSize limits the request line and the header fields together.
	MaxHeaderSize = 32 << 10
	// DefaultTimeout is the default of Options.Timeout.
	DefaultTimeout = 20 * time.Second
	// progressSize is the number of body bytes that must be transferred within each timeout.
	progressSize = 32 << 10
	idleTimeout  = 2 * time.Minute
)

// Options configures a Server.
type Options struct {
	Handler Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Timeout limits the wait for a request header, and for each 32 KiB of a body.
	Timeout time.Duration
	Logger  *slog.Logger
}

// Server serves HTTP/1.1.
type Server struct {
	options Options
	server  http.Server
}

// New returns a server that is ready for Serve.
func New(options Options) *Server {
	if options.Timeout == 0 {
		options.Timeout = DefaultTimeout
	}
	s := &Server{options: options}
	s.server = http.Server{
		Handler:           http.HandlerFunc(s.serveRequest),
		MaxHeaderBytes:    MaxHeaderSize,
		ReadHeaderTimeout: options.Timeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	return s
}

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if s.options.TLS != nil {
		listener = tls.NewListener(listener, s.options.TLS)
	}
	if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting requests and waits for those in progress. When ctx ends, it closes
// their connections.
func (s *Server) Shutdown(ctx context.Context) error {
	err := s.server.Shutdown(ctx)
	if err != nil {
		_ = s.server.Close()
	}
	return err
}

type exchange struct {
	request    Request
	fields     [16]Field
	writer     http.ResponseWriter
	controller *http.ResponseController
	body       io.Reader
	timeout    time.Duration
	// readCredit is the number of bytes until the read deadline is renewed.
	readCredit int
}

func (s *Server) serveRequest(writer http.ResponseWriter, incoming *http.Request) {
	e := &exchange{writer: writer, controller: http.NewResponseController(writer), body: incoming.Body, timeout: s.options.Timeout}
	header := append(e.fields[:0], Field{"host", incoming.Host})
	for name, values := range incoming.Header {
		name = strings.ToLower(name)
		for _, value := range values {
			header = append(header, Field{name, value})
		}
	}
	for _, encoding := range incoming.TransferEncoding {
		header = append(header, Field{"transfer-encoding", encoding})
	}
	path, rawQuery, _ := strings.Cut(incoming.RequestURI, "?")
	if !strings.HasPrefix(path, "/") {
		path = incoming.URL.EscapedPath()
	}
	e.request = Request{
		Context: incoming.Context(), Method: incoming.Method, Path: path, RawQuery: rawQuery, Header: header,
		ContentLength: incoming.ContentLength, Body: e, RemoteAddress: incoming.RemoteAddr,
	}
	s.options.Handler(e, &e.request)
}

func (e *exchange) Read(destination []byte) (int, error) {
	if e.readCredit <= 0 && e.request.ContentLength != 0 {
		e.readCredit = progressSize
		_ = e.controller.SetReadDeadline(time.Now().Add(e.timeout))
	}
	count, err := e.body.Read(destination)
	e.readCredit -= count
	if errors.Is(err, io.EOF) {
		_ = e.controller.SetReadDeadline(time.Time{})
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = ErrBodyTimeout
	}
	return count, err
}

func (e *exchange) AddHeader(name, value string) {
	header := e.writer.Header()
	header[name] = append(header[name], value)
}

func (e *exchange) WriteHeader(status int, contentLength int64) {
	if status != http.StatusNoContent && status != http.StatusNotModified {
		e.AddHeader("Content-Length", strconv.FormatInt(contentLength, 10))
	}
	e.writer.WriteHeader(status)
}

func (e *exchange) Write(data []byte) (int, error) {
	_ = e.controller.SetWriteDeadline(time.Now().Add(e.timeout * time.Duration(1+len(data)/progressSize)))
	return e.writer.Write(data)
}
