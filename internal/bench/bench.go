// Package bench runs a verified nightly backup against any S3 service.
//
// Agents upload multipart images under COMPLIANCE retention, and abort a few. For each customer a
// catalog rewrites one manifest with If-Match. Listings and ranged restores run beside them, and
// optionally whole downloads and a second tenant. Every answer is compared with what was acknowledged
// before its request began. A failed request is counted and retried on the next endpoint; it is never
// a wrong answer. No agent has a buffer of the size of a part or a download.
//
// Options.Load selects a measurement of single operations instead, with the same client and checks.
package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	listingsPerSecond = 20
	restoresPerSecond = 100
	// readerCount workers share each of those rates, so one slow request delays few others.
	readerCount = 8
	// setupConcurrency applies to creating and to verifying the buckets of LoadBackup. Other loads use Options.Agents.
	setupConcurrency = 8
)

// readerStep is one operation of a worker that runs at a fixed rate.
type readerStep func(context.Context, *client, *rand.Rand)

// workload is the shared state of one run.
type workload struct {
	options   Options
	endpoints []*url.URL
	tlsConfig *tls.Config
	// clientCount spreads clients over the endpoints.
	clientCount atomic.Uint64
	payload     payloadSource
	customers   []*customer
	agents      []*agent
	deadline    time.Time
	statistics  statistics
	hashSlots   chan struct{}
	// downloadPayload is the content of the objects that download agents restore.
	downloadPayload payloadSource
	// secondTenant is nil without Options.SecondTenant.
	secondTenant *secondTenant
}

// Run executes the workload in new buckets or in Options.Bucket, leaves its data behind, and reports its progress on
// progress. An error means that the run could not be set up or verified; see Result.Check for its outcome.
func Run(ctx context.Context, options Options, progress io.Writer) (*Result, error) {
	options.Load = cmp.Or(options.Load, LoadBackup)
	w, err := newWorkload(options)
	if err != nil {
		return nil, err
	}
	display := newDisplay(progress)
	if options.Load != LoadBackup {
		return w.runOperationLoad(ctx, display)
	}
	if err := w.setUpBuckets(ctx, display); err != nil {
		return nil, err
	}
	display.showMessage("Backing up with %d agents for %v", options.Agents, options.Duration)
	partRates := w.runWindow(ctx, display)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	display.showMessage("Verifying every bucket and manifest")
	if err := w.visitCustomers(ctx, w.verifyCustomer); err != nil {
		return nil, err
	}
	var tenantResult *TenantResult
	if w.secondTenant != nil {
		if err := w.secondTenant.verifyBucket(ctx); err != nil {
			return nil, err
		}
		tenantResult = w.secondTenant.buildResult()
	}
	return w.statistics.buildResult(&options, partRates, tenantResult), nil
}

func (w *workload) setUpBuckets(ctx context.Context, display *display) error {
	if w.options.Bucket == "" && len(w.customers) > 0 {
		display.showMessage("Creating %d buckets with object lock", len(w.customers))
		if err := w.visitCustomers(ctx, w.createBucket); err != nil {
			return err
		}
	}
	if w.options.DownloadAgents > 0 {
		display.showMessage("Storing %d objects to download", len(w.customers))
		w.downloadPayload = newPayloadSource(int64(w.options.DownloadSize))
		if err := w.visitCustomers(ctx, w.storeDownloadObject); err != nil {
			return err
		}
	}
	if w.secondTenant == nil {
		return nil
	}
	display.showMessage("Filling the second tenant's bucket")
	return w.secondTenant.setUpBucket(ctx)
}

func newWorkload(options Options) (*workload, error) {
	if err := options.validateValues(); err != nil {
		return nil, err
	}
	endpoints, err := parseEndpoints(options.Endpoints)
	if err != nil {
		return nil, err
	}
	w := &workload{options: options, endpoints: endpoints, tlsConfig: &tls.Config{}, payload: newPayloadSource(int64(options.PartSize))}
	if options.CAFile != "" {
		certificates, err := os.ReadFile(options.CAFile)
		if err != nil {
			return nil, err
		}
		if w.tlsConfig.RootCAs = x509.NewCertPool(); !w.tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("CA file %s holds no PEM certificate", options.CAFile)
		}
	}
	w.hashSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))
	w.statistics.uploadMeters = make([]transferMeter, options.Agents)
	w.statistics.downloadMeters = make([]transferMeter, options.DownloadAgents)
	runID := rand.Uint32()
	if options.SecondTenant {
		w.secondTenant = newSecondTenant(w, fmt.Sprintf("bench-%08x-tenant", runID))
	}
	for index := range min(options.Customers, max(options.Agents, options.DownloadAgents)) {
		owner := &customer{bucket: fmt.Sprintf("bench-%08x-%d", runID, index), hasBacklog: make(chan struct{}, 1)}
		if options.Bucket != "" {
			owner.bucket, owner.keyPrefix = options.Bucket, owner.bucket+"/"
		}
		if len(options.KeyPrefixes) > 0 {
			owner.keyPrefix = options.KeyPrefixes[index%len(options.KeyPrefixes)] + owner.keyPrefix
		}
		w.customers = append(w.customers, owner)
	}
	for index := range options.Agents {
		owner := w.customers[index%len(w.customers)]
		host := &agent{customer: owner, prefix: fmt.Sprintf("%shost-%06d/", owner.keyPrefix+imagePrefix, index)}
		host.meter = &w.statistics.uploadMeters[index]
		w.agents, owner.agents = append(w.agents, host), append(owner.agents, host)
	}
	return w, nil
}

func (w *workload) visitCustomers(ctx context.Context, visit func(context.Context, *client, *customer) error) error {
	return w.visitIndexes(ctx, len(w.customers), func(ctx context.Context, c *client, index int) error {
		return visit(ctx, c, w.customers[index])
	})
}

// visitIndexes calls visit for each index below count concurrently, and stops at the first error.
func (w *workload) visitIndexes(ctx context.Context, count int, visit func(context.Context, *client, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	concurrency := setupConcurrency
	if w.options.Load != LoadBackup {
		concurrency = w.options.Agents
	}
	for firstIndex := range min(count, concurrency) {
		group.Go(func() (err error) {
			c := w.newClient()
			defer c.closeConnection()
			for index := firstIndex; index < count && err == nil; index += concurrency {
				err = visit(ctx, c, index)
			}
			return err
		})
	}
	return group.Wait()
}

func (w *workload) createBucket(ctx context.Context, c *client, owner *customer) error {
	create := &request{operation: "CreateBucket", method: http.MethodPut, bucket: owner.bucket}
	if w.options.Load != LoadObjects {
		create.headers = []header{{"x-amz-bucket-object-lock-enabled", "true"}}
	}
	if w.options.Region != "us-east-1" {
		create.body = fmt.Appendf(nil, "<CreateBucketConfiguration><LocationConstraint>%s</LocationConstraint></CreateBucketConfiguration>", w.options.Region)
	}
	if answer, err := c.sendRequest(ctx, create); err != nil && answer.errorCode != "BucketAlreadyOwnedByYou" {
		return fmt.Errorf("create bucket %s: %w", owner.bucket, err)
	}
	return nil
}

// runWindow runs every worker until the deadline, lets them finish, and returns the parts
// acknowledged in each second.
func (w *workload) runWindow(ctx context.Context, display *display) []int64 {
	start := time.Now()
	w.deadline = start.Add(w.options.Duration)
	var agents, others sync.WaitGroup
	agentsDone := make(chan struct{})
	workerCount := uint64(0)
	startWorker := func(group *sync.WaitGroup, work func(*client, *rand.Rand)) {
		workerCount++
		c, random := w.newClient(), rand.New(rand.NewPCG(w.options.Seed, workerCount))
		group.Go(func() {
			defer c.closeConnection()
			work(c, random)
		})
	}
	for _, host := range w.agents {
		startWorker(&agents, func(c *client, random *rand.Rand) { w.runAgent(ctx, c, random, host) })
	}
	for _, owner := range w.customers {
		startWorker(&others, func(c *client, _ *rand.Rand) { w.runCatalog(ctx, c, owner, agentsDone) })
	}
	startReaders := func(ratePerSecond int, read readerStep) {
		ticker := time.NewTicker(time.Second / time.Duration(ratePerSecond))
		for range readerCount {
			startWorker(&others, func(c *client, random *rand.Rand) {
				for {
					select {
					case <-ticker.C:
						read(ctx, c, random)
					case <-agentsDone:
						return
					}
				}
			})
		}
	}
	if len(w.agents) > 0 {
		startReaders(listingsPerSecond, w.listRandomPage)
		startReaders(restoresPerSecond, w.restoreRandomRange)
	}
	for index := range w.options.DownloadAgents {
		startWorker(&agents, func(c *client, _ *rand.Rand) { w.runDownloadAgent(ctx, c, index) })
	}
	if w.secondTenant != nil {
		for _, probe := range w.secondTenant.listProbes() {
			startReaders(tenantOperationsPerSecond, probe)
		}
	}

	partRates := w.sampleProgress(ctx, display, start)
	sleepFor(ctx, time.Until(w.deadline))
	if w.options.UploadRate > 0 || w.options.DownloadRate > 0 {
		display.showMessage("Waiting for the transfers in progress")
	}
	agents.Wait()
	close(agentsDone)
	others.Wait()
	return partRates
}

func (w *workload) sampleProgress(ctx context.Context, display *display, start time.Time) (partRates []int64) {
	defer display.endProgress()
	var previousCount int64
	for elapsed := time.Second; elapsed <= w.options.Duration && sleepFor(ctx, time.Until(start.Add(elapsed))); elapsed += time.Second {
		count := w.statistics.acknowledgedPartCount.Load()
		partRates, previousCount = append(partRates, count-previousCount), count
		display.showProgress(w.options.Duration, partRates, &w.statistics)
	}
	return partRates
}

// sleepFor reports false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
