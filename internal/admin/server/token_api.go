package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const maxForwardedRequestSize = 64 << 10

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
	mux.Handle("POST "+admin.ControlPath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		if request := (&pb.ControlRequest{}); request.UnmarshalVT(body) == nil && isReadOnlyRequest(request) {
			return metadata.CallController(ctx, request)
		}
		return nil, admin.ErrNotReadOnly
	}))
	mux.Handle("POST "+admin.QueryPath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		if query := (&pb.SystemQuery{}); query.UnmarshalVT(body) == nil && isPublicQuery(query) {
			return metadata.QuerySystem(ctx, keys.MakeSystemKey(), query)
		}
		return nil, admin.ErrNotReadOnly
	}))
	mux.Handle("POST "+admin.UsagePath, newForwarder(func(ctx context.Context, body []byte) (rpc.Message, error) {
		request, usage := &pb.RangeRequest{}, &pb.GetUsage{}
		if request.UnmarshalVT(body) == nil && usage.UnmarshalVT(request.Body) == nil {
			if _, _, isObjectKey := keys.RangeKey(request.Key).ParseObjectKey(); isObjectKey {
				return metadata.Query(ctx, request.Key, &pb.Query{Operation: &pb.Query_GetUsage{GetUsage: usage}})
			}
		}
		return nil, admin.ErrNotReadOnly
	}))
	mux.HandleFunc("POST "+admin.DiagnosisPath, func(writer http.ResponseWriter, request *http.Request) {
		client := &admin.Client{Transport: transport, JoinAddresses: metadataclient.ListAddresses(metadata.GetContacts())}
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
		ctx, cancel := context.WithTimeout(request.Context(), admin.ControllerTimeout)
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
