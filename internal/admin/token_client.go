package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The pages through which a node forwards the read-only requests of a TokenClient.
const (
	ControlPath   = "/api/control"
	QueryPath     = "/api/query"
	UsagePath     = "/api/usage"
	DiagnosisPath = "/api/diagnosis"

	tokenRequestTimeout = 4 * ControllerTimeout
)

// ErrNotReadOnly refuses a request that the admin token does not allow.
var ErrNotReadOnly = object.NewError(object.AccessDenied, "the admin token allows only status and listings")

// TokenClient reads the state of a cluster through the admin address of one node, with the admin token.
type TokenClient struct{ URL, Token string }

func (c *TokenClient) postRequest(ctx context.Context, path string, body []byte, decode func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, tokenRequestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.SetBasicAuth("rangestore", c.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s: %.500s", c.URL, response.Status, bytes.TrimSpace(content))
	}
	return decode(content)
}

// CallController implements Reader.
func (c *TokenClient) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	body, _ := request.MarshalVT() // Cannot fail: the schema has no required or validated field.
	response := &pb.ControlResponse{}
	return response, c.postRequest(ctx, ControlPath, body, response.UnmarshalVT)
}

// QuerySystem implements Reader for the system range.
func (c *TokenClient) QuerySystem(ctx context.Context, _ keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	body, _ := query.MarshalVT() // Cannot fail: the schema has no required or validated field.
	result := &pb.SystemResult{}
	return result, c.postRequest(ctx, QueryPath, body, result.UnmarshalVT)
}

// Query implements Reader for usage queries.
func (c *TokenClient) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if query.GetGetUsage() == nil {
		return nil, ErrNotReadOnly
	}
	// Marshaling cannot fail: the schema has no required or validated field.
	usage, _ := query.GetGetUsage().MarshalVT()
	body, _ := (&pb.RangeRequest{Key: key, Body: usage}).MarshalVT()
	result := &pb.QueryResult{}
	return result, c.postRequest(ctx, UsagePath, body, result.UnmarshalVT)
}

// GetPartialStatus is Client.GetPartialStatus as the node sees it, or nil if that does not answer.
func (c *TokenClient) GetPartialStatus(ctx context.Context) (status *Status) {
	if c.postRequest(ctx, DiagnosisPath, nil, func(content []byte) error { return json.Unmarshal(content, &status) }) != nil {
		return nil
	}
	return status
}
