package scale

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/node"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const modeledSecret = "0c0e3f7a9b4d41c2a8e65f1d7b3c9a2e4d6f8b10"

var modeledDiskCount = flag.Int("modeled-disk-count", 10, "disks of each storage node of BenchmarkSlowDisks, whose load is in proportion")

// modeledDisks charges the members in each data directory to a hard disk of its own.
type modeledDisks struct {
	volumefile.OSFS
	byDirectory map[string]*volumefile.ModelFS
}

func (f modeledDisks) findDisk(path string) volumefile.FS {
	if directory, _, isMember := strings.Cut(path, "/members-"); isMember {
		return f.byDirectory[directory]
	}
	return f.OSFS
}

func (f modeledDisks) SyncDirectory(path string) error { return f.findDisk(path).SyncDirectory(path) }

func (f modeledDisks) OpenFile(path string) (volumefile.File, error) {
	return f.findDisk(path).OpenFile(path)
}

func (f modeledDisks) CreateFile(path string) (volumefile.File, error) {
	return f.findDisk(path).CreateFile(path)
}

// modeledCluster runs its nodes in this process, so that their disks can be a model.
type modeledCluster struct {
	b             *testing.B
	listeners     map[string]net.Listener
	joinAddresses []string
	endpoints     []string
}

func (c *modeledCluster) openListener() (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.b, err)
	c.listeners[listener.Addr().String()] = listener
	return listener.Addr().String()
}

func (c *modeledCluster) startNode(name, address string, start func(node.Options) (*node.Node, error)) {
	started, err := start(node.Options{
		Name: name, ListenAddress: address, JoinAddresses: c.joinAddresses, Secret: []byte(modeledSecret), Clock: &clock.Local{},
		Logger: slog.New(slog.DiscardHandler), Listen: func(address string) (net.Listener, error) { return c.listeners[address], nil },
	})
	require.NoError(c.b, err)
	c.b.Cleanup(func() { require.NoError(c.b, started.Close()) })
}

// startModeledCluster returns the endpoints and the credentials of a healthy cluster. Each slowDiskInterval-th disk is slow, unless that is 0.
func startModeledCluster(b *testing.B, code *pb.RedundancyCode, slowDiskInterval int) bench.Options {
	const nodeCount = 24
	c, root := &modeledCluster{b: b, listeners: map[string]net.Listener{}}, b.TempDir()
	c.joinAddresses = []string{c.openListener(), c.openListener(), c.openListener()}
	for index, address := range c.joinAddresses {
		name := fmt.Sprint("metadata-", index)
		c.startNode(name, address, func(options node.Options) (*node.Node, error) {
			return node.StartMetadata(options, node.MetadataOptions{Directory: filepath.Join(root, name), CacheSize: 256 << 20})
		})
	}
	for nodeIndex := range nodeCount {
		name, disks := fmt.Sprint("storage-", nodeIndex), modeledDisks{byDirectory: map[string]*volumefile.ModelFS{}}
		storage := node.StorageOptions{StateDirectories: []string{filepath.Join(root, name+"-state")}, FS: disks}
		for diskIndex := range *modeledDiskCount {
			model := volumefile.DiskModel{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200 << 20}
			if slowDiskInterval > 0 && (*modeledDiskCount*nodeIndex+diskIndex)%slowDiskInterval == 0 {
				model.OperationsPerSecond = 30
			}
			directory, disk := filepath.Join(root, fmt.Sprint(name, "-disk-", diskIndex)), volumefile.NewModelFS(disks.OSFS, model)
			disk.IsDelaying, disks.byDirectory[directory], storage.Directories = true, disk, append(storage.Directories, directory)
		}
		// Without a chunk cache, a restore reaches the storage nodes.
		gateway := node.GatewayOptions{S3Address: c.openListener(), BufferSize: 256 << 20, SpoolMemorySize: 256 << 20}
		c.endpoints = append(c.endpoints, "http://"+gateway.S3Address)
		c.startNode(name, c.openListener(), func(options node.Options) (*node.Node, error) { return node.StartStorage(options, storage, gateway) })
	}
	client, err := admin.NewClient([]byte(modeledSecret), c.joinAddresses, nil)
	require.NoError(b, err)
	defer client.Close()
	settings := systemstate.GetDefaultSettings()
	settings.ErasureCode, settings.ReplicaCount = code, 3
	_, rootKey, err := client.InitializeCluster(b.Context(), settings)
	require.NoError(b, err)
	require.Eventually(b, func() bool {
		status, err := admin.GetStatus(b.Context(), client.Metadata)
		return err == nil && status.Healthy && len(status.Cluster.Nodes) == len(c.joinAddresses)+nodeCount &&
			status.Cluster.Volumes.NewChunkCode.EqualVT(code)
	}, time.Minute, time.Second)
	time.Sleep(5 * time.Second) // The pools of open volumes fill.
	return bench.Options{Endpoints: c.endpoints, AccessKey: rootKey.Id, SecretKey: rootKey.Secret, Region: "us-east-1"}
}

// BenchmarkSlowDisks offers each hard disk its share of the nightly backup, 2 MB/s in parts of 8 MiB. A slow disk does 30 operations
// per second. The first window of the backup includes the detection of those. It needs -benchtime 1x, and for each unit
// of -modeled-disk-count 1.5 cores and 3 GB in TMPDIR.
func BenchmarkSlowDisks(b *testing.B) {
	for _, code := range []*pb.RedundancyCode{{DataCount: 4, ParityCount: 3}, {DataCount: 16, ParityCount: 4}} {
		for _, slowDiskInterval := range []int{0, 20} {
			b.Run(fmt.Sprintf("%d+%d/slow_disk_interval=%d", code.DataCount, code.ParityCount, slowDiskInterval), func(b *testing.B) {
				options := startModeledCluster(b, code, slowDiskInterval)
				options.Agents, options.PartSize, options.PartsPerImage, options.UploadRate = *modeledDiskCount*5, 8<<20, 4, 10e6
				options.Customers, options.Retention, options.Duration = 8, time.Hour, 15*time.Second
				for _, window := range []string{"first", "second"} {
					options.Seed++
					result, err := bench.Run(b.Context(), options, io.Discard)
					require.NoError(b, err)
					require.NoError(b, result.Check())
					b.ReportMetric(result.PartsPerSecond, window+"-parts/s")
					for name, latency := range listLatencies(result) {
						b.ReportMetric(latency.P99, window+"-"+name+"-p99-ms")
					}
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
