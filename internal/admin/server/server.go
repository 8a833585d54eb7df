// Package server serves the operator's HTTP pages of each node, and the local status of a metadata node.
//
// Invariants:
//
//  1. No HTTP page serves object bytes or secrets, or changes any state but routing hints.
//  2. Every page but the metrics and the health probes requires the admin token or a signature.
package server

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	probeTimeout  = 5 * time.Second
	headerTimeout = 10 * time.Second
)

// Member is what the node knows of its cluster from heartbeats, also while no controller answers.
type Member interface {
	GetWall() (microseconds int64, isKnown bool)
	GetClusterVersion() clusterversion.Version
	GetContacts() *pb.Contacts
}

// Options configure a node's admin pages.
type Options struct {
	NodeName string
	// Credentials give the HTTP basic authentication passwords, and the keys that verify the requests of SendContacts.
	Credentials *rpc.Credentials
	Metadata    *metadataclient.Client
	Member      Member
	Transport   *rpc.Client
	IsReady     func() bool
	// AwaitsWitnessSet reports whether a storage node has yet to be added to the witness set. It may be nil.
	AwaitsWitnessSet func() bool
	// JoinAddresses are asked for a diagnosis when the controller does not answer.
	JoinAddresses []string
	// Stopping is closed when a graceful stop begins.
	Stopping <-chan struct{}
	// IsController selects the one node that exports the metrics of the whole cluster.
	IsController func() bool
	S3Metrics    prometheus.Gatherer
	Logger       *slog.Logger
}

// NewServer returns the admin HTTP server of one node.
func NewServer(options Options) *http.Server {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), clusterCollector{options})
	private := http.NewServeMux()
	addConsole(private, &admin.Client{Transport: options.Transport, Metadata: options.Metadata, JoinAddresses: options.JoinAddresses}, options.Member)
	addTokenAPI(private, options.Metadata, options.Transport)
	private.HandleFunc("GET /debug/pprof/", pprof.Index)
	private.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	private.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	public := http.NewServeMux()
	public.Handle("/", requireToken(options.Credentials, private))
	public.HandleFunc("POST "+contactsPath, options.receiveContacts)
	public.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{registry, options.S3Metrics}, promhttp.HandlerOpts{}))
	public.Handle("GET /health/live", newProbe(func(context.Context) error { return nil }))
	public.Handle("GET /health/ready", newProbe(func(context.Context) error { return options.checkReadiness() }))
	public.Handle("GET /health/safe-to-stop", options.newStopProbe("node "+options.NodeName,
		&pb.ControlRequest{Operation: &pb.ControlRequest_CheckSafeToStop{CheckSafeToStop: options.NodeName}}))
	public.Handle("GET /health/domain-safe-to-stop", options.newStopProbe("the failure domain of node "+options.NodeName,
		&pb.ControlRequest{Operation: &pb.ControlRequest_CheckDomainSafeToStop{CheckDomainSafeToStop: options.NodeName}}))
	return &http.Server{Handler: public, ReadHeaderTimeout: headerTimeout, ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug)}
}

// newStopProbe passes if the controller answers request with a safe result. subject names what would stop.
func (o *Options) newStopProbe(subject string, request *pb.ControlRequest) http.Handler {
	return newProbe(func(ctx context.Context) error {
		response, err := o.Metadata.CallController(ctx, request.CloneVT())
		if err != nil || response.StopSafety.GetIsSafe() {
			return err
		}
		message := "stopping " + subject + " is not safe"
		for _, check := range response.StopSafety.GetChecks() {
			message += "\n" + check.Code + ": " + strings.Join(check.Details, "; ")
		}
		return errors.New(message)
	})
}

func (o *Options) checkReadiness() error {
	select {
	case <-o.Stopping:
		return fmt.Errorf("node %s is stopping", o.NodeName)
	default:
	}
	if !o.IsReady() {
		return fmt.Errorf("node %s has no recent heartbeat response from the controller, a slow network, or no contact with a range's leader", o.NodeName)
	}
	if o.AwaitsWitnessSet != nil && o.AwaitsWitnessSet() {
		return fmt.Errorf("node %s is not in the witness set yet; if that lasts, see `rangestore status`", o.NodeName)
	}
	return nil
}

// newProbe answers 200, or 503 with the error of check.
func newProbe(check func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		if err := check(ctx); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

func requireToken(credentials *rpc.Credentials, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		isPassword := func(token string) bool { return subtle.ConstantTimeCompare([]byte(password), []byte(token)) == 1 }
		if !slices.ContainsFunc(credentials.ListAdminTokens(), isPassword) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="Rangestore"`)
			http.Error(writer, "the password is the output of `rangestore admin-token`", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	}
}
