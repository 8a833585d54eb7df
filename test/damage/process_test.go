package damage

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/node"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	clusterSecret = "6893658308385e23afd3022eb721e10532312a01"
	// configVariable holds a nodeConfig in JSON, and makes the test binary run that node instead of the tests.
	configVariable = "DAMAGE_TEST_NODE"
	drainTimeout   = 30 * time.Second
)

type role string

const (
	roleMetadata role = "metadata"
	roleStorage  role = "storage"
)

type nodeConfig struct {
	Name, Address, S3Address string
	Role                     role
	JoinAddresses            []string
	DataDirectories          []string
	// StateDirectory holds the node's log, its boot ID and the faults of its disk.
	StateDirectory string
}

func (c nodeConfig) getBootIDPath() string { return filepath.Join(c.StateDirectory, "boot-id") }

func (c nodeConfig) getLogPath() string { return filepath.Join(c.StateDirectory, "node.log") }

func (c nodeConfig) getFaults() diskFaults { return diskFaults{c.StateDirectory} }

func TestMain(m *testing.M) {
	encoded, isNode := os.LookupEnv(configVariable)
	if !isNode {
		os.Exit(m.Run())
	}
	go func() {
		// Standard input ends with the test process.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	if err := runNode(encoded, logger); err != nil {
		logger.Error("node exits", "error", err)
		os.Exit(1)
	}
}

// runNode returns when the node fails, or has stopped after SIGTERM.
func runNode(encodedConfig string, logger *slog.Logger) (err error) {
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	var config nodeConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	running, err := startNode(config, logger)
	if err != nil {
		return err
	}
	if err := os.WriteFile(config.getBootIDPath(), strconv.AppendUint(nil, running.GetBootID(), 10), 0o600); err != nil {
		return err
	}
	stopped := make(chan error, 1)
	context.AfterFunc(ctx, func() {
		drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		if err := running.DrainRequests(drainContext); err != nil {
			logger.Warn("node stops without a complete handover", "error", err)
		}
		stopped <- running.Close()
	})
	select {
	case err = <-running.GetFailure():
		return errors.Join(errors.New("node has failed"), err)
	case err = <-stopped:
		return err
	}
}

func startNode(config nodeConfig, logger *slog.Logger) (*node.Node, error) {
	options := node.Options{Name: config.Name, ListenAddress: config.Address, JoinAddresses: config.JoinAddresses,
		Secret: []byte(clusterSecret), Clock: new(clock.Local), Logger: logger}
	if config.Role == roleMetadata {
		return node.StartMetadata(options, node.MetadataOptions{Directory: config.DataDirectories[0], CacheSize: 1 << 20,
			FS: metadataFS{vfs.Default, config.getFaults()}})
	}
	// Without a chunk cache, every read shows what the disks hold.
	return node.StartStorage(options,
		// The first disk also holds the witness state, so that the matrix damages that too.
		node.StorageOptions{Directories: config.DataDirectories, StateDirectories: config.DataDirectories[:1],
			FS: storageFS{volumefile.OSFS{}, config.getFaults()}},
		node.GatewayOptions{S3Address: config.S3Address, BufferSize: 128 << 20})
}
