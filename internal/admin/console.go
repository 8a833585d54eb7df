package admin

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

//go:embed console
var consoleFiles embed.FS

// overview is what the console polls for.
type overview struct {
	*Status
	// Traffic holds the counters of each live gateway, by node name.
	Traffic        map[string]*pb.TrafficReport `json:"traffic"`
	DurationBounds []float64                    `json:"duration_bounds"`
}

func addConsole(mux *http.ServeMux, metadata *metadataclient.Client) {
	files := http.FileServerFS(consoleFiles)
	mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	mux.HandleFunc("GET /console/", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		files.ServeHTTP(writer, request)
	})
	mux.Handle("GET /api/overview", newJSONHandler(func(ctx context.Context) (any, error) {
		status, err := GetStatus(ctx, metadata)
		if err != nil {
			return nil, err
		}
		result := overview{Status: status, Traffic: map[string]*pb.TrafficReport{}, DurationBounds: s3api.GetDurationBounds()}
		for _, node := range status.Cluster.Nodes {
			if node.IsLive && node.Report.Traffic != nil {
				result.Traffic[node.Report.Name] = node.Report.Traffic
			}
		}
		return result, nil
	}))
	mux.Handle("GET /api/ranges", newJSONHandler(func(ctx context.Context) (any, error) {
		return ListRanges(ctx, metadata, keys.GetFullSpan())
	}))
}

func newJSONHandler(getValue func(context.Context) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		value, err := getValue(ctx)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value)
	}
}
