//go:build linux

package fault

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
)

const flippedBitCount = 20

// fault disturbs a node for a while and then ends the disturbance.
type fault struct {
	name   string
	inject func(*scenario, *cluster.Node)
}

// listProcessAndNetworkFaults returns the faults that leave disks and clocks intact.
func listProcessAndNetworkFaults() []fault {
	return []fault{
		{"kill", (*scenario).killNode},
		{"restart gracefully", (*scenario).restartGracefully},
		{"pause", (*scenario).pauseNode},
		{"isolate", (*scenario).isolateNode},
		{"block outbound traffic of", (*scenario).blockOutbound},
		{"block inbound traffic of", (*scenario).blockInbound},
		{"cut one metadata link of", (*scenario).cutOneLink},
		{"pause and isolate with a gateway", (*scenario).isolateWithGateway},
	}
}

func listAllFaults() []fault {
	return append(listProcessAndNetworkFaults(),
		fault{"restart gracefully a gateway, and then", (*scenario).restartGatewayAndNode},
		fault{"shift the clock of", (*scenario).shiftClock},
		fault{"erase the disk of", func(s *scenario, node *cluster.Node) { s.eraseDisks(func() {}, node) }},
		fault{"restore an old disk of", (*scenario).restoreOldDisk},
		fault{"flip bits on", (*scenario).flipBits},
	)
}

// injectFaults injects one fault at a time, in shuffled rounds, for duration
// and at least minCount times. After each, the cluster must become healthy and accept writes.
func (s *scenario) injectFaults(faults []fault, selectNode func() *cluster.Node, minCount int, duration time.Duration) {
	count := 0
	for start := time.Now(); count < minCount || time.Since(start) < duration; count++ {
		if count%len(faults) == 0 {
			s.random.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
		}
		current, node := faults[count%len(faults)], selectNode()
		s.logEvent("%s %v", current.name, node)
		current.inject(s, node)
		require.NoError(s, s.cluster.WaitUntilHealthy())
		s.waitForWrites()
		// Load without a fault lets leaders rebalance and connections reopen.
		time.Sleep(selectSize(0, time.Second))
	}
	s.logEvent("injected %d faults", count)
}

// selectRandomNode returns a metadata node half of the time, and otherwise a storage node.
func (s *scenario) selectRandomNode() *cluster.Node {
	return s.selectNodes([]cluster.Role{cluster.Metadata, cluster.Storage}[s.random.IntN(2)], 1)[0]
}

func (s *scenario) selectNodes(role cluster.Role, count int, excluded ...*cluster.Node) []*cluster.Node {
	nodes := slices.DeleteFunc(s.cluster.ListNodes(role), func(node *cluster.Node) bool { return slices.Contains(excluded, node) })
	s.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:count]
}

func (s *scenario) findLeader(bucket, key string) *cluster.Node {
	leader, err := s.cluster.FindLeader(bucket, key)
	require.NoError(s, err)
	return leader
}

// holdFault sleeps for longer than the 2 s failover bound, so that the end of a fault cannot hide a missing failover.
func (s *scenario) holdFault() {
	time.Sleep(2500*time.Millisecond + time.Duration(s.random.Int64N(int64(selectSize(time.Millisecond, 2*time.Second)))))
}

func (s *scenario) killNode(node *cluster.Node) {
	cluster.Kill(node)
	s.holdFault()
	s.startNodes(node)
}

func (s *scenario) restartAllNodes() {
	cluster.Kill(s.cluster.ListNodes()...)
	s.startNodes(s.cluster.ListNodes()...)
}

func (s *scenario) restartGracefully(node *cluster.Node) {
	require.NoError(s, node.Terminate())
	s.startNodes(node)
}

// restartGatewayAndNode makes sure that a round stops a node with S3 requests in progress, whatever the role of node.
func (s *scenario) restartGatewayAndNode(node *cluster.Node) {
	s.restartGracefully(s.selectNodes(cluster.Storage, 1, node)[0])
	require.NoError(s, s.cluster.WaitUntilHealthy())
	s.restartGracefully(node)
}

func (s *scenario) pauseNode(node *cluster.Node) {
	node.Pause()
	s.holdFault()
	node.Resume()
}

func (s *scenario) isolateNode(node *cluster.Node) {
	s.cluster.Network.Partition([]*cluster.Node{node}, s.cluster.ListNodes())
	s.holdFault()
	s.cluster.Network.RemovePartitions()
}

func (s *scenario) blockOutbound(node *cluster.Node) {
	s.cluster.Network.Block([]*cluster.Node{node}, s.cluster.ListNodes())
	s.holdFault()
	s.cluster.Network.RemovePartitions()
}

func (s *scenario) blockInbound(node *cluster.Node) {
	s.cluster.Network.Block(s.cluster.ListNodes(), []*cluster.Node{node})
	s.holdFault()
	s.cluster.Network.RemovePartitions()
}

func (s *scenario) cutOneLink(node *cluster.Node) {
	s.cluster.Network.Partition([]*cluster.Node{node}, s.selectNodes(cluster.Metadata, 1, node))
	s.holdFault()
	s.cluster.Network.RemovePartitions()
}

// isolateWithGateway leaves a deposed leader as the only metadata node that one
// gateway reaches. The pause keeps it from stepping down before that gateway's reads arrive.
func (s *scenario) isolateWithGateway(node *cluster.Node) {
	majority := slices.DeleteFunc(s.cluster.ListNodes(cluster.Metadata), func(other *cluster.Node) bool { return other == node })
	s.cluster.Network.Partition(append(s.selectNodes(cluster.Storage, 1), node), majority)
	s.pauseNode(node)
	time.Sleep(time.Second)
	s.cluster.Network.RemovePartitions()
}

func (s *scenario) shiftClock(node *cluster.Node) {
	offsets := []time.Duration{clockJump, -clockJump, time.Hour, -time.Minute}
	s.setClockOffset(offsets[s.random.IntN(len(offsets))], node)
	s.holdFault()
	s.setClockOffset(0, node)
}

func (s *scenario) setClockOffset(offset time.Duration, nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(s, node.SetClockOffset(offset))
	}
}

// confirmClock sets the cluster time to the nodes' clocks, which have offset.
func (s *scenario) confirmClock(offset time.Duration, flags ...string) {
	s.logEvent("confirm clock offset %v %v", offset, flags)
	require.NoError(s, s.cluster.WaitUntil(func() error {
		arguments := []string{"clock", "confirm", "--time", time.Now().Add(offset).Format(time.RFC3339)}
		_, err := s.cluster.RunCommand(s.Context(), append(arguments, flags...)...)
		return err
	}))
}

// eraseDisks kills nodes at once, calls whileStopped, and restarts them on empty disks.
func (s *scenario) eraseDisks(whileStopped func(), nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	require.NoError(s, s.cluster.EraseDisks(nodes...))
	whileStopped()
	s.startAfterDiskLoss(nodes...)
}

// startAfterDiskLoss restarts stopped nodes of one role. Calls alternate between waiting until the
// status reports the nodes as dead, and restarting them before the controller can miss them.
func (s *scenario) startAfterDiskLoss(nodes ...*cluster.Node) {
	const minCopyCount = 3
	if s.diskLossCount++; s.diskLossCount%2 == 1 {
		// Repair can restore full redundancy meanwhile, unless too few nodes remain for the copies or shards.
		expectsDegraded := len(s.cluster.ListNodes(nodes[0].Role))-len(nodes) < minCopyCount || len(nodes) == parityCount
		require.NoError(s, s.cluster.WaitUntilDead(expectsDegraded, nodes...))
	}
	s.startNodes(nodes...)
}

// eraseMinority erases as many metadata disks at once as the replication factor tolerates, and pauses node meanwhile.
func (s *scenario) eraseMinority(node *cluster.Node) {
	count := 1
	if len(s.cluster.ListNodes(cluster.Metadata)) >= 7 {
		count = 2
	}
	s.eraseDisks(func() { s.pauseNode(node) }, s.selectNodes(cluster.Metadata, count, node)...)
}

// restoreOldDisk restarts a node on an image that lacks several seconds of writes that it has acknowledged.
func (s *scenario) restoreOldDisk(node *cluster.Node) {
	cluster.Kill(node)
	require.NoError(s, node.SaveDiskImage())
	s.startNodes(node)
	s.holdFault()
	require.NoError(s, s.cluster.WaitUntilHealthy())
	s.waitForWrites()
	cluster.Kill(node)
	require.NoError(s, node.RestoreDiskImage())
	if node.Role == cluster.Storage {
		s.startAfterDiskLoss(node)
	} else {
		// A metadata node returns at once, while its peers still count its acknowledgments.
		s.startNodes(node)
	}
	s.holdFault()
}

// flipBits corrupts the files of a running node, and restarts it so that it
// reads them. A metadata node may exit when it finds the damage. Its disk is
// then replaced, so that damage it has not found cannot coincide with the next fault.
func (s *scenario) flipBits(node *cluster.Node) {
	if node.Role == cluster.Metadata {
		node.ExpectExit()
	}
	require.NoError(s, node.FlipRandomBits(s.random, flippedBitCount))
	s.killNode(node)
	if node.Role == cluster.Metadata {
		node.ExpectExit()
		s.holdFault()
		s.eraseDisks(func() {}, node)
	}
}
