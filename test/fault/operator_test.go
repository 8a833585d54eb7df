//go:build linux

package fault

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const (
	minProtectedRackCount, maxRackCount = 3, 4
	// minCodedNodeCount is the number of storage nodes from which the erasure code applies.
	minCodedNodeCount = 8
	// From these sizes on, a history adds nodes only to replace others or to follow the advice of the status.
	maxStorageCount, maxMetadataCount = 11, 7
)

// operatorHistory is a scenario whose nodes and settings change.
type operatorHistory struct {
	*scenario
	objects *workload.Objects
	locks   *workload.Locks
	// rackCount is the number of racks that have joined.
	rackCount int
	drained   []*cluster.Node
	// toleratedDiskCount is the lowest number of storage disk losses that was promised for any write so far.
	toleratedDiskCount int
	// minMetadataCount is the number of metadata nodes that the replica count setting needs.
	minMetadataCount int
}

type operatorStep struct {
	name  string
	apply func(*operatorHistory, cluster.Role)
}

func listOperatorSteps() []operatorStep {
	return []operatorStep{
		{"join", (*operatorHistory).joinRack},
		{"drain", (*operatorHistory).drainNodes},
		{"activate", (*operatorHistory).activateNodes},
		{"decommission", (*operatorHistory).decommissionNode},
		{"cancel a decommission", (*operatorHistory).cancelDecommission},
		{"replace at the same address", (*operatorHistory).replaceDisk},
		{"replace at a new address", (*operatorHistory).replaceHost},
		{"restart", (*operatorHistory).restartNode},
		{"move to another rack", (*operatorHistory).changeRack},
		{"restart a rack", (*operatorHistory).restartRack},
		{"change settings", (*operatorHistory).changeSettings},
	}
}

// An operator changes a cluster at random, under load. Whenever the status then says healthy, each
// failure that the guarantees tolerate must leave every version readable and the cluster writable.
func TestOperatorHistories(t *testing.T) {
	t.Parallel()
	for index := range selectSize(1, 4) {
		// The name seeds the scenario.
		t.Run(fmt.Sprint("history-", index), func(t *testing.T) {
			if *isLongRun {
				t.Parallel() // In sequence, the histories take longer than any other scenario.
			}
			diskBandwidth.RLock()
			defer diskBandwidth.RUnlock()
			runOperatorHistory(t, []int{minCodedNodeCount, 4}[(*seed+uint64(index))%2], selectSize(1, 3))
		})
	}
}

// The volumes are written on two racks, and three cannot protect them.
func TestRackFailsAfterTheRemedyForACodeThatNeedsFourRacks(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	h := startOperatorHistory(t, minCodedNodeCount)
	h.runUntilSuccess("settings", "--erasure-code=6+2")
	h.writeVersions()
	require.NoError(t, h.cluster.WaitUntil(func() error {
		if racks := h.listRequiredRacks(); len(racks) != maxRackCount {
			return fmt.Errorf("the status asks for %d racks, expected %d", len(racks), maxRackCount)
		}
		return nil
	}))
	h.failRack()
	h.waitUntilHealthy()
	h.verifyAfterRestart()
}

func TestHalfOfTheStorageNodesAreErased(t *testing.T) {
	t.Parallel()
	diskBandwidth.RLock()
	defer diskBandwidth.RUnlock()
	h := startOperatorHistory(t, 4)
	h.waitUntilHealthy()
	h.failDisks()
	h.waitUntilHealthy()
	h.verifyAfterRestart()
}

func startOperatorHistory(t *testing.T, storageCount int) *operatorHistory {
	h := &operatorHistory{rackCount: 2, toleratedDiskCount: parityCount, minMetadataCount: 3}
	h.scenario = startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: storageCount, GatewayCount: 1, RackCount: h.rackCount})
	h.objects, h.locks = workload.NewObjects(h.getWorkloadConfig(), true), workload.NewLocks(h.getWorkloadConfig(), true)
	h.setUpWorkloads(h.objects, sequentialLocks{h.locks})
	h.startWorkloads()
	h.writeVersions()
	return h
}

func runOperatorHistory(t *testing.T, storageCount, roundCount int) {
	h := startOperatorHistory(t, storageCount)
	for range roundCount {
		steps := listOperatorSteps()
		for _, index := range h.random.Perm(len(steps)) {
			role := []cluster.Role{cluster.Metadata, cluster.Storage}[h.random.IntN(2)]
			h.logEvent("step: %s (%s)", steps[index].name, role)
			steps[index].apply(h, role)
			h.writeVersions()
		}
		failures := []func(){h.failRack, h.failDisks, h.failController}
		for _, index := range h.random.Perm(len(failures)) {
			h.waitUntilHealthy()
			failures[index]()
		}
	}
	h.waitUntilHealthy()
	h.verifyAfterRestart()
}

// sequentialLocks has no background load, so that TryAllRemovals can run at any time.
type sequentialLocks struct{ *workload.Locks }

func (sequentialLocks) Run(context.Context) {}

func formatRack(index int) string { return fmt.Sprint("rack-", index) }

func (h *operatorHistory) selectRack() string { return formatRack(h.random.IntN(h.rackCount)) }

func (h *operatorHistory) listRack(rack string, roles ...cluster.Role) []*cluster.Node {
	return slices.DeleteFunc(h.cluster.ListNodes(roles...), func(node *cluster.Node) bool { return node.FailureDomain != rack })
}

func (h *operatorHistory) countNodes(role cluster.Role) int { return len(h.cluster.ListNodes(role)) }

func (h *operatorHistory) waitUntilHealthy() { require.NoError(h, h.cluster.WaitUntilHealthy()) }

func (h *operatorHistory) getStatus() *cluster.Status {
	status, err := h.cluster.GetStatus()
	require.NoError(h, err)
	return status
}

func (h *operatorHistory) writeVersions() {
	if h.countNodes(cluster.Storage) < minCodedNodeCount {
		h.toleratedDiskCount = 2
	}
	const objectCount = 8
	initialCount := h.objects.GetClient().GetWriteCount()
	h.objects.WriteObjects(objectCount)
	require.NoError(h, h.objects.GetClient().GetError())
	require.GreaterOrEqual(h, h.objects.GetClient().GetWriteCount(), initialCount+objectCount)
	require.NoError(h, h.locks.CreateLockedVersions())
}

func (h *operatorHistory) addNode(role cluster.Role, rack string) {
	node, err := h.cluster.AddNode(role, rack)
	require.NoError(h, err)
	h.logEvent("added %v to %s", node, rack)
}

// joinRack adds the nodes of a new rack, or more nodes to an existing one.
func (h *operatorHistory) joinRack(cluster.Role) {
	rack := h.selectRack()
	if h.rackCount < maxRackCount {
		rack = formatRack(h.rackCount)
		h.rackCount++
	}
	for range min(1+h.random.IntN(4), maxStorageCount-h.countNodes(cluster.Storage)) {
		h.addNode(cluster.Storage, rack)
	}
	for range min(1+h.random.IntN(3), maxMetadataCount-h.countNodes(cluster.Metadata)) {
		h.addNode(cluster.Metadata, rack)
	}
}

// setNodeState repeats the command until the controller knows the node and accepts it.
func (h *operatorHistory) setNodeState(command string, node *cluster.Node) {
	h.logEvent("%s %v", command, node)
	require.NoError(h, h.cluster.WaitUntil(func() error { return h.cluster.SetNodeState(command, node) }))
	if h.drained = slices.DeleteFunc(h.drained, func(other *cluster.Node) bool { return other == node }); command == "drain" {
		h.drained = append(h.drained, node)
	}
}

// drainNodes drains the storage nodes of a rack, or one metadata node.
func (h *operatorHistory) drainNodes(role cluster.Role) {
	nodes := h.listRack(h.selectRack(), role)
	if role == cluster.Metadata {
		h.activateNodes(role)
		nodes = h.selectNodes(role, 1)
	}
	for _, node := range nodes {
		h.setNodeState("drain", node)
	}
}

func (h *operatorHistory) activateNodes(role cluster.Role) {
	for _, node := range slices.Clone(h.drained) {
		if node.Role == role {
			h.setNodeState("activate", node)
		}
	}
}

// tryCommand reports whether the cluster accepts a command. A refusal must contain expectedRefusal.
func (h *operatorHistory) tryCommand(expectedRefusal string, arguments ...string) bool {
	_, err := h.cluster.RunCommand(h.Context(), arguments...)
	if err != nil {
		require.ErrorContains(h, err, expectedRefusal)
	}
	h.logEvent("%s: error %v", strings.Join(arguments, " "), err)
	return err == nil
}

// startDecommission returns nil if the cluster refuses.
func (h *operatorHistory) startDecommission(role cluster.Role) *cluster.Node {
	node := h.selectNodes(role, 1)[0]
	if role == cluster.Metadata && h.countNodes(role) <= h.minMetadataCount || role == cluster.Storage && h.countNodes(role) <= 4 {
		h.addNode(role, h.selectRack())
	}
	h.waitUntilHealthy()
	if !h.tryCommand("cannot decommission", "node", "decommission", node.Name, "--no-wait") {
		return nil
	}
	h.drained = slices.DeleteFunc(h.drained, func(other *cluster.Node) bool { return other == node })
	if role == cluster.Storage && h.countNodes(role) <= minCodedNodeCount {
		h.toleratedDiskCount = 2
	}
	return node
}

func (h *operatorHistory) decommissionNode(role cluster.Role) {
	if node := h.startDecommission(role); node != nil {
		h.writeVersions()
		require.NoError(h, h.cluster.WaitUntilDecommissioned(node))
		require.NoError(h, h.cluster.RemoveNode(node))
	}
}

func (h *operatorHistory) cancelDecommission(role cluster.Role) {
	if node := h.startDecommission(role); node != nil {
		time.Sleep(time.Duration(h.random.IntN(1500)) * time.Millisecond)
		h.setNodeState("activate", node)
	}
}

func (h *operatorHistory) replaceDisk(role cluster.Role) {
	h.waitUntilHealthy()
	nodes := h.selectNodes(role, 1)
	h.logEvent("erase %v", nodes)
	h.eraseDisks(h.writeVersions, nodes...)
}

// replaceHost follows the manual: the new node starts under a new name, and the dead one is decommissioned.
func (h *operatorHistory) replaceHost(role cluster.Role) {
	if role == cluster.Metadata {
		h.activateNodes(role) // A decommission does not count drained metadata nodes.
	}
	h.waitUntilHealthy()
	node := h.selectNodes(role, 1)[0]
	require.NoError(h, h.cluster.RemoveNode(node))
	h.addNode(role, node.FailureDomain)
	h.setNodeState("decommission", node)
	h.writeVersions()
	require.NoError(h, h.cluster.WaitUntilDecommissioned(node))
}

func (h *operatorHistory) restartNode(role cluster.Role) {
	h.waitUntilHealthy()
	node := h.selectNodes(role, 1)[0]
	h.logEvent("restart %v", node)
	h.restartGracefully(node)
}

func (h *operatorHistory) changeRack(role cluster.Role) {
	h.waitUntilHealthy()
	node := h.selectNodes(role, 1)[0]
	node.FailureDomain = h.selectRack()
	h.logEvent("restart %v in %s", node, node.FailureDomain)
	h.restartGracefully(node)
}

// restartRack stops the storage nodes of a rack for longer than the repair delay, with writes meanwhile.
func (h *operatorHistory) restartRack(cluster.Role) {
	nodes := h.listRack(h.selectRack(), cluster.Storage)
	nodes = nodes[:min(len(nodes), h.countNodes(cluster.Storage)-2)]
	h.logEvent("stop %v", nodes)
	cluster.Kill(nodes...)
	h.writeVersions()
	h.holdFault()
	h.writeVersions()
	h.startNodes(nodes...)
}

func (h *operatorHistory) changeSettings(role cluster.Role) {
	if role == cluster.Storage {
		dataCount, parityCount := 2+h.random.IntN(5), 1+h.random.IntN(4)
		if h.tryCommand("erasure code", "settings", fmt.Sprintf("--erasure-code=%d+%d", dataCount, parityCount)) {
			require.GreaterOrEqual(h, parityCount, 2)
			h.toleratedDiskCount = min(h.toleratedDiskCount, parityCount)
		}
		return
	}
	h.minMetadataCount = 3
	if h.countNodes(cluster.Metadata) > 5 && h.random.IntN(2) == 0 {
		h.minMetadataCount = 5
	}
	_, err := h.cluster.RunCommand(h.Context(), "settings", fmt.Sprint("--replica-count=", h.minMetadataCount), "--range-max-size=64KiB")
	require.NoError(h, err)
}

// verifyDuringFailure reads every version and lock past the gateway's cache, and writes new ones.
func (h *operatorHistory) verifyDuringFailure() {
	h.readWithoutCache(h.objects)
	h.locks.TryAllRemovals()
	require.NoError(h, h.locks.GetClient().GetError())
	h.writeVersions()
}

var requiredDomainCountPattern = regexp.MustCompile(`at least (\d+) failure domains`)

// listRequiredRacks returns as many racks as the status asks for.
func (h *operatorHistory) listRequiredRacks() (racks []string) {
	rackCount := minProtectedRackCount
	for _, match := range requiredDomainCountPattern.FindAllSubmatch(h.getStatus().Checks, -1) {
		count, err := strconv.Atoi(string(match[1]))
		require.NoError(h, err)
		rackCount = max(rackCount, count)
	}
	for index := range rackCount {
		racks = append(racks, formatRack(index))
	}
	return racks
}

// failRack adds nodes to the smallest racks while the status asks for that, and then kills a rack.
func (h *operatorHistory) failRack() {
	for attempt := 0; h.getStatus().HasCheck("failure_domains_insufficient"); attempt++ {
		require.Less(h, attempt, 8, "more nodes do not end the check: %s", h.getStatus().Checks)
		for _, role := range []cluster.Role{cluster.Metadata, cluster.Storage} {
			racks := h.listRequiredRacks()
			if role == cluster.Metadata {
				racks = racks[:minProtectedRackCount]
			}
			rack := slices.MinFunc(racks, func(left, right string) int {
				return len(h.listRack(left, role)) - len(h.listRack(right, role))
			})
			if len(h.listRack(rack, role)) < map[cluster.Role]int{cluster.Metadata: 2, cluster.Storage: 4}[role] {
				h.addNode(role, rack)
			}
		}
		h.waitUntilHealthy()
	}
	h.waitUntilHealthy()
	rack := h.selectRack()
	for h.countNodes(cluster.Storage)-len(h.listRack(rack, cluster.Storage)) < 2 {
		rack = h.selectRack() // Writes need two storage nodes.
	}
	nodes := h.listRack(rack, cluster.Metadata, cluster.Storage)
	h.logEvent("failure: kill %s: %v", rack, nodes)
	cluster.Kill(nodes...)
	h.verifyDuringFailure()
	h.startNodes(nodes...)
}

func (h *operatorHistory) failDisks() {
	nodes := append(h.selectNodes(cluster.Storage, h.toleratedDiskCount), h.selectNodes(cluster.Metadata, h.minMetadataCount/2)...)
	h.logEvent("failure: erase %v", nodes)
	cluster.Kill(nodes...)
	require.NoError(h, h.cluster.EraseDisks(nodes...))
	h.verifyDuringFailure()
	h.startNodes(nodes...)
	require.NoError(h, h.cluster.NameDestroyedWitnesses(h.Context(), nodes...))
}

func (h *operatorHistory) failController() {
	name, nodes := h.getStatus().Controller, h.cluster.ListNodes(cluster.Metadata)
	controller := nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Name == name })]
	h.logEvent("failure: kill the controller %v", controller)
	cluster.Kill(controller)
	h.verifyDuringFailure()
	h.startNodes(controller)
}
