package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// simulation runs real stores without their goroutines: one seeded thread decides every step, every
// fsync and every delivery. It panics with a violation when a safety property fails.
type simulation struct {
	random *rand.Rand
	nodes  []*simulatedNode
	defect recoveryDefect
	witnessTier
	// pathRandom is a stream of its own, so that the choice of request paths changes no other event of a seed.
	pathRandom *rand.Rand
	// resumptionRandom selects the phases that end with an exemption or a power loss.
	resumptionRandom *rand.Rand
	// callerRandom orders the steps of the reads whose callers probe the terms.
	callerRandom *rand.Rand

	inFlight []simulatedBatch
	// connected are the nodes that exchange batches and snapshots now. Other batches stay delayed.
	connected []int
	// The Raft messages of blockedRangeID are lost.
	blockedRangeID uint64
	// isConnectionReset, if set, selects the batches whose sender gets an error. They may still arrive.
	isConnectionReset func(from, to int) bool
	// isRequestLost and isMessageLost, if set, select the recovery requests and the Raft messages that are lost.
	isRequestLost func(from, to int, request *pb.RecoveryRequest) bool
	isMessageLost func(to int, m message) bool
	// onSnapshotRequest, if set, runs before each delivery of one.
	onSnapshotRequest func(*pb.SnapshotRequest)
	// Counts of what was sent, for assertions.
	snapshotChunkCount, messageCount, appendCount int

	commandCount int
	commands     map[listElement]string
	acknowledged map[string]uint64
	leaderBoots  map[rangeEvent]uint64
	entryTerms   map[rangeEvent]uint64
}

// recoveryDefect weakens restart recovery, to show that a test detects what the rule prevents.
type recoveryDefect int

const (
	defectNone recoveryDefect = iota
	// defectNoRecovery confirms every disk at restart, which leaves plain Raft.
	defectNoRecovery
	// defectMutualVouching counts every report as that of a recovered replica.
	defectMutualVouching
	// defectNoBootComparison hides the restarts of a store from the recipients of its reports.
	defectNoBootComparison
	// defectNoWitnessComparison resumes restarted ranges whatever the witnesses answer.
	defectNoWitnessComparison
	// defectNoBootNumbers makes the witnesses confirm the boot of any disk.
	defectNoBootNumbers
	// defectNoSequence accepts any disk of the boot that the mark names.
	defectNoSequence
	// defectEvidenceEndsRecovery resumes all replicas of a proven disk, also those that had not recovered.
	defectEvidenceEndsRecovery
	// defectOneConfirmation counts one answer for the absent witnesses too.
	defectOneConfirmation
	// defectNoWitnessPointer hides from an old disk that the witnesses have changed.
	defectNoWitnessPointer
	// defectNoAdoptedWitnesses hides from a disk without a boot number that its peers have one.
	defectNoAdoptedWitnesses
	// defectNoFloors hides the witnessed log positions from restarted stores.
	defectNoFloors
	// defectConfirmedStaleDisk lets a confirmation override the evidence.
	defectConfirmedStaleDisk
	// defectNoWitnessRestarts counts a restarted witness like one that has run since the boot that it confirms.
	defectNoWitnessRestarts
	// defectNoExemptions hides the exemptions from a resumption.
	defectNoExemptions
	// defectNoTermJump lets a resumption fence only the terms that a recovery with all voters would.
	defectNoTermJump
	// defectNoConfirmation lets an exemption take effect as soon as the witnesses have it.
	defectNoConfirmation
	// defectNoCoveringPosition hides from a resumption what earlier exemptions have committed.
	defectNoCoveringPosition
	// defectNoExemptionMargin answers a query from a bare majority of the witnesses.
	defectNoExemptionMargin
	// defectNoExemptionEpoch keeps the first epoch, whatever the copy of the witnesses' state lacks.
	defectNoExemptionEpoch
	// defectNoUnappliedEpoch lets a new leader overlook an epoch that it has not applied.
	defectNoUnappliedEpoch
	// defectNoJumpTerm hides the jumps of earlier resumptions.
	defectNoJumpTerm
	// defectNoSecondJumpRecord lets the record of a resumption's first jump count for the second.
	defectNoSecondJumpRecord
	// defectNoQueryBeforeJump records a jump without a query that shows the witness set to be current.
	defectNoQueryBeforeJump
)

type violation string

type listElement struct {
	key    string
	length uint64
}

// rangeEvent is a term or an index of a range.
type rangeEvent struct{ rangeID, number uint64 }

type simulatedBatch struct {
	from, to int
	batch    *pb.RaftBatch
}

type simulatedNode struct {
	*Store
	simulation *simulation
	index      int
	fs         *crashfs.FS
	// isDiskSlow leaves log writes queued.
	isDiskSlow bool
	// isRoundLong leaves bulk commands held.
	isRoundLong bool
	// areReadersBusy leaves confirmed reads queued.
	areReadersBusy bool
	// usesReadIndex confirms reads without term probes.
	usesReadIndex bool
	changes       []simulatedChange
	// hasHistoryChanged is set until consultWitnesses has run.
	hasHistoryChanged bool
	// isBootRoundDue is set once per tick, and after an answer.
	isBootRoundDue  bool
	host, otherHost simulatedHost
	// listedWitnesses is the list that this boot knows.
	listedWitnesses []string
}

type simulatedChange struct {
	replica *replica
	change  *rangeChange
	outcome *changeOutcome
}

type changeOutcome struct {
	isFinished bool
	err        error
}

// requestOutcome is filled in when a simulated request is answered.
type requestOutcome struct {
	listResult
	isAnswered bool
}

func (o *requestOutcome) isSuccess() bool { return o.isAnswered && o.err == nil }

func newSimulation(seed uint64, nodeCount int) *simulation {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), commands: map[listElement]string{}, acknowledged: map[string]uint64{},
		leaderBoots: map[rangeEvent]uint64{}, entryTerms: map[rangeEvent]uint64{},
	}
	s.witnessTier = newWitnessTier(seed)
	s.pathRandom, s.resumptionRandom = rand.New(rand.NewPCG(seed, 2)), rand.New(rand.NewPCG(seed, 3))
	s.callerRandom = rand.New(rand.NewPCG(seed, 4))
	for index := range nodeCount {
		node := &simulatedNode{simulation: s, index: index, fs: crashfs.NewFS(), host: simulatedHost{}, otherHost: simulatedHost{}}
		s.nodes = append(s.nodes, node)
		node.openStore()
	}
	return s
}

// bootstrapRanges creates rangeCount ranges of 100 keys on the first voterCount nodes.
func (s *simulation) bootstrapRanges(voterCount, rangeCount int) {
	plan := makeTestPlan(s.getStores()[:voterCount], rangeCount, 100)
	for _, node := range s.nodes {
		requireNoError(node.BootstrapRanges(plan))
	}
	s.runTicks(2, s.listAll()...)
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// runScript returns the violation, error or Raft panic that ended script, and closes the stores.
func (s *simulation) runScript(script func()) (failure any) {
	defer func() {
		failure = recover()
		for _, node := range s.nodes {
			if failure == nil {
				requireNoError(node.Close())
			} else {
				_ = node.engine.Close() // The panic may have left a replica locked.
			}
		}
	}()
	script()
	return nil
}

func (s *simulation) getStores() (stores []*Store) {
	for _, node := range s.nodes {
		stores = append(stores, node.Store)
	}
	return stores
}

func (s *simulation) listAll() (indexes []int) {
	for index := range s.nodes {
		indexes = append(indexes, index)
	}
	return indexes
}

func (s *simulation) findNode(address string) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(node *simulatedNode) bool { return node.options.Address == address })]
}

func (n *simulatedNode) openStore() {
	s, address := n.simulation, fmt.Sprint("node-", n.index)
	newMachine := func(span keys.Span, state []byte) (statemachine.Machine, error) {
		machine, err := newAppendMachine(span, state)
		machine.(*appendMachine).onApply = func(key keys.RangeKey, length uint64, command []byte) {
			if !s.isRolledBack {
				checkSameValue(s.commands, listElement{string(key), length}, string(command), "replicas applied different commands")
			}
		}
		return machine, err
	}
	store, err := openStore(Options{
		Directory: "/store", FS: n.fs, Address: address, Clock: &clock.Local{}, NewMachine: newMachine, Logger: newTestLogger(address),
		OnFatal: func(err error) { panic(err) }, OnHistoryChange: func() { n.hasHistoryChanged = true }, OpenMarkPage: n.openMarkPage,
	}, n, func() uint64 { return 1 + s.random.Uint64N(1<<62) })
	requireNoError(err)
	store.SetClusterVersion(clusterversion.Latest)
	n.Store, n.changes, n.listedWitnesses, n.isBootRoundDue = store, nil, nil, true
	n.applyOpenDefect()
}

func checkSameValue[Key, Value comparable](values map[Key]Value, key Key, value Value, description string) {
	if previous, isKnown := values[key]; isKnown && previous != value {
		panic(violation(fmt.Sprintf("%s: %v has %v and %v", description, key, previous, value)))
	}
	values[key] = value
}

// takeImage copies the durable state of the disk.
func (n *simulatedNode) takeImage() *crashfs.FS { return n.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (n *simulatedNode) restartFrom(image *crashfs.FS) {
	n.fs = image.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(n.Close())
	n.openStore()
	if n.simulation.defect == defectNoRecovery {
		n.confirmDisk()
	}
}

func (n *simulatedNode) restartStore() { n.restartFrom(n.fs) }

// eraseDisk restarts the node as a new store of the same cluster.
func (n *simulatedNode) eraseDisk() {
	clusterID := n.clusterID.Load()
	n.restartFrom(crashfs.NewFS())
	requireNoError(n.SetClusterID(clusterID))
}

func (n *simulatedNode) sendBatch(address string, batch *pb.RaftBatch) error {
	s, sent, to := n.simulation, batch.CloneVT(), n.simulation.findNode(address).index
	sent.RecoveryRequests = slices.DeleteFunc(sent.RecoveryRequests, func(request *pb.RecoveryRequest) bool {
		return s.isRequestLost != nil && s.isRequestLost(n.index, to, request)
	})
	for _, report := range sent.RecoveryReports {
		report.IsRecovered = report.IsRecovered || s.defect == defectMutualVouching
		if s.defect == defectNoBootComparison {
			report.BootId = n.storeID
		}
	}
	if s.defect == defectNoAdoptedWitnesses {
		sent.WitnessAddresses = nil
	}
	if s.defect == defectNoWitnessPointer || s.areSetsLost {
		sent.WitnessSet = nil
	}
	sent.Messages = nil
	for input := (packed.Decoder{Data: batch.Messages}); len(input.Data) > 0; {
		if m := readMessage(&input); m.rangeID != s.blockedRangeID && (s.isMessageLost == nil || !s.isMessageLost(to, m)) {
			sent.Messages = appendMessage(sent.Messages, m)
			n.applyConfirmationDefect(m)
			s.messageCount++
			s.appendCount += min(1, len(m.Entries))
			if *shouldLog {
				n.logger.Debug("send", "range", m.rangeID, "flags", m.flags, "message", raft.DescribeMessage(m.Message, func([]byte) string { return "" }))
			}
		}
	}
	s.inFlight = append(s.inFlight, simulatedBatch{n.index, to, sent})
	if s.isConnectionReset != nil && s.isConnectionReset(n.index, to) {
		return rpc.ErrUnreachable
	}
	return nil
}

func (n *simulatedNode) sendSnapshotRequest(_ context.Context, address string, request *pb.SnapshotRequest) (*pb.SnapshotResponse, error) {
	s := n.simulation
	if s.onSnapshotRequest != nil {
		s.onSnapshotRequest(request)
	}
	recipient := s.findNode(address)
	if !s.areConnected(n.index, recipient.index) {
		return nil, errors.New("not connected")
	}
	if request.Header == nil {
		s.snapshotChunkCount++
	}
	return recipient.snapshots.handleRequest(request.CloneVT())
}

func (s *simulation) areConnected(from, to int) bool {
	return slices.Contains(s.connected, from) && slices.Contains(s.connected, to)
}

// runUntilIdle does all work that needs no other node.
func (n *simulatedNode) runUntilIdle() {
	for hasWorked := true; hasWorked; {
		n.changes = slices.DeleteFunc(n.changes, func(c simulatedChange) bool {
			isFinished, err := c.replica.stepChange(c.change)
			if *c.outcome = (changeOutcome{isFinished || err != nil, err}); c.outcome.isFinished {
				c.replica.endChange(c.change)
			}
			return c.outcome.isFinished
		})
		hasWorked = n.scheduler.drainItems()+n.measurementQueue.drainItems() > 0
		n.checkReplicas()
		n.applyResumptionDefects()
		hasWorked = n.consultWitnesses() || hasWorked
		hasWorked = n.runExemptionRounds() || hasWorked
		n.isBootRoundDue = n.isBootRoundDue && n.runBootRounds()
		hasWorked = n.isBootRoundDue || hasWorked
		hasWorked = !n.areReadersBusy && n.readQueue.drainItems() > 0 || hasWorked
		hasWorked = n.systemReadQueue.drainItems() > 0 || hasWorked
		hasWorked = n.prober.sendProbes() || hasWorked
		hasWorked = !n.isRoundLong && n.rounds.endRound() || hasWorked
		n.transport.flushOutboxes()
		hasWorked = !n.isDiskSlow && n.logWriter.flushWrites() || hasWorked
		hasWorked = n.snapshotQueue.handleNextItem(false) || hasWorked
	}
}

func (n *simulatedNode) checkReplicas() {
	s := n.simulation
	if s.isRolledBack {
		return
	}
	for _, entry := range n.registry.listRoutes() {
		r := entry.replica
		checkSameValue(s.entryTerms, rangeEvent{r.rangeID, r.applied.Index}, r.applied.Term, "replicas applied different entries")
		if r.recovery.hasDiverged {
			panic(violation(fmt.Sprintf("range %x of node %d counts as diverged without a rollback", r.rangeID, n.index)))
		}
		if r.isLeader() {
			checkSameValue(s.leaderBoots, rangeEvent{r.rangeID, r.log.term}, n.bootID, "a term has two leaders")
		}
	}
}

// deliverSome connects only the given nodes and delivers up to limit batches between them.
func (s *simulation) deliverSome(limit int, shouldReorder bool, indexes ...int) {
	s.connected = indexes
	for _, index := range indexes {
		s.nodes[index].runUntilIdle()
	}
	for range limit {
		var eligible []int
		for offset, candidate := range s.inFlight {
			if s.areConnected(candidate.from, candidate.to) {
				if eligible = append(eligible, offset); !shouldReorder {
					break
				}
			}
		}
		if len(eligible) == 0 {
			return
		}
		offset := eligible[s.random.IntN(len(eligible))]
		next := s.inFlight[offset]
		s.inFlight = slices.Delete(s.inFlight, offset, offset+1)
		s.nodes[next.to].receiveBatch(next.batch)
		s.nodes[next.to].isBootRoundDue = len(next.batch.RecoveryReports) > 0
		s.nodes[next.to].runUntilIdle()
	}
}

// deliverAll acts as if the leaders had then waited in vain for the other nodes.
func (s *simulation) deliverAll(indexes ...int) {
	if s.deliverAllBatches(indexes...); s.expireWideQuorums(indexes...) {
		s.deliverAllBatches(indexes...)
	}
}

func (s *simulation) deliverAllBatches(indexes ...int) {
	s.deliverSome(len(s.inFlight)+5000, false, indexes...)
	if slices.ContainsFunc(s.inFlight, func(next simulatedBatch) bool { return s.areConnected(next.from, next.to) }) {
		panic("the stores exchange messages forever:\n" + s.describeReplicas())
	}
}

// deliverOneWay delivers what from has sent to one recipient, but no response.
func (s *simulation) deliverOneWay(from, to int) {
	s.connected = nil
	s.nodes[from].runUntilIdle()
	batches := s.inFlight
	s.inFlight = nil
	for _, next := range batches {
		if next.from == from && next.to == to {
			s.nodes[to].receiveBatch(next.batch)
		} else {
			s.inFlight = append(s.inFlight, next)
		}
	}
	s.nodes[to].runUntilIdle()
}

// runTicks lets time pass on the given nodes. The others are paused.
func (s *simulation) runTicks(count int, indexes ...int) {
	for range count {
		for _, index := range indexes {
			s.nodes[index].runTick()
			s.nodes[index].hasHistoryChanged, s.nodes[index].isBootRoundDue = true, true
			requireNoError(s.nodes[index].monitor.runStep())
		}
		s.deliverAllBatches(indexes...)
	}
}

// runUntil connects all nodes and stops at the first delivery after which isDone holds.
func (s *simulation) runUntil(isDone func() bool) {
	for range 10_000 {
		if s.deliverSome(1, false, s.listAll()...); isDone() {
			return
		}
		if len(s.inFlight) == 0 {
			for _, node := range s.nodes {
				node.runTick()
				node.hasHistoryChanged, node.isBootRoundDue = true, true
			}
		}
	}
	panic("the condition was not reached:\n" + s.describeReplicas())
}

func (n *simulatedNode) findReplica(key keys.RangeKey) *replica { return n.registry.findByKey(key) }

func (n *simulatedNode) isLeaderOf(key keys.RangeKey) bool {
	_, isLeader := n.LocateRange(key)
	return isLeader
}

func (s *simulation) findLeader(key keys.RangeKey) *simulatedNode {
	for _, index := range s.random.Perm(len(s.nodes)) {
		if s.nodes[index].isLeaderOf(key) {
			return s.nodes[index]
		}
	}
	return nil
}

// startCampaign acts as if the leader had timed out on candidate and on voters.
func (s *simulation) startCampaign(key keys.RangeKey, candidate int, voters ...int) {
	for _, index := range append([]int{candidate}, voters...) {
		if r := s.nodes[index].findReplica(key); r != nil {
			r.updateUnderMutex(func() {
				r.forgetLeader()
				if index == candidate && !r.isBlocked() && r.canLead() {
					requireNoError(r.node.Campaign())
				}
			})
		}
	}
}

// moveLeader transfers leadership while all nodes are connected.
func (s *simulation) moveLeader(key keys.RangeKey, index int) {
	s.findLeader(key).startChange(key, &pb.ChangeRangeRequest{TransferToStoreId: s.nodes[index].storeID})
	s.runTicks(heartbeatTicks+1, s.listAll()...)
	if !s.nodes[index].isLeaderOf(key) {
		panic("the leadership transfer failed")
	}
}

// startWrite checks that the command is ordered after everything acknowledged before.
func (n *simulatedNode) startWrite(key keys.RangeKey) *requestOutcome {
	s := n.simulation
	s.commandCount++
	outcome := &requestOutcome{}
	done := makeProposalCallback(s.makeResultCheck(key, s.acknowledged[string(key)]+1, outcome))
	n.ProposeWithLabel(admission.Label{Class: admission.ClassBulk}, key, fmt.Append(nil, s.commandCount), ResultFunc(done))
	return outcome
}

// startRead checks that the read reflects everything acknowledged before.
func (n *simulatedNode) startRead(key keys.RangeKey) *requestOutcome {
	outcome := &requestOutcome{}
	start := startRead
	if n.usesReadIndex {
		start = startReadByReadIndex
	}
	start(n.Store, key, n.simulation.makeResultCheck(key, n.simulation.acknowledged[string(key)], outcome))
	return outcome
}

// startReadByReadIndex acts as if the term probe of the read had been refused.
func startReadByReadIndex(s *Store, key keys.RangeKey, done func(listResult)) {
	reader := makeReader(key, done)
	r, err := s.admitRequest(key, 0)
	if err != nil {
		reader(statemachine.View{}, err)
	} else if !r.tryPostRequest(func(in *inbox) { in.reads = append(in.reads, read{key, reader, s.getTick(), admission.Label{}}) }) {
		panic("the store has stopped")
	}
}

func (s *simulation) makeResultCheck(key keys.RangeKey, minLength uint64, outcome *requestOutcome) func(listResult) {
	return func(result listResult) {
		if outcome.isAnswered {
			panic(violation("a request was answered twice"))
		}
		*outcome = requestOutcome{result, true}
		if _, isRedirect := errors.AsType[*RedirectError](result.err); isRedirect {
			return
		}
		if requireNoError(result.err); result.length < minLength {
			panic(violation(fmt.Sprintf("key %v has length %d, expected at least %d", key, result.length, minLength)))
		}
		s.acknowledged[string(key)] = max(s.acknowledged[string(key)], result.length)
	}
}

// startChange begins a ChangeRange that advances whenever the node runs. It is not forwarded.
func (n *simulatedNode) startChange(key keys.RangeKey, request *pb.ChangeRangeRequest) *changeOutcome {
	location, _ := n.LocateRange(key)
	request.RangeId, request.Generation = location.GetRange().GetRangeId(), location.GetRange().GetGeneration()
	r, change, err := n.beginChange(context.Background(), request)
	outcome := &changeOutcome{err != nil, err}
	if err == nil {
		n.changes = append(n.changes, simulatedChange{r, change, outcome})
	}
	return outcome
}

// abandonChanges acts as if the callers of ChangeRange had timed out.
func (n *simulatedNode) abandonChanges() {
	for _, c := range n.changes {
		c.replica.endChange(c.change)
	}
	n.changes = nil
}

// forceTruncation makes the log look so large that it is truncated without regard to followers.
func (n *simulatedNode) forceTruncation(key keys.RangeKey) {
	if r := n.findReplica(key); r != nil {
		r.updateUnderMutex(func() { r.log.size, r.truncationIndex = 1<<40, r.applied.Index })
		r.log.size = 0
	}
}

// checkLiveness connects all nodes, and expects every key to take a write and all replicas to converge.
func (s *simulation) checkLiveness(checkedKeys ...keys.RangeKey) {
	for _, node := range s.nodes {
		node.isDiskSlow, node.areReadersBusy, node.isRoundLong = false, false, false
		node.sampleLSM()
	}
	s.onSnapshotRequest, s.isRequestLost, s.isMessageLost = nil, nil, nil
	s.reconnectWitnesses()
	s.isControllerUp, s.areMarksLost = true, false
	err := errors.New("no write succeeded")
	for range descriptorQueryTicks {
		s.runTicks(heartbeatTicks, s.listAll()...)
		checkedKeys = slices.DeleteFunc(slices.Clone(checkedKeys), func(key keys.RangeKey) bool {
			leader := s.findLeader(key)
			if leader == nil {
				return false
			}
			outcome := leader.startWrite(key)
			s.deliverAll(s.listAll()...)
			return outcome.isSuccess()
		})
		if len(checkedKeys) == 0 {
			if err = checkConvergence(s.getStores()); err == nil {
				return
			}
		}
	}
	panic(fmt.Errorf("no convergence: %w\n%s", err, s.describeReplicas()))
}

func (s *simulation) describeReplicas() (text string) {
	for _, node := range s.nodes {
		for _, entry := range node.registry.listRoutes() {
			r := entry.replica
			text += fmt.Sprintf("node %d range %x replica %d: generation %d (newest %d) {%v} %v leader %d log %+v applied %d %v recovery %+v election %+v\n",
				node.index, r.rangeID, r.replicaID, r.record.Range.Generation, r.newest.Generation, makeConfState(r.record.Range), r.role, r.leaderID,
				r.log.logState, r.applied.Index, r.getCondition(), r.recovery, r.election)
		}
	}
	return text
}
