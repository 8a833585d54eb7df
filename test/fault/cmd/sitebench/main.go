//go:build linux

// Command sitebench measures a link between two clusters on this machine, through proxies with a long round trip:
//
//	sitebench -binary ./rangestore [-backfill] -- ./rangestore bench --part-size 4KiB --parts-per-image 50
//
// The command after -- loads the bucket "backups" of the primary. It finds the cluster in its environment, in the
// variables of `rangestore bench` and of scaletest. Without -backfill the bucket is linked first, and probes measure the
// time from a write to its readable copy. With it, the buckets are linked after the load. A switchover follows in any case.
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
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/rangestore/rangestore/test/fault/cluster"
)

const (
	bucket        = "backups"
	probeInterval = 100 * time.Millisecond
	pollInterval  = 50 * time.Millisecond
)

var (
	binary        = flag.String("binary", "rangestore", "rangestore binary")
	isBackfill    = flag.Bool("backfill", false, "link the buckets after the load")
	roundTrip     = flag.Duration("round-trip", 80*time.Millisecond, "round trip of the link")
	bandwidth     = flag.String("bandwidth", "none", "value of `site set --bandwidth`")
	linkRate      = flag.Float64("link-rate", 0, "Gbit/s that the link carries, or 0 for no limit")
	metadataCount = flag.Int("metadata-nodes", 3, "metadata nodes of each site")
)

type site struct {
	*cluster.Cluster
	name, directory string
	link            *cluster.SiteLink
	client          *s3.Client
}

func (s *site) startSite() (err error) {
	if err := os.Mkdir(s.directory, 0o700); err != nil {
		return err
	}
	err = s.Start(cluster.Options{
		Binary: *binary, Directory: s.directory, MetadataCount: *metadataCount, StorageCount: 4, InitFlags: []string{"--min-part-size=1KiB"},
		Logf: log.Printf, SkipsProxies: true,
	})
	if err != nil {
		return err
	}
	s.client = s3.New(s3.Options{
		Region: s.Credentials.Region, BaseEndpoint: &s.ListEndpoints()[0], UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(s.Credentials.AccessKey, s.Credentials.SecretKey, ""),
	})
	if s.link, err = s.StartSiteLink(*roundTrip); err == nil {
		s.link.LimitRate(*linkRate * 1e9 / 8)
	}
	return err
}

func (s *site) runSite(arguments ...string) error {
	command := exec.Command(*binary, slices.Concat([]string{"site"}, arguments, s.GetJoinFlags())...)
	command.Stderr = os.Stderr
	return command.Run()
}

func (s *site) inviteSite(other *site) error {
	path := filepath.Join(s.directory, "invitation")
	return errors.Join(s.runSite("invite", other.name, "--name", s.name, "--endpoints", strings.Join(s.link.Endpoints, ","), "--output", path),
		other.runSite("add", path))
}

func (s *site) runLoad() error {
	command, endpoints, joinFlags := exec.Command(flag.Arg(0), flag.Args()[1:]...), strings.Join(s.ListEndpoints(), ","), s.GetJoinFlags()
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true", "RANGESTORE_BUCKET="+bucket, "RANGESTORE_ENDPOINTS="+endpoints,
		"AWS_ACCESS_KEY_ID="+s.Credentials.AccessKey, "AWS_SECRET_ACCESS_KEY="+s.Credentials.SecretKey,
		"SCALETEST_JOIN="+joinFlags[1], "SCALETEST_SECRET_FILE="+joinFlags[3], "SCALETEST_ENDPOINTS="+endpoints,
		"SCALETEST_ACCESS_KEY="+s.Credentials.AccessKey, "SCALETEST_SECRET_KEY="+s.Credentials.SecretKey)
	return command.Run()
}

// probeLag writes to the primary until ctx ends, and returns the sorted times until each write was readable at the secondary.
func probeLag(ctx context.Context, primary, secondary *site) (lags []time.Duration) {
	type probe struct {
		head           *s3.HeadObjectInput
		acknowledgedAt time.Time
	}
	probes := make(chan probe, 1<<16)
	go func() {
		defer close(probes)
		for index := 0; ctx.Err() == nil; index++ {
			key := new(fmt.Sprint("probes/", index))
			if output, err := primary.client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: key, Body: strings.NewReader("probe")}); err == nil {
				probes <- probe{&s3.HeadObjectInput{Bucket: new(bucket), Key: key, VersionId: output.VersionId}, time.Now()}
			}
			time.Sleep(probeInterval)
		}
	}()
	for written := range probes {
		for {
			if _, err := secondary.client.HeadObject(context.Background(), written.head); err == nil {
				break
			}
			time.Sleep(pollInterval)
		}
		lags = append(lags, time.Since(written.acknowledgedAt))
	}
	slices.Sort(lags)
	return lags
}

func measureFollowing(a, b *site) error {
	if err := errors.Join(a.runSite("replicate", bucket, "--to", "b"), a.runSite("wait", bucket)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var lags []time.Duration
	var group sync.WaitGroup
	group.Go(func() { lags = probeLag(ctx, a, b) })
	err := a.runLoad()
	cancel()
	if group.Wait(); len(lags) > 0 {
		fmt.Printf("lag of %d probes: p50 %.2f s, p99 %.2f s, maximum %.2f s\n", len(lags),
			lags[len(lags)/2].Seconds(), lags[len(lags)*99/100].Seconds(), lags[len(lags)-1].Seconds())
	}
	return err
}

func measureBackfill(a, b *site) error {
	if err := a.runLoad(); err != nil {
		return err
	}
	startedAt := time.Now()
	if err := errors.Join(a.runSite("replicate", "--all", "--to", "b"), a.runSite("wait", "--all", "--timeout", "2h")); err != nil {
		return err
	}
	seconds := time.Since(startedAt).Seconds()
	output, err := b.RunCommand(context.Background(), "bucket", "list", "--json")
	var usages []struct {
		VersionCount float64 `json:"version_count"`
		VersionBytes float64 `json:"version_bytes"`
	}
	if err = errors.Join(err, json.Unmarshal(output, &usages)); err != nil {
		return err
	}
	var versionCount, mebibytes float64
	for _, usage := range usages {
		versionCount, mebibytes = versionCount+usage.VersionCount, mebibytes+usage.VersionBytes/(1<<20)
	}
	fmt.Printf("backfill of %.0f versions and %.0f MiB: %.1f s, %.0f versions/s, %.1f MiB/s\n", versionCount, mebibytes, seconds,
		versionCount/seconds, mebibytes/seconds)
	return nil
}

func runMeasurement(a, b *site) error {
	if err := errors.Join(a.startSite(), b.startSite()); err != nil {
		return err
	}
	_, err := a.client.CreateBucket(context.Background(), &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	if err = errors.Join(err, a.inviteSite(b), b.inviteSite(a), b.runSite("set", "a", "--bandwidth", *bandwidth)); err != nil {
		return err
	}
	measure := measureFollowing
	if *isBackfill {
		measure = measureBackfill
	}
	if err := measure(a, b); err != nil {
		return err
	}
	startedAt := time.Now()
	if err := errors.Join(a.runSite("demote", "--all"), b.runSite("promote", "--all")); err != nil {
		return err
	}
	fmt.Printf("switchover: %.1f s\n", time.Since(startedAt).Seconds())
	return nil
}

func main() {
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("expected the command of the load after --")
	}
	directory, err := os.MkdirTemp("", "sitebench-")
	if err != nil {
		log.Fatal(err)
	}
	a := &site{Cluster: &cluster.Cluster{}, name: "a", directory: filepath.Join(directory, "a")}
	b := &site{Cluster: &cluster.Cluster{}, name: "b", directory: filepath.Join(directory, "b")}
	err = runMeasurement(a, b)
	for _, s := range []*site{a, b} {
		s.Close()
		peakSizes := map[cluster.Role]int64{}
		for _, node := range s.ListNodes() {
			peakSizes[node.Role] = max(peakSizes[node.Role], node.GetPeakMemory()>>20)
		}
		fmt.Printf("highest resident memory at site %s in MiB: %v\n", s.name, peakSizes)
	}
	if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
		log.Fatal(err)
	}
}
