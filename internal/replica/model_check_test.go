package replica

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

var (
	scheduleCount = flag.Uint64("replica.schedules", defaultScheduleCount, "number of schedules in the model check")
	firstSeed     = flag.Uint64("replica.seed", 1, "first seed of the model check and of the fault test")
)

const (
	defaultScheduleCount = 100
	modelKeyCount        = 3
)

// modelRun is one random schedule. Any node crashes, and the victims are restored from old images, again and again.
type modelRun struct {
	*simulation
	voterCount int
	keys       []keys.RangeKey
	// images has the disk images of each node.
	images [][]*crashfs.FS
	// tierImages has images of all nodes, each set from one instant.
	tierImages []map[int]*crashfs.FS
	// witnessImages has the former states of unreliableWitness.
	witnessImages      []*simulatedWitness
	mayEnableNumbering bool
	// victims are the nodes that may be damaged now: a minority of every configuration.
	victims []int
	// hasFixedVictim selects node 0 as the only victim, which allows configurations of 3 voters.
	hasFixedVictim bool
	// erasedNode stays a victim, because ranges may still list its former store.
	erasedNode *simulatedNode
	// weights differ between schedules, so that each stresses a few kinds of event.
	weights  []int
	coverage *modelCoverage
	// callerReads are in progress, and formerDescriptors are what their callers may have cached.
	callerReads       []*callerRead
	formerDescriptors []*pb.RangeDescriptor
}

// modelCoverage counts what the schedules reached.
type modelCoverage struct {
	writes, snapshots, splits, membershipChanges, jointRestores, victimChanges, erasures atomic.Int64
	refusedRollbacks, witnessChanges, provenBoots, resumptions, refusedResumptions       atomic.Int64
	confirmedCallerReads, refutedCallerReads, supersededTails                            atomic.Int64
}

func runSchedule(seed uint64, defect recoveryDefect, coverage *modelCoverage) any {
	voterCount := 3 + 2*int(seed%2)
	m := &modelRun{simulation: newSimulation(seed, voterCount+1), voterCount: voterCount}
	m.defect, m.coverage, m.hasFixedVictim = defect, coverage, seed%8 < 2
	m.images, m.victims = make([][]*crashfs.FS, len(m.nodes)), []int{0, 1}[:voterCount/2]
	if m.hasFixedVictim {
		m.victims = []int{0}
	}
	// A fifth of the schedules numbers no boots, and a fifth begins to on the way. The
	// defects of recovery are tried without numbers, where no evidence makes up for them.
	m.mayEnableNumbering = seed%5 > 0 && defect != defectNoRecovery && defect != defectMutualVouching
	// The first image is that of an erased node. A third of the schedules begins without a witness set.
	m.witnessImages, m.isVersion4 = []*simulatedWitness{{Table: witness.Table{ID: 100}}}, seed%3 == 1
	// In some schedules the first witnesses, or all, share a failure domain.
	m.failureDomains = makeSharedDomain([]int{0, 0, 0, 0, 0, 0, 0, 0, 3, 4, modelWitnessCount}[seed%11])
	if seed%3 == 0 {
		m.isConnectionReset = func(from, to int) bool { return !m.areConnected(from, to) }
	}
	for index := range modelKeyCount {
		m.keys = append(m.keys, makeTestKey(index))
	}
	return m.runScript(func() {
		m.bootstrapRanges(voterCount, 1)
		if m.mayEnableNumbering && seed%5 > 1 {
			m.enableNumbering()
		}
		m.areMarksLost = seed%7 > 1
		m.takeImages()
		m.takeTierImage()
		events := []func(*simulatedNode, keys.RangeKey){
			m.writeKey, m.writeKey, m.readKey, m.startRandomCampaign, m.startRandomCampaign, m.restoreImages, m.crashNodes, m.advanceTicks,
			m.dropOrDuplicateBatches, m.splitRange, m.changeVoters, m.transferLeadership, (*simulatedNode).forceTruncation,
			m.selectFaultTarget, m.eraseVictim, m.writeAndRestore, m.disconnectWitnesses, m.restartCleanly, m.changeWitnesses,
		}
		for index := range events {
			for range []int{0, 1, 1, 3}[m.random.IntN(4)] + 1 - min(1, index/6) {
				m.weights = append(m.weights, index)
			}
		}
		for range 20 + m.random.IntN(80) {
			m.runPhase(events[m.weights[m.random.IntN(len(m.weights))]])
		}
		m.checkLiveness(m.keys...)
		m.rollBackMajority()
		m.restartWithSupersededTail()
		m.checkBootsAreRecorded()
		m.rebootBesideAbsentNode()
		m.recordCoverage()
	})
}

// runPhase starts one event, then lets a random group that includes its node communicate for a while.
func (m *modelRun) runPhase(startEvent func(*simulatedNode, keys.RangeKey)) {
	key := m.keys[m.random.IntN(len(m.keys))]
	node := m.findLeader(key)
	if node == nil || m.random.IntN(8) == 0 {
		node = m.nodes[m.random.IntN(len(m.nodes))]
	}
	for _, other := range m.nodes {
		other.isDiskSlow, other.areReadersBusy = m.random.IntN(16) == 0, m.random.IntN(8) == 0
		other.applyPermits.setLimit(min(1, m.random.IntN(8)))
		m.chooseRequestPaths(other)
	}
	m.connected = m.chooseGroup(node.index)
	m.advanceCallerReads(node, key)
	startEvent(node, key)
	limit := 300
	if m.random.IntN(3) == 0 {
		limit = m.random.IntN(5 * len(m.nodes))
	}
	// A snapshot takes time, in which its sender and its recipient move on.
	m.onSnapshotRequest = func(*pb.SnapshotRequest) {
		if m.random.IntN(3) == 0 {
			m.deliverSome(m.random.IntN(20), true, m.chooseGroup(node.index)...)
		}
	}
	m.deliverSome(limit, m.random.IntN(2) == 0, m.connected...)
	m.advanceCallerReads(node, key)
	if m.resumptionRandom.IntN(4) > 0 && m.expireWideQuorums(m.connected...) {
		m.deliverSome(limit, true, m.connected...)
	}
	if m.set != nil && m.resumptionRandom.IntN(12) == 0 {
		m.cutPowerWithAbsentNode(key)
	}
	// The defects of recovery are tried without this event, which would only dilute their schedules.
	if m.defect == defectNone && m.pathRandom.IntN(16) == 0 {
		m.probeOldLeader(key)
	}
	if m.random.IntN(4) == 0 {
		m.takeImages()
	}
	if m.random.IntN(16) == 0 {
		m.takeTierImage()
	}
}

// chooseRequestPaths decides whether node holds commands for rounds, and whether it confirms reads by term probes.
func (m *modelRun) chooseRequestPaths(node *simulatedNode) {
	node.rounds.duration.Store(m.pathRandom.Int64N(2))
	node.isRoundLong = m.pathRandom.IntN(8) == 0
	node.usesReadIndex = m.pathRandom.IntN(4) == 0
	if node.SetClusterVersion(clusterversion.Latest); m.isVersion4 {
		node.SetClusterVersion(clusterversion.Version4)
	}
}

// chooseGroup returns first and other nodes, often a bare majority that includes the victims.
func (m *modelRun) chooseGroup(first int) []int {
	size := []int{2, m.voterCount/2 + 1, m.voterCount/2 + 1, m.voterCount/2 + 2, len(m.nodes) - 1, len(m.nodes), len(m.nodes)}[m.random.IntN(7)]
	group := []int{first}
	candidates := m.random.Perm(len(m.nodes))
	if m.random.IntN(2) == 0 {
		candidates = slices.Insert(candidates, 0, m.victims...)
	}
	for _, index := range candidates {
		if len(group) < size && !slices.Contains(group, index) {
			group = append(group, index)
		}
	}
	return group
}

func (m *modelRun) writeKey(node *simulatedNode, key keys.RangeKey) {
	if node.startWrite(key); m.commandCount%2 == 0 {
		node.startRead(key)
	}
}

func (*modelRun) readKey(node *simulatedNode, key keys.RangeKey) { node.startRead(key) }

func (m *modelRun) startRandomCampaign(_ *simulatedNode, key keys.RangeKey) {
	m.connected = m.chooseGroup(m.random.IntN(len(m.nodes)))
	m.startCampaign(key, m.connected[0], m.connected[1:]...)
}

func (m *modelRun) takeImages() {
	for _, index := range m.victims {
		m.images[index] = append(m.images[index], m.nodes[index].takeImage())
	}
}

// restoreImages rolls back all victims or the last one, each to an image of its own.
func (m *modelRun) restoreImages(*simulatedNode, keys.RangeKey) {
	restored := m.victims
	if m.random.IntN(4) == 0 {
		restored = restored[len(restored)-1:]
	}
	for _, index := range restored {
		m.changeHost(m.nodes[index])
		m.nodes[index].restartFrom(m.images[index][m.random.IntN(len(m.images[index]))])
	}
	m.coverage.jointRestores.Add(int64(len(restored) - 1))
	m.connected = m.chooseGroup(restored[0])
}

// writeAndRestore writes to the victims and one more node, restores them, and gives a random group time to elect a leader.
func (m *modelRun) writeAndRestore(node *simulatedNode, key keys.RangeKey) {
	if m.isNumberingEnabled && m.pathRandom.IntN(3) == 0 {
		m.writeAndRestoreStoppedDisks(key)
		return
	}
	m.takeImages()
	m.writeKey(node, key)
	m.deliverAll(append([]int{node.index}, m.victims...)...)
	m.inFlight = nil
	m.restoreImages(node, key)
	m.runTicks(m.random.IntN(4*silenceTicks), m.connected...)
}

// selectFaultTarget replaces a victim that has recovered by any other node.
func (m *modelRun) selectFaultTarget(*simulatedNode, keys.RangeKey) {
	offset, next := m.random.IntN(len(m.victims)), m.random.IntN(len(m.nodes))
	node := m.nodes[m.victims[offset]]
	if !m.hasFixedVictim && node != m.erasedNode && !slices.Contains(m.victims, next) && m.hasRecovered(node) {
		m.victims[offset] = next
		m.takeImages()
		m.coverage.victimChanges.Add(1)
	}
}

// hasRecovered reports whether node has every replica that any node expects of it, recovered and durable.
func (m *modelRun) hasRecovered(node *simulatedNode) bool {
	for _, other := range m.nodes {
		for _, entry := range other.registry.listRoutes() {
			if findStoreReplica(entry.replica.record.Range, node.storeID) == nil {
				continue
			}
			if r := node.registry.findByID(entry.replica.rangeID); r == nil || r.isRecovering() || r.pendingWriteCount > 0 {
				return false
			}
		}
	}
	return true
}

// eraseVictim erases one disk per schedule, if another may be restored beside it.
func (m *modelRun) eraseVictim(*simulatedNode, keys.RangeKey) {
	if len(m.victims) > 1 && m.erasedNode == nil && m.random.IntN(4) == 0 {
		m.erasedNode = m.nodes[m.victims[0]]
		m.erasedNode.eraseDisk()
		m.images[m.victims[0]] = nil
		m.takeImages()
		m.coverage.erasures.Add(1)
	}
}

func (m *modelRun) crashNodes(*simulatedNode, keys.RangeKey) {
	for _, index := range m.random.Perm(len(m.nodes))[:[]int{1, 1, 2, len(m.nodes)}[m.random.IntN(4)]] {
		m.coverage.provenBoots.Add(int64(min(1, len(m.nodes[index].boot.getVerdict().ProvenBootIDs))))
		m.changeHost(m.nodes[index])
		m.nodes[index].restartStore()
	}
	m.connected = m.listAll()
}

func (m *modelRun) advanceTicks(*simulatedNode, keys.RangeKey) {
	m.runTicks(1+m.random.IntN(2*silenceTicks), m.connected...)
}

func (m *modelRun) dropOrDuplicateBatches(*simulatedNode, keys.RangeKey) {
	if m.random.IntN(3) == 0 {
		m.inFlight = append(m.inFlight, m.inFlight[len(m.inFlight)-min(len(m.inFlight), 30):]...)
	} else {
		m.inFlight = slices.DeleteFunc(m.inFlight, func(simulatedBatch) bool { return m.random.IntN(4) > 0 })
	}
}

func (*modelRun) splitRange(node *simulatedNode, key keys.RangeKey) {
	node.startChange(key, &pb.ChangeRangeRequest{SplitKey: key})
}

func (m *modelRun) changeVoters(node *simulatedNode, key keys.RangeKey) {
	var stores []*Store
	sizes := []int{2*len(m.victims) + 1, m.voterCount, m.voterCount, m.voterCount + 1}
	for _, index := range m.random.Perm(len(m.nodes))[:sizes[m.random.IntN(len(sizes))]] {
		stores = append(stores, m.nodes[index].Store)
	}
	m.runTicks(1, m.connected...)
	node.startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(stores...)})
	m.runTicks(1, m.connected...)
}

func (m *modelRun) transferLeadership(node *simulatedNode, key keys.RangeKey) {
	node.startChange(key, &pb.ChangeRangeRequest{TransferToStoreId: m.nodes[m.connected[len(m.connected)-1]].storeID})
}

// restartWithSupersededTail tries figure 8 of the Raft paper on a random range, and restarts the node that has the superseded entry.
func (m *modelRun) restartWithSupersededTail() {
	key := m.keys[m.random.IntN(len(m.keys))]
	leader := m.findLeader(key)
	successor := m.findNode(leader.findReplica(key).record.Range.Replicas[0].Address)
	m.supersedeTail(key, leader.index, successor.index)
	m.changeHost(successor)
	m.restartNodes(nil, successor.index)
	m.runTicks(1, successor.index)
	if r := successor.findReplica(key); r != nil && r.hasSupersededTail() {
		m.coverage.supersededTails.Add(1)
	}
	m.checkLiveness(m.keys...)
}

// checkBootsAreRecorded restarts one node while all ranges are idle.
func (m *modelRun) checkBootsAreRecorded() {
	node := m.nodes[m.random.IntN(len(m.nodes))]
	m.restartNodeCleanly(node.index)
	m.runTicks(3*silenceTicks, m.listAll()...)
	for _, entry := range node.registry.listRoutes() {
		if r := entry.replica; !r.isBootRecorded(node.bootID) {
			panic(fmt.Errorf("range %x has not recorded the boot of node %d\n%s", r.rangeID, node.index, m.describeReplicas()))
		}
	}
}

func (m *modelRun) recordCoverage() {
	coverage := m.coverage
	rangeIDs := map[uint64]bool{}
	for _, key := range m.keys {
		location, _ := m.findLeader(key).LocateRange(key)
		rangeIDs[location.Range.RangeId] = true
		coverage.writes.Add(int64(m.acknowledged[string(key)]))
		coverage.membershipChanges.Add(int64(location.Range.NextReplicaId) - int64(m.voterCount) - 1)
	}
	coverage.splits.Add(int64(len(rangeIDs) - 1))
	coverage.snapshots.Add(int64(m.snapshotChunkCount))
}

// runSchedules returns the failures by seed, and stops after one for which shouldStop holds.
func runSchedules(count uint64, defect recoveryDefect, shouldStop func(failure any) bool, coverage *modelCoverage) map[uint64]any {
	failures := map[uint64]any{}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				if failure := runSchedule(*firstSeed+offset, defect, coverage); failure != nil {
					mutex.Lock()
					if failures[*firstSeed+offset] = failure; shouldStop(failure) {
						startedCount.Store(count)
					}
					mutex.Unlock()
				}
			}
		})
	}
	group.Wait()
	return failures
}

// Seeded schedules of writes, reads, elections, splits, membership changes, snapshots, crashes and a minority
// of restored or erased disks, at 3 and 5 replicas. Each must be safe throughout, and converge once the network heals.
// Each ends with the rollback of a majority.
func TestModelCheck(t *testing.T) {
	var coverage modelCoverage
	for seed, failure := range runSchedules(*scheduleCount, defectNone, func(any) bool { return true }, &coverage) {
		t.Errorf("-replica.seed=%d -replica.schedules=1: %v", seed, failure)
	}
	t.Logf("%d schedules: %d writes, %d snapshots, %d splits, %d added replicas",
		*scheduleCount, coverage.writes.Load(), coverage.snapshots.Load(), coverage.splits.Load(), coverage.membershipChanges.Load())
	t.Logf("%d restores of two disks at once, %d victim changes, %d erased disks, %d refused rollbacks",
		coverage.jointRestores.Load(), coverage.victimChanges.Load(), coverage.erasures.Load(), coverage.refusedRollbacks.Load())
	t.Logf("%d replaced witnesses, %d crashes of proven boots", coverage.witnessChanges.Load(), coverage.provenBoots.Load())
	t.Logf("%d power losses resumed without a voter, %d did not", coverage.resumptions.Load(), coverage.refusedResumptions.Load())
	t.Logf("%d reads confirmed by their callers, %d stale ones refuted", coverage.confirmedCallerReads.Load(), coverage.refutedCallerReads.Load())
	if *scheduleCount >= defaultScheduleCount {
		require.Positive(t, min(coverage.confirmedCallerReads.Load(), coverage.refutedCallerReads.Load()))
		require.Positive(t, min(coverage.resumptions.Load(), coverage.refusedResumptions.Load()))
		require.Positive(t, min(coverage.witnessChanges.Load(), coverage.provenBoots.Load(), coverage.supersededTails.Load()))
		require.Positive(t, min(coverage.jointRestores.Load(), coverage.victimChanges.Load(), coverage.erasures.Load(), coverage.refusedRollbacks.Load()))
		require.Positive(t, min(coverage.writes.Load(), coverage.snapshots.Load(), coverage.splits.Load(), coverage.membershipChanges.Load()))
	}
}

// The same schedules break plain Raft, so the model check can see what recovery prevents.
func TestModelCheckFailsWithoutRecovery(t *testing.T) { requireModelViolation(t, defectNoRecovery) }

// They also break a recovery that accepts 3 reports of 4 from replicas that have not recovered themselves.
func TestModelCheckFailsWithMutualVouching(t *testing.T) {
	requireModelViolation(t, defectMutualVouching)
}

func requireModelViolation(t *testing.T, defect recoveryDefect) {
	isViolation := func(failure any) bool {
		_, isViolation := failure.(violation)
		return isViolation
	}
	// By default one violation is enough; a longer run counts them.
	shouldStop := func(failure any) bool { return *scheduleCount <= defaultScheduleCount && isViolation(failure) }
	failures := slices.Collect(maps.Values(runSchedules(max(*scheduleCount, 400), defect, shouldStop, &modelCoverage{})))
	failureCount := len(failures)
	violations := slices.DeleteFunc(failures, func(failure any) bool { return !isViolation(failure) })
	t.Logf("%d schedules failed, %d of them with a safety violation", failureCount, len(violations))
	require.NotEmpty(t, violations)
}
