package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// The pages through which a node forwards the read-only requests of a TokenClient.
const (
	controlPath   = "/api/control"
	queryPath     = "/api/query"
	usagePath     = "/api/usage"
	diagnosisPath = "/api/diagnosis"

	maxForwardedRequestSize = 64 << 10
	tokenRequestTimeout     = 4 * controllerTimeout
)

var errNotReadOnly = object.NewError(object.AccessDenied, "the admin token allows only status and listings")

func isReadOnlyRequest(request *pb.ControlRequest) bool {
	switch request.Operation.(type) {
	case *pb.ControlRequest_GetStatus, *pb.ControlRequest_GetSettings, *pb.ControlRequest_ListRanges, *pb.ControlRequest_ListAccessKeys:
		return len(request.ProtoReflect().GetUnknown()) == 0
	default:
		return false
	}
}

func isPublicQuery(query *pb.SystemQuery) bool {
	switch query.Operation.(type) {
	case *pb.SystemQuery_GetBucket, *pb.SystemQuery_ListBuckets:
		// The token reads only what the listing commands show, so every option of a query is refused.
		return query.EqualVT(&pb.SystemQuery{Operation: query.Operation})
	default:
		return false
	}
}

func addTokenAPI(mux *http.ServeMux, metadata *metadataclient.Client, transport *rpc.Client) {
	mux.Handle("POST "+controlPath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		if request := (&pb.ControlRequest{}); request.UnmarshalVT(body) == nil && isReadOnlyRequest(request) {
			return metadata.CallController(ctx, request)
		}
		return nil, errNotReadOnly
	}))
	mux.Handle("POST "+queryPath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		if query := (&pb.SystemQuery{}); query.UnmarshalVT(body) == nil && isPublicQuery(query) {
			return metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
		}
		return nil, errNotReadOnly
	}))
	mux.Handle("POST "+usagePath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		request, usage := &pb.RangeRequest{}, &pb.GetUsage{}
		if request.UnmarshalVT(body) == nil && usage.UnmarshalVT(request.Body) == nil {
			if _, _, isObjectKey := keys.RangeKey(request.Key).ParseObjectKey(); isObjectKey {
				return metadata.Query(ctx, request.Key, &pb.Query{Operation: &pb.Query_GetUsage{GetUsage: usage}})
			}
		}
		return nil, errNotReadOnly
	}))
	mux.HandleFunc("POST "+diagnosisPath, func(writer http.ResponseWriter, request *http.Request) {
		client := &Client{Transport: transport, joinAddresses: metadataclient.ListAddresses(metadata.GetContacts())}
		_ = json.NewEncoder(writer).Encode(client.GetPartialStatus(request.Context()))
	})
}

func newForwarder(forward func(context.Context, []byte) (rpc.Message, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxForwardedRequestSize))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), controllerTimeout)
		defer cancel()
		response, err := forward(ctx, body)
		if err != nil {
			status := http.StatusServiceUnavailable
			if errors.Is(err, object.AccessDenied) {
				status = http.StatusForbidden
			} else if errors.Is(err, object.NoSuchBucket) {
				status = http.StatusNotFound
			}
			http.Error(writer, err.Error(), status)
			return
		}
		encoded := make([]byte, response.SizeVT())
		// Marshaling into a buffer of the computed size cannot fail.
		_, _ = response.MarshalToSizedBufferVT(encoded)
		writer.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = writer.Write(encoded)
	}
}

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
	return response, c.postRequest(ctx, controlPath, body, response.UnmarshalVT)
}

// QuerySystem implements Reader for the system range.
func (c *TokenClient) QuerySystem(ctx context.Context, _ keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	body, _ := query.MarshalVT() // Cannot fail: the schema has no required or validated field.
	result := &pb.SystemResult{}
	return result, c.postRequest(ctx, queryPath, body, result.UnmarshalVT)
}

// Query implements Reader for usage queries.
func (c *TokenClient) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if query.GetGetUsage() == nil {
		return nil, errNotReadOnly
	}
	// Marshaling cannot fail: the schema has no required or validated field.
	usage, _ := query.GetGetUsage().MarshalVT()
	body, _ := (&pb.RangeRequest{Key: key, Body: usage}).MarshalVT()
	result := &pb.QueryResult{}
	return result, c.postRequest(ctx, usagePath, body, result.UnmarshalVT)
}

// GetPartialStatus is Client.GetPartialStatus as the node sees it, or nil if that does not answer.
func (c *TokenClient) GetPartialStatus(ctx context.Context) (status *Status) {
	if c.postRequest(ctx, diagnosisPath, nil, func(content []byte) error { return json.Unmarshal(content, &status) }) != nil {
		return nil
	}
	return status
}
