package s3source

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/site/importscan"
)

// The requests for a version use the SDK's signer, retry policy and error types, but not its operations, which build a stack of
// middleware for each call. journal/decisions/import-data-path.md has the cost of that.

const (
	// emptyPayloadHash is the SHA-256 of no bytes.
	emptyPayloadHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	// maxDocumentSize bounds the tags or the lock of a version, and an error.
	maxDocumentSize = 64 << 10
)

// versionRequest is a GET or a HEAD of a version.
type versionRequest struct {
	// operation names it in errors.
	operation, method string
	// parameter is an encoded query parameter beside the version ID, or empty.
	parameter string
	// headers has pairs of canonical names and values.
	headers []string
}

// sendRequest returns a successful response, whose body the caller closes.
func (s *Source) sendRequest(ctx context.Context, listed importscan.Version, request versionRequest) (*http.Response, error) {
	for attempt := 1; ; attempt++ {
		response, err := s.sendAttempt(ctx, listed, request)
		if err == nil {
			return response, nil
		}
		delay, delayErr := s.retryer.RetryDelay(attempt, err)
		if attempt == s.retryer.MaxAttempts() || !s.retryer.IsErrorRetryable(err) || delayErr != nil || clock.WaitForDuration(ctx, delay) != nil {
			return nil, fmt.Errorf("%s: %w", request.operation, err)
		}
	}
}

func (s *Source) sendAttempt(ctx context.Context, listed importscan.Version, request versionRequest) (*http.Response, error) {
	address := s.bucketURL
	address.Path += listed.Key
	address.RawPath, address.RawQuery = httpbinding.EscapePath(address.Path, false), request.parameter+"&versionId="+url.QueryEscape(listed.ID)
	signed := (&http.Request{Method: request.method, URL: &address, Host: address.Host, Header: make(http.Header, 8)}).WithContext(ctx)
	signed.Header["X-Amz-Content-Sha256"], signed.Header["User-Agent"] = []string{emptyPayloadHash}, []string{"rangestore"}
	for index := 0; index < len(request.headers); index += 2 {
		signed.Header[request.headers[index]] = request.headers[index+1 : index+2]
	}
	credentials, err := s.config.Credentials.Retrieve(ctx)
	if err == nil {
		// This also gives the query its canonical form.
		err = s.signer.SignHTTP(ctx, credentials, signed, emptyPayloadHash, "s3", s.config.Region, time.Now())
	}
	if err != nil {
		return nil, err
	}
	response, err := s.config.HTTPClient.Do(signed)
	if err != nil {
		return nil, &smithyhttp.RequestSendError{Err: err}
	}
	if response.StatusCode/100 == 2 {
		return response, nil
	}
	// As in the SDK, a response without a document has the text of its status as its code.
	failure := &smithy.GenericAPIError{Code: strings.ReplaceAll(http.StatusText(response.StatusCode), " ", "")}
	_ = decodeDocument(response.Body, "Error", failure)
	return nil, &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}, Err: failure}
}

// decodeDocument reads body to its end, so that its connection is reused, and closes it. The name of the root must end with
// rootName: the API calls a Retention also ObjectLockRetention.
func decodeDocument(body io.ReadCloser, rootName string, document any) error {
	defer body.Close()
	encoded, err := io.ReadAll(io.LimitReader(body, maxDocumentSize))
	if err == nil && len(encoded) == 0 {
		err = errEmptyResponse
	}
	if err != nil {
		return err
	}
	for decoder := xml.NewDecoder(bytes.NewReader(encoded)); ; {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		if root, isRoot := token.(xml.StartElement); isRoot && !strings.HasSuffix(root.Name.Local, rootName) {
			return fmt.Errorf("the document is a %.64q, expected a %s", root.Name.Local, rootName)
		} else if isRoot {
			return decoder.DecodeElement(document, &root)
		}
	}
}

// readDocument decodes a subresource of a version.
func (s *Source) readDocument(ctx context.Context, listed importscan.Version, rootName, subresource string, document any) error {
	request := versionRequest{operation: "GetObject" + rootName, method: http.MethodGet, parameter: subresource}
	response, err := s.sendRequest(ctx, listed, request) //nolint:bodyclose // decodeDocument closes it.
	if err != nil {
		return err
	}
	if err := decodeDocument(response.Body, rootName, document); err != nil {
		return BodyError{fmt.Errorf("%s: %w", request.operation, err)}
	}
	return nil
}

// BodyError is a failure within the body of a response, after which the request has not been repeated.
type BodyError struct{ Cause error }

// Error does not wrap the cause, which a reader could take for the regular end of the body.
func (e BodyError) Error() string { return "read the body: " + e.Cause.Error() }

// markedBody returns a BodyError for every failure.
type markedBody struct{ io.ReadCloser }

func (b markedBody) Read(destination []byte) (int, error) {
	count, err := b.ReadCloser.Read(destination)
	if err != nil && err != io.EOF {
		err = BodyError{err}
	}
	return count, err
}
