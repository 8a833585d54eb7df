package feed

import (
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model enumerates the interleavings of writers, collectors, a split, a loss of commands and a consumer. It has 2 keys, and
// key 0 has the control record. Raft is taken to be linearizable. A set of writes is a bit mask, and write w has key w % 2.

const (
	maxModelWriteCount = 4
	maxModelSegments   = 7
	bothKeys           = 0b11
	noRound            = -1
	// gapRecord is the bit of the gap in the outbox of key 1.
	gapRecord = 1 << 7
	// lostNumberCount exceeds the rounds and the segment numbers that a loss can include.
	lostNumberCount = 16
)

var keyRecords = [2]uint8{0b0101, 0b1010 | gapRecord}

// omission names the rule that a variant of the model lacks.
type omission string

type modelBounds struct {
	writeCount, roundCount int
	// lostKeys holds the keys whose range can lose commands. The model then has a consumer, and no write without a round.
	lostKeys                          uint8
	hasSplit, hasOverlappingCollector bool
}

type modelCollector struct {
	isActive, hasUnorderedChange, isAfterLoss bool
	round                                     int8
	trimmedKeys, readKeys                     uint8
	// untrimmed is what OpenRound has returned, and earlier what was committed by then.
	untrimmed, earlier, pending uint8
}

type modelSegment struct {
	number, round      int8
	writes, gapKeys    uint8
	isCut, isAfterLoss bool
	earlier            uint8
}

type modelControl struct {
	round, lastRound, nextNumber, segmentCount int8
	untrimmed                                  uint8
	segments                                   [maxModelSegments]modelSegment
}

type modelCheckpoint struct {
	isTaken           bool
	surviving, outbox uint8
	control           modelControl
}

type modelConsumer struct {
	position, scannedRound int8
	view, gapKeys          uint8
}

type modelState struct {
	control                                                  modelControl
	openedCount                                              int8
	isSplit, hasLost                                         bool
	started, committed, surviving, outbox, logged, unordered uint8
	rounds                                                   [maxModelWriteCount]int8
	// predecessors were committed when a write read its round, and keyPredecessors were committed to its key before it.
	predecessors, keyPredecessors [maxModelWriteCount]uint8
	collectors                    [2]modelCollector
	checkpoint                    modelCheckpoint
	consumer                      modelConsumer
}

type model struct {
	modelBounds
	omission omission
	// visited holds hashes, of which two collide in one of a million runs.
	visited   map[uint64]bool
	seed      maphash.Seed
	frontier  []modelState
	violation string
}

func selectRecords(keys uint8) (records uint8) {
	for key := range 2 {
		if keys&(1<<key) != 0 {
			records |= keyRecords[key]
		}
	}
	return records
}

// addState clears the fields that no later step reads.
func (m *model) addState(s modelState) {
	for write := range m.writeCount {
		if s.predecessors[write] &^= s.logged; m.lostKeys != 0 {
			s.predecessors[write] = 0
		} else if s.committed&^s.outbox&(1<<write) != 0 {
			s.rounds[write], s.keyPredecessors[write] = 0, 0
		}
	}
	for index := range s.collectors {
		c := &s.collectors[index]
		if c.earlier &^= s.logged; c.round != s.control.round && m.omission != "fence" && m.omission != "new round after a loss" {
			// The control record refuses its segments, so only its trims have an effect.
			*c = modelCollector{isActive: c.isActive, round: noRound, readKeys: bothKeys, untrimmed: c.untrimmed &^ selectRecords(c.trimmedKeys)}
			c.isActive = c.isActive && c.untrimmed != 0
		}
		if !c.isActive {
			*c = modelCollector{}
		}
	}
	s.control.dropSegments(s.consumer.position)
	s.checkpoint.control.dropSegments(s.consumer.position)
	if hash := maphash.Comparable(m.seed, s); !m.visited[hash] {
		m.visited[hash], m.frontier = true, append(m.frontier, s)
	}
}

func (m *model) requireInvariant(holds bool, violation string) {
	if !holds && m.violation == "" {
		m.violation = violation
	}
}

func (m *model) exploreStates() {
	m.visited, m.seed = map[uint64]bool{}, maphash.MakeSeed()
	for m.addState(modelState{isSplit: !m.hasSplit}); len(m.frontier) > 0 && m.violation == ""; {
		s := m.frontier[len(m.frontier)-1]
		m.frontier = m.frontier[:len(m.frontier)-1]
		for write := range m.writeCount {
			m.stepWriter(s, write)
		}
		m.openRound(s)
		for index := range s.collectors {
			m.stepCollector(s, index)
		}
		if next := s; !s.isSplit {
			next.isSplit = true
			m.addState(next)
		}
		if m.lostKeys != 0 {
			m.stepLoss(s)
			m.stepConsumer(s)
		}
	}
}

func (m *model) stepWriter(s modelState, write int) {
	bit := uint8(1) << write
	switch {
	case write >= 2 && s.started&(bit>>2) == 0: // The writes of one key are interchangeable, so they start in order.
	case s.started&bit == 0:
		s.started, s.rounds[write], s.predecessors[write] = s.started|bit, s.control.round, s.committed
		m.addState(s)
		if cached := s; m.omission == "uncached round" && s.control.round > 0 {
			cached.rounds[write]--
			m.addState(cached)
		}
		if s.unordered == 0 && m.lostKeys == 0 {
			s.rounds[write], s.unordered = noRound, bit
			m.addState(s)
		}
	case s.committed&bit == 0:
		s.keyPredecessors[write] = s.surviving & keyRecords[write%2]
		s.committed, s.surviving, s.outbox = s.committed|bit, s.surviving|bit, s.outbox|bit
		m.addState(s)
	}
}

// openRound gives the newest collector index 0. Either earlier one may continue.
func (m *model) openRound(s modelState) {
	if int(s.openedCount) == m.roundCount {
		return
	}
	s.openedCount++
	s.control.round++
	opened := modelCollector{isActive: true, isAfterLoss: s.hasLost, round: s.control.round, untrimmed: s.control.untrimmed, earlier: s.surviving}
	for _, earlier := range s.collectors {
		next := s
		next.collectors = [2]modelCollector{opened, earlier}
		next.collectors[1].isActive = earlier.isActive && m.hasOverlappingCollector
		m.addState(next)
	}
}

// listRequests returns the keys on which one request of a collector acts, and those that the collector then takes as done.
func (m *model) listRequests(s modelState, doneKeys uint8, splitOmission omission) (requests [][2]uint8) {
	if !s.isSplit {
		return [][2]uint8{{bothKeys &^ doneKeys, bothKeys}}
	}
	for _, key := range []uint8{0b01, 0b10} {
		if doneKeys&key == 0 {
			requests = append(requests, [2]uint8{key, key})
		}
	}
	if doneKeys == 0 && m.omission == splitOmission {
		requests = append(requests, [2]uint8{0b01, bothKeys})
	}
	return requests
}

func (m *model) stepCollector(s modelState, index int) {
	c := s.collectors[index]
	if !c.isActive {
		return
	}
	for _, request := range m.listRequests(s, c.trimmedKeys, "range end of a trim") {
		next := s
		next.outbox &^= c.untrimmed & selectRecords(request[0])
		next.collectors[index].trimmedKeys |= request[1]
		m.addState(next)
	}
	if c.trimmedKeys == bothKeys || m.omission == "trim before the read" {
		for _, request := range m.listRequests(s, c.readKeys, "range end of a read") {
			next, taken := s, m.readOutbox(s, c.round)&selectRecords(request[0])
			reader := &next.collectors[index]
			reader.pending, reader.readKeys = c.pending|taken, c.readKeys|request[1]
			reader.hasUnorderedChange = c.hasUnorderedChange || taken&s.unordered != 0
			m.addState(next)
		}
	}
	if c.readKeys == bothKeys || c.pending != 0 {
		m.appendSegment(s, index)
	}
}

func (m *model) readOutbox(s modelState, round int8) (taken uint8) {
	var later uint8
	for write := range m.writeCount {
		if s.rounds[write] >= round && m.omission != "rounds" {
			later |= s.outbox & (1 << write)
		}
	}
	taken = s.outbox &^ later
	for write := range m.writeCount {
		if s.keyPredecessors[write]&later != 0 && m.omission != "prefix of a key" {
			taken &^= 1 << write
		}
	}
	return taken
}

func (m *model) appendSegment(s modelState, index int) {
	c, control := s.collectors[index], &s.control
	if c.round != control.round && m.omission != "fence" {
		return
	}
	if control.lastRound != c.round || m.omission == "trim of every segment" {
		control.untrimmed = 0
	}
	control.lastRound, control.untrimmed = c.round, control.untrimmed|c.pending
	s.collectors[index].pending, s.collectors[index].isActive = 0, c.readKeys != bothKeys
	isCut := (c.readKeys == bothKeys || m.omission == "complete read before a cut") && (!c.hasUnorderedChange || m.omission == "round before a cut")
	if m.lostKeys == 0 {
		m.checkSegment(s, c, isCut)
		s.logged |= c.pending
	} else {
		segment := modelSegment{round: c.round, writes: c.pending &^ gapRecord, isCut: isCut, isAfterLoss: c.isAfterLoss, earlier: c.earlier}
		if c.pending&gapRecord != 0 {
			segment.gapKeys = 0b10
		}
		control.addSegment(segment)
	}
	m.addState(s)
}

func (c *modelControl) addSegment(segment modelSegment) {
	segment.number = c.nextNumber
	c.segments[c.segmentCount], c.segmentCount, c.nextNumber = segment, c.segmentCount+1, c.nextNumber+1
}

// dropSegments removes the segments that the consumer has passed.
func (c *modelControl) dropSegments(position int8) {
	for c.segmentCount > 0 && c.segments[0].number < position {
		copy(c.segments[:], c.segments[1:])
		c.segments[maxModelSegments-1], c.segmentCount = modelSegment{}, c.segmentCount-1
	}
}

func (m *model) checkSegment(s modelState, c modelCollector, isCut bool) {
	logged := s.logged | c.pending
	m.requireInvariant(s.logged&c.pending == 0, "a change is repeated")
	m.requireInvariant(s.committed&^(logged|s.outbox) == 0, "a change is lost")
	m.requireInvariant(!isCut || c.earlier&^logged == 0, "a cut lacks a change from before its round")
	for write := range m.writeCount {
		if logged&(1<<write) != 0 {
			m.requireInvariant(s.keyPredecessors[write]&^logged == 0, "a key is out of order")
			m.requireInvariant(!isCut || s.predecessors[write]&^logged == 0, "a cut lacks a predecessor of one of its changes")
		}
	}
}

// stepLoss archives the range of lostKeys, and later rebuilds it from that state.
func (m *model) stepLoss(s modelState) {
	records, hasControl := selectRecords(m.lostKeys), m.lostKeys&1 != 0
	switch archived := s.checkpoint; {
	case s.hasLost:
		return
	case !archived.isTaken:
		if s.checkpoint = (modelCheckpoint{isTaken: true, surviving: s.surviving & records, outbox: s.outbox & records}); hasControl {
			s.checkpoint.control = s.control
		}
	default:
		s.hasLost, s.checkpoint = true, modelCheckpoint{}
		s.surviving, s.outbox = s.surviving&^records|archived.surviving, s.outbox&^records|archived.outbox
		if hasControl {
			s.control = m.rebuildControl(archived.control)
		} else if m.omission != "gap" {
			s.outbox |= gapRecord
		}
	}
	m.addState(s)
}

func (m *model) rebuildControl(control modelControl) modelControl {
	if m.omission != "new round after a loss" {
		control.round = lostNumberCount
	}
	if m.omission != "new number after a loss" {
		control.nextNumber = lostNumberCount
	}
	gap := modelSegment{gapKeys: bothKeys}
	if m.omission == "gap for the whole bucket" {
		gap.gapKeys = 0b01
	}
	control.addSegment(gap)
	return control
}

// stepConsumer scans a gap, or reads the next segment.
func (m *model) stepConsumer(s modelState) {
	consumer := &s.consumer
	if records := selectRecords(consumer.gapKeys); records != 0 {
		consumer.view, consumer.gapKeys, consumer.scannedRound = consumer.view&^records|s.surviving&records, 0, s.control.round
		m.addState(s)
		return
	}
	if s.control.segmentCount == 0 {
		return
	}
	segment := s.control.segments[0]
	consumer.position, consumer.view, consumer.gapKeys = segment.number+1, consumer.view|segment.writes, segment.gapKeys
	if segment.isCut && segment.isAfterLoss && segment.gapKeys == 0 && segment.round > consumer.scannedRound {
		m.requireInvariant(consumer.view&^s.surviving == 0, "the consumer keeps a lost change")
		m.requireInvariant(segment.earlier&^consumer.view == 0, "the consumer lacks a change")
	}
	m.addState(s)
}

func TestModel(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		modelBounds
		omissions []omission
	}{
		"overlapping collectors and a split": {modelBounds{writeCount: 3, roundCount: 3, hasSplit: true, hasOverlappingCollector: true}, []omission{
			"rounds", "uncached round", "prefix of a key", "fence", "trim before the read", "trim of every segment",
			"complete read before a cut", "round before a cut", "range end of a trim", "range end of a read",
		}},
		"loss in another range": {modelBounds{writeCount: 2, roundCount: 3, lostKeys: 0b10}, []omission{"gap"}},
		"loss in the range of the control record": {modelBounds{writeCount: 2, roundCount: 3, lostKeys: 0b01}, []omission{
			"gap for the whole bucket", "new number after a loss", "new round after a loss",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			complete := &model{modelBounds: scenario.modelBounds}
			complete.exploreStates()
			require.Empty(t, complete.violation)
			t.Logf("%d states", len(complete.visited))
			for _, omitted := range scenario.omissions {
				variant := &model{modelBounds: scenario.modelBounds, omission: omitted}
				variant.exploreStates()
				require.NotEmpty(t, variant.violation, "the model does not need the rule %q", omitted)
				t.Logf("without %q: %s", omitted, variant.violation)
			}
		})
	}
}
