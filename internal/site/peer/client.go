// Package peer is the protocol between two sites. A request is a POST of a pb.PeerRequest to an S3 endpoint, with the
// site key as a bearer token, so endpoints are HTTPS or loopback. A failure has a pb.Error as its body.
package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// QueryParameter selects the protocol at an S3 endpoint.
	QueryParameter = "x-site"
	// ContentType distinguishes its responses from those of S3 and of proxies.
	ContentType = "application/x-rangestore-site"
	// MaxMessageSize bounds a request and a response, except for the bytes of parts.
	MaxMessageSize = 8 << 20

	// stallTimeout bounds each wait for a byte of a response. It exceeds maxWaitDuration.
	stallTimeout           = 10 * time.Second
	maxIdleConnectionCount = 1024
	// idleConnectionTimeout is below that of an S3 endpoint.
	idleConnectionTimeout = 15 * time.Second
)

// ErrUnreachable is in the chain of a failure that the peer has not reported itself.
var ErrUnreachable = errors.New("no answer from the site")

// CheckEndpoint fails unless endpoint is a URL to which a site key may be sent.
func CheckEndpoint(endpoint string) error {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Host == "" || parsed.Path != "" && parsed.Path != "/" || parsed.RawQuery != "" || parsed.User != nil {
		return object.NewError(object.InvalidArgument, "endpoint %q is not a URL of the form https://HOST[:PORT]", endpoint)
	}
	isLoopback := parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback()
	if parsed.Scheme != "https" && (parsed.Scheme != "http" || !isLoopback) {
		return object.NewError(object.InvalidArgument, "endpoint %q must use https, or http with a loopback address", endpoint)
	}
	return nil
}

// ParseCertificates returns nil, which selects the system's roots, for an empty PEM text.
func ParseCertificates(encoded []byte) (*x509.CertPool, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(encoded) {
		return nil, object.NewError(object.InvalidArgument, "the CA file has no PEM certificate")
	}
	return pool, nil
}

// Client sends requests to one peer. It is safe for concurrent use.
type Client struct {
	name, siteKey string
	endpointSet
	transport  *http.Transport
	stopProbes context.CancelFunc
}

// NewClient returns a Client for config, whose received key is siteKey.
func NewClient(config *pb.Peer, siteKey string) (*Client, error) {
	roots, err := ParseCertificates(config.CaCertificates)
	if err != nil {
		return nil, err
	}
	c := &Client{name: config.Name, siteKey: siteKey, transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, DisableCompression: true,
		MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleConnectionTimeout,
		TLSHandshakeTimeout: stallTimeout, DialContext: (&net.Dialer{Timeout: stallTimeout}).DialContext,
	}}
	for _, text := range config.Endpoints {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		parsed.Path, parsed.RawQuery = "/", QueryParameter
		c.endpoints = append(c.endpoints, &endpoint{url: parsed.String()})
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.stopProbes, c.sendProbe = cancel, func(probed *endpoint) {
		// A site refuses the empty request after a lookup of its bucket, so an answer shows that the endpoint reaches its cluster.
		if body, err := c.sendRequest(ctx, probed, nil); err == nil {
			body.Close()
		}
	}
	return c, nil
}

// Close ends the probes, and releases the idle connections.
func (c *Client) Close() {
	c.stopProbes()
	c.transport.CloseIdleConnections()
}

// responseBody fails a read that has had no byte for stallTimeout.
type responseBody struct {
	io.ReadCloser
	client   *Client
	endpoint *endpoint
	parent   context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
}

func (b *responseBody) Read(destination []byte) (int, error) {
	b.timer.Reset(stallTimeout)
	count, err := b.ReadCloser.Read(destination)
	if b.timer.Stop(); err != nil && !errors.Is(err, io.EOF) {
		err = b.recordFailure(err)
	}
	return count, err
}

func (b *responseBody) recordFailure(err error) error {
	// The deadline of an exchange is shorter than stallTimeout, so it counts too.
	if !errors.Is(b.parent.Err(), context.Canceled) {
		b.client.recordFailure(b.endpoint, true)
	}
	// The text replaces err, because a reader of the body must not take it for the end of a part.
	return fmt.Errorf("%w %q at %s: %s: %w", ErrUnreachable, b.client.name, b.endpoint.url, err.Error(), object.ServiceUnavailable)
}

func (b *responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// openResponse makes a second attempt if the first gets no answer, and further ones while some endpoints are not avoided.
// After the answer ServiceUnavailable, it tries one other endpoint.
func (c *Client) openResponse(ctx context.Context, request *pb.PeerRequest) (io.ReadCloser, error) {
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	// refusal explains more than a later failure without an answer.
	var refusal error
	for attempt := range len(c.endpoints) + 1 {
		chosen, isAvoided := c.chooseEndpoint(ctx)
		if isAvoided && attempt >= 2 {
			break
		}
		var body io.ReadCloser
		if body, err = c.sendRequest(ctx, chosen, encoded); !errors.Is(err, ErrUnreachable) {
			if !errors.Is(err, object.ServiceUnavailable) || refusal != nil || len(c.endpoints) == 1 {
				return body, err
			}
			refusal = err
		}
		if ctx.Err() != nil {
			break
		}
	}
	return nil, cmp.Or(refusal, err)
}

func (c *Client) sendRequest(ctx context.Context, chosen *endpoint, encoded []byte) (io.ReadCloser, error) {
	body := &responseBody{client: c, endpoint: chosen, parent: ctx}
	ctx, body.cancel = context.WithCancelCause(ctx)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, body.endpoint.url, bytes.NewReader(encoded))
	if err != nil {
		body.cancel(nil)
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.siteKey)
	body.timer = time.AfterFunc(stallTimeout, func() { body.cancel(fmt.Errorf("no byte has arrived for %s", stallTimeout)) })
	// A transport, unlike a client, follows no redirect.
	response, err := c.transport.RoundTrip(request) //nolint:bodyclose // body closes it.
	if body.timer.Stop(); err != nil {
		body.cancel(nil)
		return nil, body.recordFailure(err)
	}
	body.ReadCloser = response.Body
	isOfSite := response.Header.Get("Content-Type") == ContentType
	if isOfSite && response.StatusCode == http.StatusOK {
		c.recordAnswer(chosen)
		return body, nil
	}
	failure := &pb.Error{}
	if err := readMessage(body, failure); !isOfSite {
		return nil, body.recordFailure(fmt.Errorf("the response has status %q, and is not that of a site", response.Status))
	} else if err != nil {
		return nil, err
	}
	if object.Code(failure.Code) == object.ServiceUnavailable {
		c.recordFailure(chosen, false) // The endpoint may be cut off from its own cluster.
	} else {
		c.recordAnswer(chosen)
	}
	return nil, object.NewError(object.Code(SanitizeMessage(failure.Code)), "site %q answers: %s", c.name, SanitizeMessage(failure.Message))
}

// SanitizeMessage bounds the text of a peer, and drops what a terminal would interpret.
func SanitizeMessage(text string) string {
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, fmt.Sprintf("%.2000s", text))
}

// readMessage closes body.
func readMessage(body io.ReadCloser, message interface{ UnmarshalVT([]byte) error }) error {
	defer body.Close()
	encoded, err := io.ReadAll(io.LimitReader(body, MaxMessageSize+1))
	if err != nil {
		return err
	}
	if len(encoded) > MaxMessageSize {
		return object.NewError(object.InvalidRequest, "the message of the site has more than %d bytes", MaxMessageSize)
	}
	if err := message.UnmarshalVT(encoded); err != nil {
		return object.NewError(object.InvalidRequest, "decode the message of the site: %v", err)
	}
	return nil
}

// CallPeer sends any request but read_parts.
func (c *Client) CallPeer(ctx context.Context, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	body, err := c.openResponse(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &pb.PeerResponse{}
	return response, readMessage(body, response)
}
