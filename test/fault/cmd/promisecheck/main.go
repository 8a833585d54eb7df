// Command promisecheck runs the fault suite's workloads against existing S3
// endpoints while something else injects faults, then reads every acknowledged
// write back and checks the histories. It exits with status 1 on a violation.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const progressInterval = 5 * time.Second

type command struct {
	Endpoints        []string        `required:"" help:"S3 endpoint URLs, separated by commas."`
	AccessKey        string          `required:"" env:"AWS_ACCESS_KEY_ID" help:"Access key that may create buckets."`
	SecretKey        string          `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Its secret key."`
	Region           string          `default:"us-east-1" help:"Region to sign for."`
	Duration         time.Duration   `default:"1m" help:"Duration of the load. SIGINT or SIGTERM ends it early and starts the verification."`
	Workloads        []string        `default:"manifest,registers,uploads,listings,locks,objects" enum:"manifest,registers,uploads,listings,locks,objects" help:"Workloads to run concurrently."`
	Writers          int             `default:"100" help:"Writers on the manifest."`
	UploadsPerMinute int             `default:"3000" help:"Rate of multipart uploads."`
	PartSize         int             `default:"8192" help:"Part size in bytes; at least the cluster's --min-part-size."`
	LifecycleDay     time.Duration   `help:"The cluster's --lifecycle-day if it is a few seconds. 0 omits the checks that wait for lifecycle rules."`
	DropProbability  float64         `default:"0.05" help:"Share of mutation responses that are dropped and retried."`
	AttemptTimeout   time.Duration   `default:"10s" help:"Timeout of one HTTP request."`
	OperationTimeout time.Duration   `default:"10m" help:"Timeout of a request with all retries; must exceed the longest outage."`
	ClockOffsets     []time.Duration `help:"Offsets of the cluster's clock to try when the Date header does not reveal it."`
	Seed             uint64          `help:"Seed of the workloads and their bucket names; random by default."`
	OutputDirectory  string          `default:"." type:"existingdir" help:"Directory for the histories of failed workloads."`
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	parser := kong.Parse(&command{}, kong.Description("Checks Rangestore's guarantees on a running cluster. It creates locked versions that cannot be deleted for 7 years."))
	parser.FatalIfErrorf(parser.Run())
}

// Validate rejects sizes and rates that the workloads cannot use.
func (c *command) Validate() error {
	if c.Writers < 1 || c.UploadsPerMinute < 1 || c.PartSize < 16 || c.DropProbability < 0 || c.DropProbability >= 1 {
		return errors.New("expected --writers and --uploads-per-minute of at least 1, --part-size of at least 16 and --drop-probability in [0, 1)")
	}
	return nil
}

// Run executes the workloads and their checks.
func (c *command) Run() error {
	if c.Seed == 0 {
		c.Seed = rand.Uint64N(1e9) + 1
	}
	workloads := c.createWorkloads()
	for _, current := range workloads {
		if err := current.Setup(); err != nil {
			return err
		}
	}
	log.Printf("load started with seed %d", c.Seed)
	c.runLoad(workloads)
	log.Print("load ended; verifying")
	failures := make([]error, len(workloads))
	var group sync.WaitGroup
	for index, current := range workloads {
		group.Go(func() { failures[index] = c.checkWorkload(current) })
	}
	group.Wait()
	if err := errors.Join(failures...); err != nil {
		return err
	}
	log.Print("PASS")
	return nil
}

func (c *command) createWorkloads() (workloads []workload.Workload) {
	config := workload.Config{Seed: c.Seed, Client: client.Options{
		Endpoints: c.Endpoints, Region: c.Region, AccessKey: c.AccessKey, SecretKey: c.SecretKey,
		AttemptTimeout: c.AttemptTimeout, OperationTimeout: c.OperationTimeout, DropProbability: c.DropProbability, ClockOffsets: c.ClockOffsets,
	}}
	available := map[string]workload.Workload{
		"manifest":  workload.NewManifest(config, c.Writers),
		"registers": workload.NewRegisters(config),
		"uploads":   workload.NewUploads(config, workload.UploadOptions{RatePerMinute: c.UploadsPerMinute, PartSize: c.PartSize, LifecycleDay: c.LifecycleDay}),
		"listings":  workload.NewListings(config, 4000),
		"locks":     workload.NewLocks(config, c.LifecycleDay > 0),
		"objects":   workload.NewObjects(config, true),
	}
	for _, name := range c.Workloads {
		if selected := available[name]; selected != nil {
			workloads = append(workloads, selected)
			delete(available, name)
		}
	}
	return workloads
}

func (c *command) runLoad(workloads []workload.Workload) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	var group sync.WaitGroup
	for _, current := range workloads {
		group.Go(func() { current.Run(ctx) })
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(progressInterval):
		}
		var counts []string
		for _, current := range workloads {
			counts = append(counts, fmt.Sprintf("%s=%d", current.GetName(), current.GetClient().GetWriteCount()))
		}
		log.Print("acknowledged versions: ", strings.Join(counts, " "))
	}
	stop()
	group.Wait()
}

func (c *command) checkWorkload(current workload.Workload) error {
	err := current.Verify()
	if violations := current.Check(); len(violations) > 0 {
		err = errors.Join(err, errors.New(violations.String()))
	}
	log.Print(workload.SummarizeWorkload(current))
	if manifest, isManifest := current.(*workload.Manifest); isManifest {
		gap, start := manifest.FindLongestWriteGap()
		log.Printf("manifest: longest write gap %v from %s", gap, start.Format(time.StampMilli))
	}
	if current.GetClient().GetWriteCount() == 0 {
		err = errors.Join(err, errors.New("no write was acknowledged"))
	}
	if err == nil {
		return nil
	}
	path := filepath.Join(c.OutputDirectory, current.GetName()+".jsonl")
	return fmt.Errorf("workload %s, seed %d, history %s: %w", current.GetName(), c.Seed, path,
		errors.Join(err, current.GetClient().GetHistory().WriteFile(path)))
}
