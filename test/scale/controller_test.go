package scale

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

var (
	syntheticNodeCount  = flag.Int("synthetic-node-count", 500, "storage nodes of BenchmarkController, a multiple of 10 from 70")
	syntheticRangeCount = flag.Int("synthetic-range-count", 1000, "its object ranges")
	comparedExecutables = flag.String("compared-executables", "", "builds that the metadata nodes of it and of BenchmarkReferenceScan run in turn, separated by commas")
	profileDirectory    = flag.String("profile-directory", "", "where it writes profiles of the controller's node")
	measuredDuration    = flag.Duration("measured-duration", 2*time.Minute, "for how long it measures the CPU time of each state")
)

const (
	rackSize                               = 10
	syntheticDataCount, syntheticSlotCount = 4, 7
	accountsPerNode                        = 10
)

// largeCluster has real metadata nodes, 8 real storage nodes as witnesses, and synthetic full ones.
type largeCluster struct {
	*devtest.Cluster
	b           *testing.B
	tier        *syntheticTier
	nodes       []*syntheticNode
	volumeCount int
	// killedNode is a former controller, until the metadata nodes restart.
	killedNode *devcluster.Node
}

func (c *largeCluster) logFigure(format string, arguments ...any) {
	fmt.Printf("%s  %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func startLargeCluster(b *testing.B) *largeCluster {
	c := &largeCluster{b: b, Cluster: devtest.Start(b, devtest.Options{StorageNodeCount: 8, ChangeSettings: func(settings *pb.Settings) {
		settings.RepairDelayUs = time.Hour.Microseconds()
	}})}
	c.tier = &syntheticTier{credentials: c.Admin.Credentials, joinAddresses: c.Admin.JoinAddresses}
	_, err := c.NewS3Client(0).CreateBucket(b.Context(), &s3.CreateBucketInput{Bucket: new(agedBucket)})
	require.NoError(b, err)
	require.NoError(b, SplitBucket(b.Context(), c.Admin, Dataset{Bucket: agedBucket, KeyCount: 400e6}, *syntheticRangeCount))
	accounts := Accounts{AccountCount: accountsPerNode * *syntheticNodeCount, UsersPerAccount: 5, StatementCount: 2}
	_, err = AddAccounts(b.Context(), c.Admin, accounts)
	require.NoError(b, err)
	c.logFigure("%d ranges and %d keys added", *syntheticRangeCount, accounts.AccountCount*accounts.UsersPerAccount*keysPerUser)
	for len(c.nodes) < *syntheticNodeCount {
		for range min(5*rackSize, *syntheticNodeCount-len(c.nodes)) {
			c.addNode()
		}
		c.waitUntil(time.Now(), func() error { return c.checkReported(c.nodes) })
	}
	c.logFigure("%d nodes added", len(c.nodes))
	for _, n := range c.nodes {
		n.stop() // They would take the cores of a small machine.
	}
	c.addVolumes()
	c.logFigure("%d volumes added", c.volumeCount)
	for _, node := range listNodes(c.Cluster, "metadata") {
		node.Kill()
	}
	c.tier.hasSpace.Store(true)
	c.restartStorageNodes(c.nodes)
	for _, n := range c.nodes {
		n.markCompared()
	}
	return c
}

// markCompared gives the disks the state in which an earlier controller has left them.
func (n *syntheticNode) markCompared() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index := range n.disks {
		n.disks[index].comparedBootID = n.bootID
	}
}

func (c *largeCluster) addNode() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.b, err)
	n := &syntheticNode{syntheticTier: c.tier, name: fmt.Sprintf("synthetic-%04d", len(c.nodes)), address: listener.Addr().String(),
		failureDomain: fmt.Sprint("rack-", len(c.nodes)/rackSize)}
	firstDiskID := object.NewRandomID()
	for index := range n.disks {
		n.disks[index] = syntheticDisk{id: firstDiskID + uint64(index), storedMembers: map[uint64]*storedMember{}}
	}
	n.startNode(listener)
	c.b.Cleanup(func() { n.stop() })
	c.nodes = append(c.nodes, n)
}

// addVolumes puts the members of each volume into different racks. The next controller loads them.
func (c *largeCluster) addVolumes() {
	c.volumeCount = int(float64(len(c.nodes)) * agedDiskCount * syntheticStoredSize / syntheticMemberSize / syntheticSlotCount)
	random := rand.New(rand.NewPCG(1, 1))
	group, ctx := errgroup.WithContext(c.b.Context())
	group.SetLimit(agingConcurrency)
	for index := range c.volumeCount {
		record := &pb.Volume{
			Id: firstAgedVolumeID + uint64(index), Generation: 1, IsSealed: true, IsSwept: true, TracksFormerMembers: true,
			Code: &pb.RedundancyCode{DataCount: syntheticDataCount, ParityCount: syntheticSlotCount - syntheticDataCount},
		}
		for slot, rack := range random.Perm(len(c.nodes) / rackSize)[:syntheticSlotCount] {
			n := c.nodes[rack*rackSize+random.IntN(rackSize)]
			d := &n.disks[random.IntN(agedDiskCount)]
			d.sealedMembers = append(d.sealedMembers, sealedMember{uint32(record.Id), uint32(slot)})
			record.Members = append(record.Members, &pb.VolumeMember{DiskId: d.id, Address: n.address})
		}
		group.Go(func() error { return c.Admin.Metadata.PutVolume(ctx, record) })
	}
	require.NoError(c.b, group.Wait())
}

// waitUntil returns the seconds from start until check has returned nil.
func (c *largeCluster) waitUntil(start time.Time, check func() error) float64 {
	for loggedAt := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		err := check()
		if err == nil {
			return time.Since(start).Seconds()
		}
		require.Less(c.b, time.Since(start), agingTimeout, "%v", err)
		if time.Since(loggedAt) > 30*time.Second {
			loggedAt = time.Now()
			c.logFigure("waiting: %.400v", err)
		}
	}
}

func (c *largeCluster) checkVolumesHealthy() error {
	status, err := GetClusterStatus(c.b.Context(), c.Admin)
	if volumes := status.GetVolumes(); err == nil && (!volumes.GetIsLoaded() || volumes.DegradedCount > 0 || volumes.VolumeCount < uint64(c.volumeCount)) {
		return fmt.Errorf("%d of %d volumes are loaded, and %d are degraded: %s", volumes.GetVolumeCount(), c.volumeCount, volumes.GetDegradedCount(),
			volumes.GetBlockingCause())
	}
	return err
}

// findController also returns another metadata node.
func (c *largeCluster) findController() (controller, other *devcluster.Node) {
	status, err := GetClusterStatus(c.b.Context(), c.Admin)
	require.NoError(c.b, err)
	others := slices.DeleteFunc(listNodes(c.Cluster, "metadata"), func(node *devcluster.Node) bool {
		return node.Name == status.ControllerName || node == c.killedNode
	})
	return c.GetNode(status.ControllerName), others[0]
}

func listComparedExecutables(cluster *devtest.Cluster) []string {
	return strings.Split(cmp.Or(*comparedExecutables, cluster.Executable), ",")
}

func restartWithExecutable(b *testing.B, cluster *devtest.Cluster, executable string) {
	nodes := listNodes(cluster, "metadata")
	for _, node := range nodes {
		node.Arguments[0] = executable
	}
	restartNodes(b, nodes...)
}

func (c *largeCluster) startMetadataNodes(executable string) {
	start := time.Now()
	restartWithExecutable(c.b, c.Cluster, executable)
	c.killedNode = nil
	c.logFigure("%s: healthy %.0f s after the start of the metadata nodes", filepath.Base(executable), c.waitUntil(start, c.checkVolumesHealthy))
	// The controller reads all records again a minute after it has loaded them.
	time.Sleep(time.Minute + time.Since(start)/2)
}

func (c *largeCluster) saveProfile(node *devcluster.Node, query, name string) {
	request, err := http.NewRequestWithContext(c.b.Context(), http.MethodGet, node.AdminURL+"/debug/pprof/"+query, nil)
	require.NoError(c.b, err)
	request.SetBasicAuth("", c.Admin.Credentials.ListAdminTokens()[0])
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.b, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.b, err)
	require.NoError(c.b, os.WriteFile(filepath.Join(*profileDirectory, filepath.Base(node.Arguments[0])+"-"+name+".pprof"), content, 0o600))
}

// measureUsage logs the CPU time and the memory of the controller's node and of another one, whose difference is the controller's.
func (c *largeCluster) measureUsage(state string) {
	controller, other := c.findController()
	before := [...]map[string]float64{readProcessMetrics(c.b, controller), readProcessMetrics(c.b, other)}
	start, receivedBytes := time.Now(), c.nodes[0].receivedBytes.Load()
	if *profileDirectory != "" {
		c.saveProfile(controller, "allocs", state+"-allocs-before")
		c.saveProfile(controller, fmt.Sprint("profile?seconds=", int(measuredDuration.Seconds())), state+"-cpu")
		c.saveProfile(controller, "allocs", state+"-allocs")
	}
	time.Sleep(*measuredDuration - time.Since(start))
	seconds := time.Since(start).Seconds()
	for index, node := range []*devcluster.Node{controller, other} {
		after := readProcessMetrics(c.b, node)
		getRate := func(name string) float64 { return (after[name] - before[index][name]) / seconds }
		c.logFigure("%s, %s: %.3f cores, %.0f MiB resident, %.0f MiB allocated per second, next collection at %.0f MiB, %.0f descriptors", state,
			[]string{"controller's node", "other metadata node"}[index], getRate("process_cpu_seconds_total"), after["process_resident_memory_bytes"]/(1<<20),
			getRate("go_memstats_alloc_bytes_total")/(1<<20), after["go_memstats_next_gc_bytes"]/(1<<20), after["process_open_fds"])
	}
	c.logFigure("%s: a storage node receives %.0f bytes of heartbeat responses per second", state,
		float64(c.nodes[0].receivedBytes.Load()-receivedBytes)/seconds)
}

// measureKeyChange logs the largest number of bytes that a node receives during the deletion of a key, heartbeats included.
func (c *largeCluster) measureKeyChange() {
	key := systemstate.NewAccessKey("deleted")
	_, err := c.Admin.ChangeAccessKey(c.b.Context(), &pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}})
	require.NoError(c.b, err)
	time.Sleep(time.Second)
	for _, n := range c.nodes {
		n.receivedBytes.Store(0)
	}
	start := time.Now()
	_, err = c.Admin.ChangeAccessKey(c.b.Context(), &pb.AccessKeyChange{Id: key.Id, Change: &pb.AccessKeyChange_Delete{Delete: true}})
	require.NoError(c.b, err)
	var maxBytes int64
	for _, n := range c.nodes {
		maxBytes = max(maxBytes, n.receivedBytes.Load())
	}
	c.logFigure("key deletion: %.2f s, in which a node receives at most %d bytes", time.Since(start).Seconds(), maxBytes)
}

func (c *largeCluster) restartStorageNodes(nodes []*syntheticNode) {
	for _, n := range nodes {
		n.stop()
		listener, err := net.Listen("tcp", n.address)
		require.NoError(c.b, err)
		n.startNode(listener)
	}
}

func (c *largeCluster) checkRackSafeToStop(rack int) error {
	request := &pb.ControlRequest{Operation: &pb.ControlRequest_CheckDomainSafeToStop{CheckDomainSafeToStop: c.nodes[rack*rackSize].name}}
	response, err := c.Admin.Metadata.CallController(c.b.Context(), request)
	if err == nil && !response.StopSafety.IsSafe {
		return fmt.Errorf("rack %d is not safe to stop: %v", rack, response.StopSafety.Checks)
	}
	return err
}

// measureRollingRestart restarts a few racks, each as soon as the controller allows it.
func (c *largeCluster) measureRollingRestart() {
	const rackCount = 2
	c.waitUntil(time.Now(), func() error { return c.checkRackSafeToStop(0) })
	for rack := range rackCount {
		start, nodes := time.Now(), c.nodes[rack*rackSize:][:rackSize]
		c.restartStorageNodes(nodes)
		c.waitUntil(start, func() error { return c.checkReported(nodes) })
		c.logFigure("rolling restart: the next rack is safe to stop after %.1f s", c.waitUntil(start, func() error { return c.checkRackSafeToStop(rack + 1) }))
	}
}

func (c *largeCluster) checkReported(nodes []*syntheticNode) error {
	status, err := GetClusterStatus(c.b.Context(), c.Admin)
	for _, n := range nodes {
		if err == nil && !slices.ContainsFunc(status.Nodes, func(node *pb.NodeStatus) bool { return node.Report.BootId == n.bootID }) {
			return fmt.Errorf("the controller has no report from the current boot of %s", n.name)
		}
	}
	return err
}

// measureFailover kills the controller's node, and stops a storage node that needs repair at once.
func (c *largeCluster) measureFailover() {
	setRepairDelay := func(delay time.Duration) {
		_, err := c.Admin.UpdateSettings(c.b.Context(), func(settings *pb.Settings) { settings.RepairDelayUs = delay.Microseconds() })
		require.NoError(c.b, err)
	}
	controller, _ := c.findController()
	setRepairDelay(10 * time.Second)
	lost, start := c.nodes[len(c.nodes)-1:], time.Now()
	c.tier.replacedAddresses.Clear()
	lost[0].stop()
	controller.Kill()
	c.killedNode = controller
	c.logFigure("failover: a gateway has volumes after %.1f s", c.waitUntil(start, func() error { return c.nodes[0].requestVolumes(c.b.Context()) }))
	c.logFigure("failover: rebuilds start after %.1f s", c.waitUntil(start, func() error {
		if _, isReplaced := c.tier.replacedAddresses.Load(lost[0].address); !isReplaced {
			return fmt.Errorf("no member of %s is being rebuilt", lost[0].name)
		}
		return nil
	}))
	successor, _ := c.findController()
	c.logFigure("failover: the controller's node has %.0f MiB resident", readProcessMetrics(c.b, successor)["process_resident_memory_bytes"]/(1<<20))
	setRepairDelay(time.Hour)
	c.restartStorageNodes(lost)
}

// BenchmarkController measures all services of the controller in year seven, with real connections. It needs -benchtime 1x,
// 4 cores, 8 GiB of memory and 10 minutes. 1,000 nodes need more than 8 cores, and 16,000 descriptors.
func BenchmarkController(b *testing.B) {
	c := startLargeCluster(b)
	for _, executable := range listComparedExecutables(c.Cluster) {
		c.startMetadataNodes(executable)
		c.measureUsage("idle")
		c.measureKeyChange()
		c.tier.isWriting.Store(true)
		c.measureUsage("writing")
		c.tier.hasSlowDisks.Store(true)
		c.measureUsage("slow-disks")
		c.tier.isWriting.Store(false)
		c.tier.hasSlowDisks.Store(false)
		c.measureRollingRestart()
		c.measureFailover()
		c.waitUntil(time.Now(), c.checkVolumesHealthy)
		c.tier.hasSpace.Store(false)
		c.tier.isWriting.Store(true)
		time.Sleep(10 * time.Second) // The open volumes are sealed.
		c.measureUsage("full")
		c.tier.hasSpace.Store(true)
		c.tier.isWriting.Store(false)
	}
	b.ReportMetric(0, "ns/op")
}
