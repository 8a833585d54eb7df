package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/rangestore/rangestore/internal/auditlog"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/mountpoint"
	"github.com/rangestore/rangestore/internal/node"
)

const (
	// minBufferSize holds one chunk in each direction.
	minBufferSize = 16 << 20
	// spoolMemoryDivisor gives the default share of the spool in the memory of the host.
	spoolMemoryDivisor = 8
	minCacheSize       = 1 << 20
	// defaultSpoolDirectory is on a disk by convention, whereas /tmp may be memory.
	defaultSpoolDirectory = "/var/tmp"
	// storageCloseTimeout ends a stop that waits for a hung disk. With drainTimeout it is below the systemd unit's TimeoutStopSec.
	storageCloseTimeout = 45 * time.Second

	drainTimeout            = 30 * time.Second
	minRestartInterval      = 2 * time.Second
	clockOffsetPollInterval = 100 * time.Millisecond
)

type nodeFlags struct {
	Name                string `required:"" help:"Name of the node, unique in the cluster."`
	joinFlags           `embed:""`
	AdminListen         string        `placeholder:"HOST:PORT" help:"Address of the metrics, health probes and console."`
	Cores               uint          `placeholder:"N" help:"Cores to use at once (default all). Lower it when nodes share a machine."`
	LogLevel            slog.Level    `default:"info" help:"debug, info, warn or error."`
	StopDelay           time.Duration `default:"0s" help:"Time that a stopping node keeps serving after its readiness probe fails, for load balancers."`
	TestClockOffsetFile string        `type:"path" placeholder:"FILE" help:"For tests only: file with a duration that is added to the wall clock."`

	// closeTimeout limits the last step of a graceful stop, unless it is 0.
	closeTimeout time.Duration
}

type memberFlags struct {
	Listen        string `required:"" placeholder:"HOST:PORT" help:"Address for internal traffic."`
	Advertise     string `placeholder:"HOST:PORT" help:"Address at which other nodes reach this one (default --listen). It is fixed for the life of the node's disks."`
	FailureDomain string `help:"Rack or zone. Copies are spread over failure domains."`
	StateDir      string `type:"path" placeholder:"DIR" help:"Persistent directory outside the data disks, for their mount points and a storage node's witness state (default ~/.local/state/rangestore)."`
}

// getMountGuard has further defaults for a home directory that is not writable, or is on a data disk. systemd sets STATE_DIRECTORY.
func (f memberFlags) getMountGuard() mountpoint.Guard {
	if f.StateDir != "" {
		return mountpoint.Guard{StateDirectories: []string{f.StateDir}}
	}
	const homeStatePath = ".local/state/rangestore"
	homeDirectory := os.Getenv("HOME")
	if current, err := user.Current(); err == nil {
		homeDirectory = current.HomeDir
	}
	directories := slices.Concat([]string{filepath.Join(homeDirectory, homeStatePath)}, filepath.SplitList(os.Getenv("STATE_DIRECTORY")),
		[]string{fmt.Sprint(mountpoint.TemporaryStateParent, "/rangestore-", os.Getuid())})
	directories = slices.DeleteFunc(directories, func(directory string) bool { return !filepath.IsAbs(directory) })
	// Earlier releases used these paths below the working directory, after a failed lookup and for an empty home directory.
	for _, former := range []string{filepath.Join("~", homeStatePath), homeStatePath} {
		if info, err := os.Stat(former); err == nil && !slices.ContainsFunc(directories, func(directory string) bool {
			other, err := os.Stat(directory)
			return err == nil && os.SameFile(info, other)
		}) {
			directories = append(directories, former)
		}
	}
	return mountpoint.Guard{StateDirectories: directories}
}

type gatewayFlags struct {
	S3Listen    string    `name:"s3-listen" env:"RANGESTORE_S3_LISTEN" required:"" placeholder:"HOST:PORT" help:"Address of the S3 API."`
	TLSCert     string    `name:"tls-cert" type:"path" and:"tls" placeholder:"FILE" help:"Certificate chain for HTTPS, reloaded when it changes."`
	TLSKey      string    `name:"tls-key" type:"path" and:"tls" placeholder:"FILE" help:"Private key for HTTPS."`
	Domain      []string  `type:"domain" help:"Domain under which buckets are also addressed as host names."`
	BufferSize  byteSize  `default:"256MiB" help:"Memory for request and response bodies."`
	SpoolMemory *byteSize `placeholder:"SIZE" help:"Memory for the bodies of slow uploads, before --spool-dir is used (default an eighth of the host's or container's)."`
	SpoolDir    string    `type:"path" placeholder:"DIR" help:"Directory for the encrypted bodies of slow uploads (default /var/tmp)."`
	AccessLog   string    `type:"path" placeholder:"FILE" help:"File to which a JSON line is appended for every S3 request."`
	CacheSize   byteSize  `default:"64MiB" help:"Memory for recently used small chunks."`
}

func (f *gatewayFlags) Validate() error {
	return errors.Join(checkMinSize("--buffer-size", f.BufferSize, minBufferSize), checkCacheSize(f.CacheSize))
}

func checkCacheSize(size byteSize) error {
	if size == 0 {
		return nil
	}
	return checkMinSize("--cache-size", size, minCacheSize)
}

func checkMinSize(flagName string, size, minimum byteSize) error {
	if size < minimum {
		return fmt.Errorf("%s is %d bytes, expected at least %s; a number without a unit counts bytes", flagName, size, humanize.IBytes(uint64(minimum)))
	}
	return nil
}

func (f *gatewayFlags) getSpoolMemory() byteSize {
	if f.SpoolMemory != nil {
		return *f.SpoolMemory
	}
	size, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // After an error it is 0, and files serve.
	return byteSize(size / spoolMemoryDivisor)
}

// getOptions uses otherDirectories for the spool if the default one is full or missing.
func (f *gatewayFlags) getOptions(otherDirectories ...string) node.GatewayOptions {
	spoolDirectories := append([]string{defaultSpoolDirectory}, otherDirectories...)
	if f.SpoolDir != "" {
		spoolDirectories = []string{f.SpoolDir}
	}
	return node.GatewayOptions{S3Address: f.S3Listen, CertificateFile: f.TLSCert, KeyFile: f.TLSKey, Domains: f.Domain,
		BufferSize: int64(f.BufferSize), CacheSize: int64(f.CacheSize), SpoolDirectories: spoolDirectories,
		SpoolMemorySize: int64(f.getSpoolMemory()), AccessLogFile: f.AccessLog}
}

type metadataCommand struct {
	nodeFlags   `embed:""`
	memberFlags `embed:""`
	DataDir     string   `required:"" type:"path" placeholder:"DIR" help:"Directory of the node's replicas."`
	CacheSize   byteSize `default:"256MiB" help:"Memory for cached metadata blocks."`
	TmpfsDir    string   `default:"/dev/shm" type:"optional-path" placeholder:"DIR" help:"A tmpfs, for the proof that a crash has lost no write. An empty value means none."`
}

func (c *metadataCommand) Validate() error { return checkCacheSize(c.CacheSize) }

func (c *metadataCommand) Run(ctx context.Context) error {
	return c.runNode(ctx, c.memberFlags, c.CacheSize, 0, func(options node.Options) (*node.Node, error) {
		return node.StartMetadata(options, node.MetadataOptions{Directory: c.DataDir, TmpfsDirectory: c.TmpfsDir, CacheSize: int64(c.CacheSize)})
	})
}

type storageCommand struct {
	nodeFlags    `embed:""`
	memberFlags  `embed:""`
	DataDir      []string `required:"" type:"path" placeholder:"DIR" help:"Directory of one disk; repeat it for each disk."`
	gatewayFlags `embed:""`
}

func (c *storageCommand) Run(ctx context.Context) error {
	c.closeTimeout = storageCloseTimeout
	return c.runNode(ctx, c.memberFlags, c.BufferSize+c.CacheSize, c.getSpoolMemory(), func(options node.Options) (*node.Node, error) {
		storageOptions := node.StorageOptions{Directories: c.DataDir}
		storageOptions.StateDirectories, storageOptions.FallbackStateDirectories = options.MountGuard.ChooseStateDirectories(c.DataDir)
		return node.StartStorage(options, storageOptions, c.getOptions(c.DataDir...))
	})
}

type gatewayCommand struct {
	nodeFlags    `embed:""`
	gatewayFlags `embed:""`
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	return c.runNode(ctx, memberFlags{}, c.BufferSize+c.CacheSize, c.getSpoolMemory(), func(options node.Options) (*node.Node, error) {
		return node.StartGateway(options, c.getOptions(os.TempDir()))
	})
}

// runNode runs a node until ctx ends, and then stops it gracefully.
func (f *nodeFlags) runNode(ctx context.Context, member memberFlags, configuredMemory, spoolMemory byteSize, start func(node.Options) (*node.Node, error)) error {
	secret, err := f.readSecret()
	if err != nil {
		return err
	}
	if err := checkMemory(int64(configuredMemory)); err != nil {
		return err
	}
	tuneRuntime(int64(configuredMemory), int64(spoolMemory), int(f.Cores))
	logWriter := auditlog.NewMainWriter(os.Stderr, func(stream io.Writer) *slog.Logger { return auditlog.DeriveLogger(f.newLogger(stream)) })
	defer logWriter.Close()
	logger := f.newLogger(logWriter)
	localClock := new(clock.Local)
	if f.TestClockOffsetFile != "" {
		f.readClockOffset(localClock)
		go func() {
			for range time.Tick(clockOffsetPollInterval) {
				f.readClockOffset(localClock)
			}
		}()
	}
	options := node.Options{Name: f.Name, FailureDomain: member.FailureDomain, Version: getVersion(), ListenAddress: member.Listen,
		AdvertisedAddress: member.Advertise, AdminAddress: f.AdminListen, JoinAddresses: f.Join, AddressMap: f.AddressMap, Secret: secret,
		StopDelay: f.StopDelay, MountGuard: member.getMountGuard(), Clock: localClock, Logger: logger, Canceled: ctx.Done(),
		SecretFile: f.SecretFile, LogMetrics: logWriter.ListCollectors()}
	for {
		startedAt := time.Now()
		running, err := start(options)
		if errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
		if err := f.superviseNode(ctx, running, logger); !node.IsRestartable(err) {
			return err
		}
		if clock.WaitForDuration(ctx, minRestartInterval-time.Since(startedAt)) != nil {
			return nil
		}
		options.PreviousKeyring = running.GetKeyring()
		logger.Warn("node restarts after a failure of its store")
	}
}

func (f *nodeFlags) newLogger(destination io.Writer) *slog.Logger {
	return slog.New(slog.NewJSONHandler(destination, &slog.HandlerOptions{Level: f.LogLevel})).With("node", f.Name)
}

// superviseNode returns once the node has stopped or failed. After a restartable failure it is closed.
func (f *nodeFlags) superviseNode(ctx context.Context, running *node.Node, logger *slog.Logger) error {
	// A node whose disk has failed or filled cannot be closed, so a failure also ends a graceful stop.
	stopped := make(chan error, 1)
	cancelStop := context.AfterFunc(ctx, func() { stopped <- f.stopNode(running, logger) })
	var failure error
	select {
	case failure = <-running.GetFailure():
	case err := <-stopped:
		return err
	}
	if !cancelStop() || !node.IsRestartable(failure) {
		return failure
	}
	go func() { stopped <- running.Close() }()
	select {
	case err := <-stopped:
		return errors.Join(failure, err)
	case <-time.After(drainTimeout):
		return fmt.Errorf("the node did not close within %v after: %s", drainTimeout, failure.Error())
	}
}

func (f *nodeFlags) stopNode(running *node.Node, logger *slog.Logger) error {
	logger.Info("node is stopping")
	drainContext, cancel := context.WithTimeout(context.Background(), f.StopDelay+drainTimeout)
	defer cancel()
	if err := running.DrainRequests(drainContext); err != nil {
		logger.Warn("node stops without a complete handover", "error", err)
	}
	return closeWithTimeout(running.Close, f.closeTimeout)
}

// closeWithTimeout abandons closeNode after a timeout other than 0, and the process must then exit. That unlocks no
// directory early: the kernel releases the locks only once the last thread has left its system call.
func closeWithTimeout(closeNode func() error, timeout time.Duration) error {
	if timeout == 0 {
		return closeNode()
	}
	closed := make(chan error, 1)
	go func() { closed <- closeNode() }()
	select {
	case err := <-closed:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("the node did not close within %v, so a disk may hang; acknowledged writes are durable", timeout)
	}
}

// readClockOffset keeps the previous offset while the file is missing or half written.
func (f *nodeFlags) readClockOffset(localClock *clock.Local) {
	content, _ := os.ReadFile(f.TestClockOffsetFile)
	if offset, err := time.ParseDuration(strings.TrimSpace(string(content))); err == nil {
		localClock.SetWallOffset(offset)
	}
}
