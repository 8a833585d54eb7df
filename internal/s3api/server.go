// Package s3api translates the S3 REST protocol into calls of package gateway.
//
// Invariants:
//
//  1. A handler runs only for an authenticated request whose principal has the operation's permission. A
//     request that is denied learns nothing about the object, and without a grant or an account not even that the bucket exists.
//  2. A subresource, S3 query parameter, x-amz-* header or XML element that is not implemented is answered with 501.
//     Other query parameters are ignored.
//  3. A request changes nothing unless its whole body has been received and verified.
//  4. An error is sent with status 200 only by a long copy, as in S3. A failed download ends its connection.
package s3api

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/accountapi"
	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/prefetch"
	"github.com/rangestore/rangestore/internal/site/peer"
)

// Cluster supplies access keys, time and settings. The last two are unknown until the node has joined.
type Cluster interface {
	auth.KeyStore
	GetAccessTracker() *accesscache.Tracker
	ConfirmAccessRecords(ctx context.Context) error
	GetWall() (microseconds int64, isKnown bool)
	GetConfirmedWall() int64
	GetTimeSample() *pb.TimeSample
	GetSettings() *pb.Settings
	GetClusterVersion() clusterversion.Version
}

// Options configures a Server.
type Options struct {
	Gateway *gateway.Gateway
	Cluster Cluster
	// Peers answers other sites, and may be nil.
	Peers *peer.Server
	// GetKey returns the cluster key, or nil until the node has it.
	GetKey func() *clusterkey.Key
	// GetUsableBytes returns the size of the objects that still fit in the cluster.
	GetUsableBytes func(context.Context) (int64, error)
	// Domains enables virtual-hosted addressing: the host BUCKET.DOMAIN selects BUCKET. Each is a result of ParseDomain.
	Domains []string
	// CertificateFile and KeyFile enable HTTPS. They are read again when they change.
	CertificateFile, KeyFile string
	Timeouts                 httpserver.Timeouts
	// AuditLogger receives locks, deletions and refusals, and defaults to Logger. AccessLogger, if set, receives every request.
	Logger, AuditLogger, AccessLogger *slog.Logger
	// Limiter is that of Gateway. It, Metrics and Admission may be nil.
	Limiter   *admission.Limiter
	Metrics   prometheus.Registerer
	Admission *admission.Metrics
}

// Server serves the S3 API.
type Server struct {
	gateway        *gateway.Gateway
	limiter        *admission.Limiter
	cluster        Cluster
	peers          *peer.Server
	authenticator  *auth.Authenticator
	tracker        *accesscache.Tracker
	buckets        *accesscache.Cache[string, *authorization.Bucket]
	proxies        trustedProxies
	traffic        trafficTable
	accounts       *accountapi.Service
	capacities     *accesscache.Cache[uint64, cachedCapacity]
	getUsableBytes func(context.Context) (int64, error)
	router         *router
	metrics        *metrics
	http           *httpserver.Server
	scheme         string
	// domains is ordered by descending length, so the most specific one matches first.
	domains                           []string
	logger, auditLogger, accessLogger *slog.Logger
	refusals                          auditlog.RefusalLimiter
	evaluations                       *authorization.EvaluationGate
	// documentMemory counts the bodies and responses above maxUnchargedSize.
	documentMemory   admission.Usage
	admissionMetrics *admission.Metrics
	calls            sync.Pool
	// startedAt lets a request take the monotonic time alone.
	startedAt time.Time
}

// NewServer returns a server that is ready for Serve.
func NewServer(options Options) (*Server, error) {
	s := &Server{
		gateway: options.Gateway, peers: options.Peers, limiter: options.Limiter,
		cluster: options.Cluster, authenticator: auth.NewAuthenticator(options.Cluster, options.GetKey), scheme: "http", startedAt: time.Now(),
		logger: options.Logger, auditLogger: options.AuditLogger, accessLogger: options.AccessLogger, admissionMetrics: options.Admission,
		evaluations: authorization.NewEvaluationGate(runtime.GOMAXPROCS(0), options.Admission),
	}
	if s.auditLogger == nil {
		s.auditLogger = s.logger
	}
	s.tracker = s.cluster.GetAccessTracker()
	s.buckets = accesscache.NewCache[string, *authorization.Bucket](s.tracker, bucketCacheSize)
	s.capacities, s.getUsableBytes = accesscache.NewCache[uint64, cachedCapacity](s.tracker, capacityCacheSize), options.GetUsableBytes
	s.accounts = accountapi.New(s.gateway, s.authenticator, s.tracker)
	s.refusals.Logger = s.auditLogger
	s.calls.New = func() any { return new(call) }
	s.domains = slices.Clone(options.Domains)
	slices.SortFunc(s.domains, func(left, right string) int { return len(right) - len(left) })
	var err error
	if s.metrics, err = newMetrics(options.Metrics); err != nil {
		return nil, err
	}
	s.router = newRouter(s.metrics)
	var descriptorLimit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	httpOptions := httpserver.Options{Handler: s.serveRequest, RefuseRequest: s.refuseRequest, Timeouts: options.Timeouts,
		Limiter: s.limiter, GuessLabel: s.guessLabel, SlowDownDocument: slowDownDocument, AppendRefusalFields: s.appendRefusalFields,
		DescriptorLimit: descriptorLimit.Cur, Logger: s.logger}
	if options.CertificateFile != "" || options.KeyFile != "" {
		certificate, err := loadCertificate(options.CertificateFile, options.KeyFile, s.logger)
		if err != nil {
			return nil, err
		}
		httpOptions.TLS = &tls.Config{GetCertificate: certificate.getCurrent, MinVersion: tls.VersionTLS12}
		s.scheme = "https"
	}
	s.http = httpserver.New(httpOptions)
	return s, nil
}

// GetAuthenticator returns the source of the last uses of access keys.
func (s *Server) GetAuthenticator() *auth.Authenticator { return s.authenticator }

// Serve accepts connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// DisableKeepAlive closes each connection after its next response.
func (s *Server) DisableKeepAlive() { s.http.DisableKeepAlive() }

// Shutdown stops accepting requests, and waits for those in progress until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.refusals.EndWindow()
	return s.http.Shutdown(ctx)
}

func (s *Server) serveRequest(response httpserver.ResponseWriter, request *httpserver.Request) {
	start := time.Since(s.startedAt)
	c := s.calls.Get().(*call)
	prefetch.LoadValue(c)
	defer c.releaseCall()
	c.startCall(s, response, request)
	c.Context, c.arrivedAt = request.Context, s.startedAt.Add(start)
	err := c.executeOperation()
	c.transfer.finishTransfer()
	if err != nil {
		c.sendError(err)
	}
	if c.needsAuditRecord(err) {
		c.writeAuditRecord(c.key, c.Query.Get("versionId"), c.result, err)
	}
	err = c.attributeError(err)
	duration := time.Since(s.startedAt) - start
	if s.accessLogger != nil {
		c.writeAccessRecord(duration, err)
	}
	s.metrics.recordRequest(c.operation, err, duration-c.transfer.duration)
	c.recordTraffic(err, duration)
}

func (c *call) executeOperation() error {
	wall, isKnown := c.server.cluster.GetWall()
	if !isKnown {
		return object.NewError(object.ServiceUnavailable,
			"This node has not joined a serving cluster yet. The cluster may need `rangestore init`, "+
				"or `rangestore upgrade finalize` if its data is from an older release.")
	}
	c.now = time.UnixMicro(wall)
	c.maxDateUs = min(clustertime.GetMaxRecordedWall(c.server.cluster.GetTimeSample()), c.server.cluster.GetConfirmedWall())
	if err := c.parseTarget(); err != nil {
		return err
	}
	if c.key == "" && c.Method == http.MethodHead {
		// Clients discover the region with a request that is unsigned, or signed for another one.
		c.response.AddHeader("x-amz-bucket-region", c.getRegion())
	}
	if c.RawQuery == peer.QueryParameter && c.isOfPeer() {
		return c.servePeer()
	}
	c.sentHeaderCount = len(c.Header)
	if c.Method == http.MethodOptions {
		c.operation = c.server.router.preflight
		return c.answerPreflight()
	}
	err := c.server.authenticator.Authenticate(&c.Request, c.now, &c.identity)
	if c.identity.Service.IsManagement() {
		if c.operation, c.bucket, c.key = c.server.router.management, "", ""; err != nil {
			return err
		}
		return c.executeManagement()
	}
	if origin := c.Header.Get("origin"); origin != "" {
		// A browser shows an error to the script only with these headers.
		_, corsErr := c.addCorsHeaders(origin, c.Method, nil)
		err = cmp.Or(err, corsErr)
	}
	if err != nil {
		return c.server.router.explainAuthenticationError(c, err)
	}
	if err := c.server.router.selectOperation(c); err != nil {
		return err
	}
	if err := c.authorizeOperation(); err != nil {
		return err
	}
	if c.namesGrant {
		if err := c.checkOwnerGrant(); err != nil {
			return err
		}
	}
	if c.namesEncryption {
		if err := c.parseEncryption(); err != nil {
			return err
		}
	}
	if err := c.admitRequest(); err != nil {
		return err
	}
	defer admission.FinishRequest(c.Context)
	if c.namesSystemObject() {
		return c.serveSystemObject()
	}
	return c.operation.handle(c)
}
