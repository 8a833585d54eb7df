package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// byteSize is a flag value such as 5MiB or "5 MB".
type byteSize = bench.ByteSize

// erasureCode is a flag value such as 4+3.
type erasureCode struct{ dataCount, parityCount uint32 }

func (c *erasureCode) UnmarshalText(text []byte) error {
	data, parity, _ := strings.Cut(string(text), "+")
	dataCount, dataErr := strconv.ParseUint(strings.TrimSpace(data), 10, 8)
	parityCount, parityErr := strconv.ParseUint(strings.TrimSpace(parity), 10, 8)
	if dataErr != nil || parityErr != nil {
		return fmt.Errorf("%q is not a code such as 4+3 (data shards + parity shards)", text)
	}
	*c = erasureCode{uint32(dataCount), uint32(parityCount)}
	return systemstate.ValidateParityCount(&pb.RedundancyCode{DataCount: c.dataCount, ParityCount: c.parityCount})
}

// networkList holds networks in normalized CIDR notation.
type networkList struct{ networks []string }

func (l *networkList) UnmarshalText(text []byte) error {
	if l.networks = nil; strings.EqualFold(strings.TrimSpace(string(text)), "none") {
		return nil
	}
	for element := range strings.SplitSeq(string(text), ",") {
		network, err := policy.ParseNetwork(element)
		if err != nil {
			return fmt.Errorf("expected none, or networks such as 10.0.0.0/8 separated by commas: %w", err)
		}
		l.networks = append(l.networks, network.String())
	}
	return nil
}

// settingsFlags change the cluster-wide settings. A flag that is not given changes nothing.
type settingsFlags struct {
	Region         *string        `group:"Cluster settings" type:"region" help:"Region that buckets report (default us-east-1)."`
	ErasureCode    *erasureCode   `group:"Cluster settings" placeholder:"4+3" help:"Data and parity shards of large chunks, used from 8 storage nodes."`
	ReplicaCount   *uint32        `group:"Cluster settings" placeholder:"N" help:"Replicas of each range (3 or 5). The default, 0, means 3, and 5 from 7 metadata nodes."`
	MinPartSize    *byteSize      `group:"Cluster settings" placeholder:"5MiB" help:"Minimum size of every part but the last."`
	RangeMaxSize   *byteSize      `group:"Cluster settings" placeholder:"512MiB" help:"Size at which a range splits."`
	ReclaimDelay   *time.Duration `group:"Cluster settings" placeholder:"15m" help:"Time that reads in progress have before deleted bytes are reclaimed."`
	CommitFloor    *time.Duration `group:"Cluster settings" placeholder:"12h" help:"Longest time that one PUT or part may take."`
	RepairDelay    *time.Duration `group:"Cluster settings" placeholder:"30m" help:"Time that a node may be away before its data is rebuilt elsewhere."`
	ScrubInterval  *time.Duration `group:"Cluster settings" placeholder:"720h" help:"Time between two checks of every stored byte."`
	FeedRetention  *time.Duration `group:"Cluster settings" placeholder:"168h" help:"Time for which a bucket's change feed keeps a change."`
	FeedMaxSize    *byteSize      `group:"Cluster settings" placeholder:"1GiB" help:"Size beyond which a bucket's change feed drops its oldest changes."`
	UsageInterval  *time.Duration `group:"Cluster settings" placeholder:"10m" help:"Time between two samples of the usage of accounts."`
	TrustedProxies *networkList   `group:"Cluster settings" placeholder:"CIDR,...|none" help:"HTTP proxies whose X-Forwarded-For and X-Forwarded-Proto count in policies. Never a TCP load balancer, which passes on a client's own."`
	LifecycleDay   *time.Duration `group:"Cluster settings" placeholder:"24h" help:"For tests only: length of a day in lifecycle rules. Only a new cluster can shorten it."`
}

func (f *settingsFlags) applyFlags(settings *pb.Settings) {
	if f.Region != nil {
		settings.Region = *f.Region
	}
	if f.ErasureCode != nil {
		settings.ErasureCode = &pb.RedundancyCode{DataCount: f.ErasureCode.dataCount, ParityCount: f.ErasureCode.parityCount}
	}
	if f.TrustedProxies != nil {
		settings.TrustedProxies = f.TrustedProxies.networks
	}
	if f.ReplicaCount != nil {
		settings.ReplicaCount = *f.ReplicaCount
	}
	for target, size := range map[*int64]*byteSize{&settings.MinPartSize: f.MinPartSize, &settings.RangeMaxSize: f.RangeMaxSize,
		&settings.FeedMaxSize: f.FeedMaxSize} {
		if size != nil {
			*target = int64(*size)
		}
	}
	for target, duration := range map[*int64]*time.Duration{&settings.ReclaimDelayUs: f.ReclaimDelay, &settings.CommitFloorUs: f.CommitFloor,
		&settings.RepairDelayUs: f.RepairDelay, &settings.ScrubIntervalUs: f.ScrubInterval, &settings.LifecycleDayUs: f.LifecycleDay,
		&settings.FeedRetentionUs: f.FeedRetention, &settings.UsageIntervalUs: f.UsageInterval} {
		if duration != nil {
			*target = duration.Microseconds()
		}
	}
}

// getSettings returns the defaults with the flags applied.
func (f *settingsFlags) getSettings() (*pb.Settings, error) {
	settings := systemstate.GetDefaultSettings()
	f.applyFlags(settings)
	return settings, systemstate.ValidateSettings(settings)
}

// joinFlags locate a cluster.
type joinFlags struct {
	Join       []string          `placeholder:"HOST:PORT" help:"Advertised addresses of some metadata nodes."`
	SecretFile string            `type:"path" placeholder:"FILE" help:"File with the cluster secret: 32 random bytes in base64, or the like."`
	AddressMap map[string]string `placeholder:"ADVERTISED=CURRENT" help:"Current address of a node that has moved from its advertised one."`
}

func checkAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" || strings.ContainsAny(address, "/ ,;") {
			return fmt.Errorf("%s: %q does not have the form HOST:PORT", flagName, address)
		}
	}
	return nil
}

func (f *joinFlags) readSecret() ([]byte, error) {
	if len(f.Join) == 0 || f.SecretFile == "" {
		return nil, errors.New("--join and --secret-file are required")
	}
	if err := checkAddresses("--join", f.Join...); err != nil {
		return nil, err
	}
	for advertised, current := range f.AddressMap {
		if err := checkAddresses("--address-map", advertised, current); err != nil {
			return nil, err
		}
	}
	secret, err := os.ReadFile(f.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("--secret-file: %w", err)
	}
	return secret, nil
}

// adminFlags are the flags of every administrative command.
type adminFlags struct {
	Dir         string `type:"path" help:"Directory of a 'rangestore dev' cluster, in place of --join and --secret-file."`
	joinFlags   `embed:""`
	outputFlags `embed:""`
}

// connectCluster returns a client once the controller has answered it.
func (f *adminFlags) connectCluster(ctx context.Context) (*admin.Client, error) {
	client, err := f.newClient()
	if err != nil {
		return nil, err
	}
	return client, client.CheckController(ctx)
}

func (f *adminFlags) getSecretPath() string {
	if f.Dir != "" {
		return devcluster.GetSecretPath(f.Dir)
	}
	return f.SecretFile
}

func (f *adminFlags) newClient() (*admin.Client, error) {
	if f.Dir != "" {
		if len(f.Join) > 0 || f.SecretFile != "" {
			return nil, errors.New("--dir cannot be combined with --join or --secret-file")
		}
		return devcluster.ConnectAdmin(f.Dir)
	}
	if len(f.Join) == 0 && f.SecretFile == "" {
		return nil, errors.New("name the cluster with --join and --secret-file, with --config, or with --dir")
	}
	secret, err := f.readSecret()
	if err != nil {
		return nil, err
	}
	return admin.NewFileClient(secret, f.SecretFile, f.Join, f.AddressMap)
}

type outputFlags struct {
	JSON bool `name:"json" help:"Print JSON."`
}

// printResult prints value as JSON, or calls printText.
func (f *outputFlags) printResult(value any, printText func()) error {
	if !f.JSON {
		printText()
		return nil
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
