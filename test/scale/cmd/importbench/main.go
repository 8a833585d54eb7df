//go:build linux

// Command importbench measures `rangestore import` into a new cluster on this machine:
//
//	importbench -binary ./rangestore -minio ./minio -mc ./mc -count 100000 -size 4096
//	importbench -binary ./rangestore -count 10000000 -size 100
//
// With -minio it fills a locked bucket of one MinIO drive, and then alternates the rate at which that serves bare GETs, `mc mirror`
// and the import. Without it, the source is generated, and has 4 versions for each key. All files are in TMPDIR.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	bucket       = "backups"
	pollInterval = 50 * time.Millisecond
)

var (
	binary       = flag.String("binary", "rangestore", "rangestore binary")
	minioBinary  = flag.String("minio", "", "MinIO server binary")
	mcBinary     = flag.String("mc", "", "MinIO client binary")
	sourceCPUs   = flag.String("source-cpus", "", "CPU list for MinIO, as for taskset; by default it shares all with the other processes")
	versionCount = flag.Int("count", 100_000, "versions in the source")
	versionSize  = flag.Int("size", 4096, "bytes of each version")
	partSize     = flag.Int("part-size", 0, "bytes of each part at MinIO, or 0 for PutObject")
	repeatCount  = flag.Int("repeats", 3, "runs of each measurement")
	basePort     = flag.Int("base-port", 19_000, "first port")
	metadataSize = flag.Int("metadata-nodes", 3, "metadata nodes of the cluster, which has 4 storage nodes")
	rereads      = flag.Bool("reread", false, "also time `import finish` and the reread")
	verifies     = flag.Bool("verify", true, "read every imported byte with `rangestore verify`")
)

// target is a new cluster.
type target struct {
	*devcluster.Cluster
	source *source
}

func runCommand(ctx context.Context, name string, environment []string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env, command.Stderr = append(os.Environ(), environment...), os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return output, nil
}

func (t target) runAdmin(ctx context.Context, arguments ...string) ([]byte, error) {
	return runCommand(ctx, *binary, nil, append(arguments, "--dir", t.Directory)...)
}

func (t target) getBucket() endpoint { return endpoint{t.Endpoints[0], t.AccessKey, t.SecretKey} }

func (t target) listProcesses() map[string][]int {
	processes := map[string][]int{"source": {t.source.pid}}
	for _, node := range t.Nodes {
		processes[node.Role] = append(processes[node.Role], node.PID)
	}
	return processes
}

// waitForImport asks the controller directly, because starting a command for each poll would take a core.
func (t target) waitForImport(ctx context.Context, isMet func(*pb.ImportStatus) bool) error {
	for ; ; time.Sleep(pollInterval) {
		statuses, err := t.Admin.CallImport(ctx, bucket, &pb.ImportOperation{Operation: &pb.ImportOperation_GetStatus{GetStatus: true}})
		if err != nil {
			return err
		}
		if status := statuses[0]; status.Progress.GetSkippedCount() > 0 {
			return fmt.Errorf("the import has skipped %d versions", status.Progress.SkippedCount)
		} else if status.BlockingReason != "" {
			return fmt.Errorf("the import is blocked: %s", status.BlockingReason)
		} else if isMet(status) {
			return nil
		}
	}
}

func (t target) measureImport(ctx context.Context) error {
	credentials, _ := json.Marshal(map[string]string{"access_key": t.source.accessKey, "secret_key": t.source.secretKey})
	path := filepath.Join(t.Directory, "source.json")
	err := measureStep("import", t.listProcesses(), func() error {
		err := os.WriteFile(path, credentials, 0o600)
		if err == nil {
			_, err = t.runAdmin(ctx, "import", "start", bucket, "--endpoint", t.source.url, "--source-bucket", bucket, "--credentials-file", path)
		}
		if err != nil {
			return err
		}
		return t.waitForImport(ctx, func(status *pb.ImportStatus) bool { return status.Progress.GetPassCount() > 0 })
	})
	if err == nil && *rereads {
		err = measureStep("finish", t.listProcesses(), func() error { _, err := t.runAdmin(ctx, "import", "finish", bucket); return err })
		err = errors.Join(err, measureStep("reread", t.listProcesses(), func() error {
			return t.waitForImport(ctx, func(status *pb.ImportStatus) bool { return status.Import.Phase == pb.ImportPhase_IMPORT_PHASE_FINISHED })
		}))
	}
	if printPeakMemory(t.listProcesses()); err == nil && *verifies {
		_, err = t.runAdmin(ctx, "verify", bucket)
	}
	if err != nil {
		return err
	}
	if err = compareListings(ctx, t.source.endpoint, t.getBucket(), true); err == nil && *minioBinary == "" {
		fmt.Println("the listings are equal")
	}
	return err
}

// measureMirror copies to one endpoint, because mc takes no more. It keeps no ID, no date and no older version.
func (t target) measureMirror(ctx context.Context) error {
	environment := []string{"MC_HOST_source=" + t.source.formatAlias(), "MC_HOST_target=" + t.getBucket().formatAlias()}
	if err := t.getBucket().createBucket(ctx); err != nil {
		return err
	}
	if err := measureStep("mirror", t.listProcesses(), func() error {
		_, err := runCommand(ctx, *mcBinary, environment, "--config-dir", filepath.Join(t.Directory, "mc"), "--quiet", "--disable-pager",
			"mirror", "--preserve", "--summary", "source/"+bucket, "target/"+bucket)
		return err
	}); err != nil {
		return err
	}
	return compareListings(ctx, t.source.endpoint, t.getBucket(), false)
}

func runOnNewCluster(ctx context.Context, directory string, s *source, measure func(target, context.Context) error) error {
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Executable: *binary, Directory: directory, MetadataNodeCount: *metadataSize, StorageNodeCount: 4, BasePort: *basePort + 1, IsTemporary: true,
		ChangeSettings: func(*pb.Settings) {},
	})
	if err != nil {
		return err
	}
	err = measure(target{cluster, s}, ctx)
	cluster.Stop()
	return errors.Join(err, os.RemoveAll(directory))
}

func runMeasurements(ctx context.Context, directory string) error {
	startSource := startMinIO
	if *minioBinary == "" {
		startSource = startGeneratedSource
	}
	s, err := startSource(ctx, directory)
	if err != nil {
		return err
	}
	defer s.stop()
	for index := 0; index < *repeatCount && err == nil; index++ {
		if *minioBinary != "" {
			err = s.measureLimit(ctx)
		}
		if err == nil && *mcBinary != "" {
			err = runOnNewCluster(ctx, filepath.Join(directory, "cluster"), s, target.measureMirror)
		}
		if err == nil {
			err = runOnNewCluster(ctx, filepath.Join(directory, "cluster"), s, target.measureImport)
		}
	}
	return err
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "importbench-")
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = errors.Join(runMeasurements(ctx, directory), os.RemoveAll(directory))
	if stop(); err != nil {
		log.Fatal(err)
	}
}
