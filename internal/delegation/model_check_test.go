package delegation

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// The model has one key with one upload, its holder, another gateway, a recalling leader and a volume. It
// visits every interleaving. A command that has been sent can be applied at any later time and any number of times, and an
// answer can be lost. So a paused or partitioned process is one that takes no step, and a recall may begin at any time.

// omission is a seeded defect: one rule that the model leaves out.
type omission string

const (
	omitPartCheck       omission = "another gateway's part passes a delegation"
	omitReadCheck       omission = "a read of parts or tokens passes a delegation"
	omitCloseCheck      omission = "an abort passes a delegation"
	omitSweepCheck      omission = "the sweeper ignores a delegation"
	omitFirstWriteCheck omission = "the holder acknowledges a repeated number"
	omitVolumeCheck     omission = "the holder acknowledges a part in an unnamed volume"
	omitEndCheck        omission = "the holder acknowledges after listing its parts"
	omitFence           omission = "a recall sets no fence"
	omitMajority        omission = "one restarted member answers a recall"
	omitFormerMembers   omission = "a recall ignores former members"
	omitInitialCount    omission = "a recall accepts a majority of the disks that the record lists now"
	omitRewrite         omission = "a recall keeps the address of a chunk that a member may lack"
	omitAbortCheck      omission = "a rejected abort adds the parts of its recall"
	omitRevokedRewrite  omission = "a recovered range keeps the address of a recalled chunk"
	omitIDCheck         omission = "a command ends whichever delegation is open"
	omitChainCheck      omission = "a delegation is granted without its predecessor"
	omitCarriedEnd      omission = "a part passes its own delegation without ending it"
	omitRevocation      omission = "a recovered range accepts the holder's list"
	omitLeaseCheck      omission = "the holder acknowledges after a recovery"
	omitTombstoneSearch omission = "a recall takes a tombstone for the absence of parts"
	omitRebuiltSearch   omission = "a recall reads only the disks of a rebuilt record"
)

const (
	modelWriteCount  = 3
	modelMemberCount = 3
	// A repair gives the slot of disk 0 to one further disk, and then adds a slot for another.
	modelDiskCount = modelMemberCount + 2
	// failingDisk becomes an old image, or is erased.
	failingDisk    = 1
	lastDelegation = 2
)

// The volumes of a chunk. Only the first is named by the delegations, and has separate members.
const (
	namedVolume = 1 + iota
	unnamedVolume
	rewriteVolume
)

// modelRequest is an UploadPart. Requests with one token are attempts of one call.
type modelRequest struct {
	number, token uint8
	usesHolder    bool
}

type scenario struct {
	name     string
	requests []modelRequest
	// These enable steps.
	hasUnnamedVolume, hasDiskFaults, hasWidening, hasSweeper, hasRecovery, hasQuota, hasRecordLoss bool
}

// countMembers returns 2 unless disks fail, since any member then answers a recall by itself.
func (s scenario) countMembers() int {
	if s.hasDiskFaults {
		return modelMemberCount
	}
	return 2
}

func (s scenario) getMemberMask() uint8 { return 1<<s.countMembers() - 1 }

// writeSet has one bit for each request.
type writeSet uint8

func (s writeSet) hasWrite(write int) bool { return s&(1<<write) != 0 }

type writePhase uint8

const (
	phaseUnsent writePhase = iota
	phaseStoring
	phaseCommitting
	phaseAcknowledged
	phaseRejected
)

type modelWrite struct {
	phase writePhase
	// delegation is 0 for an ordinary part. volume is set once its command may be sent.
	delegation, volume uint8
	syncedMembers      uint8
	isFenced           bool
	hasCommand         bool
	// predecessors were acknowledged before this request began.
	predecessors writeSet
}

type modelRange struct {
	isClosed, isRevoked, isFloorRaised bool
	// isAborted means that the parts are garbage, whose chunks nobody reads.
	isAborted  bool
	delegation uint8
	// parts has the write of each number, plus 1.
	parts [2]uint8
	// volumes has the committed address of each write.
	volumes [modelWriteCount]uint8
	// applied writes have had their effect, and answered ones a recorded success.
	applied, answered, refused writeSet
}

type modelDisk struct {
	shards      writeSet
	fences      uint8
	isRestarted bool
}

// modelEnd is the holder's list of the parts of one delegation, which never changes.
type modelEnd struct {
	isListed, asksForNext bool
	parts                 writeSet
}

type modelState struct {
	current, archived modelRange
	writes            [modelWriteCount]modelWrite
	disks             [modelDiskCount]modelDisk

	// held is the holder's delegation, or 0 once it has died or forgotten the upload.
	held, seenNumbers uint8
	pending           writeSet
	ends              [lastDelegation + 1]modelEnd

	// These describe the one recall from the volumes.
	recalled, answeredDisks uint8
	// missed writes are absent from a disk that has answered.
	found, missed                writeSet
	hasFullAnswer, isRecallReady bool

	addedDiskCount uint8
	// isReleased means that the volume record no longer lists the erased disk.
	hasFailedDisk, isErased, isReleased, isRecovered bool
	// Once the volume record is lost, it lists only adoptedDisks and the disks that a repair has added.
	isRecordLost, hasTombstone bool
	adoptedDisks               uint8
	// excused writes were acknowledged before a recovery that lost commands.
	excused, swept writeSet
}

type modelChecker struct {
	scenario
	omitted omission
	// origins has the step that first reached each state.
	origins   map[modelState]modelStep
	queue     []modelState
	source    int
	violation string
	// adoptionCount and earlyCount count recalls that add a part, and acknowledgments without a command.
	adoptionCount, earlyCount int
}

type modelStep struct {
	source int
	name   string
}

// takeStep adds the state that change derives from the current one, unless it returns false.
func (c *modelChecker) takeStep(name string, change func(*modelState) bool) {
	if c.violation != "" {
		return
	}
	next := c.queue[c.source]
	isEnabled := change(&next)
	if isEnabled {
		c.checkState(&next)
	}
	if c.violation != "" {
		steps := []string{name}
		for index := c.source; index > 0; index = c.origins[c.queue[index]].source {
			steps = append(steps, c.origins[c.queue[index]].name)
		}
		slices.Reverse(steps)
		c.violation += " after: " + strings.Join(steps, ", ")
	} else if _, isKnown := c.origins[next]; isEnabled && !isKnown {
		c.origins[next], c.queue = modelStep{c.source, name}, append(c.queue, next)
	}
}

// getRemovedDisks returns the initial members that have left their slots.
func (s *modelState) getRemovedDisks() (disks uint8) {
	if s.isReleased {
		disks = 1 << failingDisk
	}
	return disks | min(s.addedDiskCount, 1)
}

func (s *modelState) listAcknowledged() (acknowledged writeSet) {
	for index, write := range s.writes {
		if write.phase == phaseAcknowledged {
			acknowledged |= 1 << index
		}
	}
	return acknowledged
}

func (c *modelChecker) checkState(s *modelState) {
	r := &s.current
	for index, request := range c.requests {
		write, isReferenced := s.writes[index], int(r.parts[request.number]) == index+1 && !r.isAborted
		switch {
		case write.phase == phaseRejected && r.applied.hasWrite(index) && !s.isRecovered:
			c.violation = "a rejected part has taken effect"
		case isReferenced && r.volumes[index] == namedVolume && c.getMemberMask()&^write.syncedMembers&^s.getRemovedDisks() != 0:
			c.violation = "a part references a chunk that a member has not synced"
		case isReferenced && r.volumes[index] == namedVolume && s.swept.hasWrite(index):
			c.violation = "a part references a swept chunk"
		}
		for other := range index {
			if c.requests[other].token == request.token && r.applied.hasWrite(index) && r.applied.hasWrite(other) {
				c.violation = "a token has taken effect twice"
			}
		}
	}
	if r.isClosed || r.delegation == 0 || c.omitted == omitReadCheck {
		c.checkRead(s)
	}
}

// checkRead is ListParts, a token lookup, a prefetch, a reference scan, or what a completion has used.
func (c *modelChecker) checkRead(s *modelState) {
	r := &s.current
	for index, request := range c.requests {
		if write := s.writes[index]; write.phase != phaseAcknowledged || s.excused.hasWrite(index) {
			continue
		} else if !r.answered.hasWrite(index) {
			c.violation = "an acknowledged part is missing"
		} else if r.applied.hasWrite(index) && write.predecessors.hasWrite(int(r.parts[request.number])-1) {
			c.violation = "an earlier part has replaced a later one"
		}
	}
}

// addParts ends the open delegation.
func (c *modelChecker) addParts(r *modelRange, parts writeSet, volume uint8) {
	for index, request := range c.requests {
		if parts.hasWrite(index) && r.parts[request.number] == 0 {
			r.parts[request.number], r.volumes[index] = uint8(index+1), volume
			r.applied, r.answered = r.applied|1<<index, r.answered|1<<index
		}
	}
	r.delegation, r.isRevoked = 0, false
}

// applyEnd applies the holder's list of delegation, and reports whether the rest of the command may run.
func (c *modelChecker) applyEnd(s *modelState, delegation uint8, isPart bool) bool {
	r, end := &s.current, s.ends[delegation]
	if r.isRevoked && c.omitted != omitRevocation {
		return false
	}
	isEnded := r.delegation == delegation || r.delegation != 0 && c.omitted == omitIDCheck
	if isEnded {
		c.addParts(r, end.parts, namedVolume)
	}
	keepsUpload := isPart && end.asksForNext
	if keepsUpload && (isEnded || c.omitted == omitChainCheck) && !r.isClosed && !r.isFloorRaised {
		r.delegation = delegation + 1
	}
	return r.delegation == 0 || keepsUpload && r.delegation == delegation+1
}

// applyPart reports whether the command has an outcome, and not the demand for a recall.
func (c *modelChecker) applyPart(s *modelState, index int, exceedsQuota bool) bool {
	r, write, request := &s.current, s.writes[index], c.requests[index]
	switch {
	case write.delegation == 0:
		if r.delegation != 0 && c.omitted != omitPartCheck {
			return false
		}
	case c.omitted == omitCarriedEnd && r.delegation == write.delegation:
	case !c.applyEnd(s, write.delegation, true):
		return false
	}
	if (r.answered | r.refused).hasWrite(index) {
		return true
	}
	if r.isFloorRaised {
		return false
	}
	for other, attempt := range c.requests {
		if attempt.token == request.token && r.answered.hasWrite(other) {
			r.answered |= 1 << index
			return true
		}
	}
	if r.isClosed || exceedsQuota {
		r.refused |= 1 << index
	} else {
		r.parts[request.number], r.volumes[index] = uint8(index+1), write.volume
		r.applied, r.answered = r.applied|1<<index, r.answered|1<<index
	}
	return true
}

// listParts fixes the list of delegation, unless that has happened.
func (s *modelState) listParts(delegation uint8, asksForNext bool) {
	if end := &s.ends[delegation]; !end.isListed {
		*end, s.pending = modelEnd{true, asksForNext && delegation < lastDelegation, s.pending}, 0
	}
}

func (c *modelChecker) startWrite(s *modelState, index int) bool {
	write, request := &s.writes[index], c.requests[index]
	if write.phase != phaseUnsent || index > 0 && s.writes[index-1].phase == phaseUnsent {
		return false
	}
	write.predecessors = s.listAcknowledged()
	if request.usesHolder && s.held != 0 && (s.seenNumbers&(1<<request.number) == 0 || c.omitted == omitFirstWriteCheck) {
		write.phase, write.delegation, s.seenNumbers = phaseStoring, s.held, s.seenNumbers|1<<request.number
	} else {
		write.phase, write.volume, write.hasCommand = phaseCommitting, unnamedVolume, true
	}
	return true
}

// finishWrite follows the answers of all members of volume. isCurrent is false once the delegation is old or full.
func (c *modelChecker) finishWrite(s *modelState, index int, volume uint8, isCurrent bool) bool {
	write := &s.writes[index]
	if write.phase != phaseStoring || volume == namedVolume && write.syncedMembers != c.getMemberMask() {
		return false
	}
	if isCurrent && (volume == namedVolume && !write.isFenced || volume != namedVolume && c.omitted == omitVolumeCheck) &&
		(!s.ends[write.delegation].isListed || c.omitted == omitEndCheck) && (!s.isRecovered || c.omitted == omitLeaseCheck) {
		write.phase, s.pending = phaseAcknowledged, s.pending|1<<index
		c.earlyCount++
		return true
	}
	s.listParts(write.delegation, true)
	write.phase, write.volume, write.hasCommand = phaseCommitting, volume, true
	return true
}

func (c *modelChecker) takeWriteSteps(index int) {
	c.takeStep("start a part", func(s *modelState) bool { return c.startWrite(s, index) })
	for member := range c.countMembers() {
		c.takeStep("sync a shard", func(s *modelState) bool {
			write, disk := &s.writes[index], &s.disks[member]
			// A write to another volume may have overtaken this one.
			isInOrder := c.hasDiskFaults || write.syncedMembers == 1<<member-1 // The members are symmetric otherwise.
			if write.delegation == 0 || !isInOrder || disk.isRestarted || write.syncedMembers&(1<<member) != 0 {
				return false
			}
			disk.shards, write.syncedMembers = disk.shards|1<<index, write.syncedMembers|1<<member
			write.isFenced = write.isFenced || disk.fences&(1<<write.delegation) != 0
			return true
		})
	}
	for _, isCurrent := range []bool{true, false} {
		c.takeStep("store a part", func(s *modelState) bool { return c.finishWrite(s, index, namedVolume, isCurrent) })
	}
	c.takeStep("store a part in an unnamed volume", func(s *modelState) bool {
		return c.hasUnnamedVolume && c.finishWrite(s, index, unnamedVolume, true)
	})
	c.takeStep("apply a part and lose the answer", func(s *modelState) bool {
		return s.writes[index].hasCommand && c.applyPart(s, index, false)
	})
	for _, exceedsQuota := range []bool{false, true} {
		c.takeStep("commit a part", func(s *modelState) bool {
			write := &s.writes[index]
			if write.phase != phaseCommitting || exceedsQuota && !c.hasQuota || !c.applyPart(s, index, exceedsQuota) {
				return false
			}
			if write.phase = phaseAcknowledged; s.current.refused.hasWrite(index) {
				write.phase = phaseRejected
			}
			return true
		})
	}
}

func (c *modelChecker) takeHolderSteps() {
	c.takeStep("forget the upload", func(s *modelState) bool { s.held = 0; return true })
	c.takeStep("list the parts for a completion or another command", func(s *modelState) bool {
		if s.held != 0 {
			s.listParts(s.held, false)
		}
		s.held = 0
		return true
	})
	c.takeStep("learn of the next delegation", func(s *modelState) bool {
		// The answer may be old, so this needs only that the range has granted it at some time.
		isGranted := s.current.delegation == s.held+1 || s.recalled == s.held+1
		s.held++
		return s.held > 1 && isGranted && s.ends[s.held-1].asksForNext
	})
	for delegation := uint8(1); delegation <= lastDelegation; delegation++ {
		c.takeStep("apply the holder's list", func(s *modelState) bool {
			return s.ends[delegation].isListed && c.applyEnd(s, delegation, false)
		})
	}
}

func (c *modelChecker) takeRecallSteps() {
	c.takeStep("begin a recall from the volumes", func(s *modelState) bool {
		isFirst := s.recalled == 0
		s.recalled = s.current.delegation
		return isFirst
	})
	for index := range modelDiskCount {
		c.takeStep("fence and read a member", func(s *modelState) bool {
			disk := &s.disks[index]
			if s.recalled == 0 || s.isRecallReady || index >= c.countMembers()+int(s.addedDiskCount) || index == failingDisk && s.isErased {
				return false
			}
			if c.omitted != omitFence {
				disk.fences |= 1 << s.recalled
			}
			for write := range c.requests {
				if s.writes[write].delegation == s.recalled {
					s.found |= disk.shards & (1 << write)
				}
			}
			s.missed |= ^disk.shards & (1<<len(c.requests) - 1)
			s.answeredDisks, s.hasFullAnswer = s.answeredDisks|1<<index, s.hasFullAnswer || !disk.isRestarted
			return true
		})
	}
	c.takeStep("rewrite the chunks", func(s *modelState) bool {
		listedDisks := uint8(1)<<(c.countMembers()+int(s.addedDiskCount)) - 1
		if s.addedDiskCount > 0 && c.omitted == omitFormerMembers {
			listedDisks &^= 1
		}
		if s.isReleased {
			listedDisks &^= 1 << failingDisk
		}
		silentCount := bits.OnesCount8(listedDisks &^ s.answeredDisks)
		if s.isErased && listedDisks&^s.answeredDisks&(1<<failingDisk) != 0 {
			silentCount-- // Its node answers that it has no member.
		}
		isSearched := s.hasFullAnswer || silentCount <= c.countMembers()/2 && (s.answeredDisks != 0 || s.hasTombstone)
		if s.isRecordLost {
			listedDisks &= s.adoptedDisks | ^c.getMemberMask()
		}
		initialCount, listedCount, readCount := c.countMembers(), bits.OnesCount8(listedDisks), bits.OnesCount8(listedDisks&s.answeredDisks)
		if c.omitted == omitInitialCount {
			initialCount = listedCount
		}
		isCovered := s.hasFullAnswer || HasReadQuorum(initialCount, listedCount, readCount) || c.omitted == omitMajority && readCount > 0
		switch {
		case !s.isRecordLost:
		case s.adoptedDisks == 0:
			isCovered = isSearched || s.hasTombstone && c.omitted == omitTombstoneSearch
		case c.omitted != omitRebuiltSearch:
			isCovered = isCovered && isSearched
		}
		isCovered = isCovered && !s.isRecallReady
		if s.missed &= s.found; readCount < listedCount || s.isRecordLost || s.current.isRevoked && c.omitted != omitRevokedRewrite {
			s.missed = s.found
		}
		s.isRecallReady, s.answeredDisks, s.hasFullAnswer = true, 0, false
		return isCovered
	})
	c.takeStep("apply the recall", func(s *modelState) bool {
		if r := &s.current; !s.isRecallReady || r.delegation != s.recalled {
			return false
		}
		if c.omitted != omitRewrite {
			c.addParts(&s.current, s.missed, rewriteVolume)
		}
		c.addParts(&s.current, s.found, namedVolume)
		c.adoptionCount += min(1, int(s.found))
		return true
	})
	c.takeStep("apply the recall with an abort, and without the rewrite", func(s *modelState) bool {
		r := &s.current
		if !s.isRecallReady || r.delegation != s.recalled {
			return false
		}
		c.addParts(r, s.found, namedVolume)
		r.isClosed, r.isAborted = c.omitted != omitAbortCheck, c.omitted != omitAbortCheck
		return true
	})
}

func (c *modelChecker) takeDiskSteps() {
	c.takeStep("restart all members", func(s *modelState) bool {
		for index := range s.disks {
			s.disks[index].isRestarted, s.disks[index].fences = true, 0
		}
		return true
	})
	for _, isErased := range []bool{false, true} {
		c.takeStep("restore an old image or erase a disk", func(s *modelState) bool {
			isFirst := !s.hasFailedDisk
			s.disks[failingDisk], s.hasFailedDisk, s.isErased = modelDisk{isRestarted: true}, true, isErased
			return isFirst && (c.hasWidening || !isErased)
		})
	}
	c.takeStep("release the erased disk", func(s *modelState) bool {
		s.isReleased = true
		return s.isErased && s.addedDiskCount == modelDiskCount-modelMemberCount
	})
	for source := 1; source < modelMemberCount; source++ {
		c.takeStep("copy one member to a further disk", func(s *modelState) bool {
			target := modelMemberCount + s.addedDiskCount
			if target == modelDiskCount || target > modelMemberCount && !c.hasWidening || source == failingDisk && s.isErased ||
				s.isRecordLost && s.adoptedDisks&(1<<source) == 0 {
				return false
			}
			s.disks[source].isRestarted = true // A repair seals its sources.
			s.disks[target] = modelDisk{shards: s.disks[source].shards, isRestarted: true}
			s.addedDiskCount++
			return true
		})
	}
}

// takeRecordSteps follows a recovery of the volume range. The disks that take no step are on nodes that are down.
func (c *modelChecker) takeRecordSteps() {
	c.takeStep("lose the volume record", func(s *modelState) bool {
		// A recall that has begun has the original record.
		s.isRecordLost = true
		return s.addedDiskCount == 0 && s.recalled == 0 && s.pending != 0
	})
	for index := range modelMemberCount {
		c.takeStep("adopt a member", func(s *modelState) bool {
			// It may have shards of other uploads.
			s.adoptedDisks, s.hasTombstone, s.disks[index].isRestarted = s.adoptedDisks|1<<index, false, true
			return s.isRecordLost && (index != failingDisk || !s.isErased)
		})
		c.takeStep("drop an empty member", func(s *modelState) bool {
			s.hasTombstone, s.disks[index].isRestarted = true, true
			return s.isRecordLost && s.adoptedDisks == 0 && s.disks[index].shards == 0 && (index != failingDisk || !s.isErased)
		})
	}
}

func (c *modelChecker) takeSweepSteps() {
	c.takeStep("raise the floor", func(s *modelState) bool {
		s.current.isFloorRaised = true
		return true
	})
	for index := range c.requests {
		c.takeStep("delete a swept chunk", func(s *modelState) bool {
			for disk := range s.disks {
				s.disks[disk].shards &^= 1 << index
			}
			return s.swept.hasWrite(index)
		})
		c.takeStep("decide to sweep a chunk", func(s *modelState) bool {
			r := &s.current
			s.swept |= 1 << index
			// A recovered range quarantines what it does not know.
			isDelegated := r.delegation == s.writes[index].delegation && c.omitted != omitSweepCheck
			isDecided := r.isFloorRaised && !s.isRecovered && !isDelegated || r.volumes[index] != 0
			return s.writes[index].syncedMembers != 0 && isDecided && r.volumes[index] != namedVolume
		})
	}
}

func (c *modelChecker) takeRecoverySteps() {
	c.takeStep("archive", func(s *modelState) bool { s.archived = s.current; return !s.isRecovered && c.hasSweeper })
	c.takeStep("recover", func(s *modelState) bool {
		if s.isRecovered {
			return false
		}
		for index, write := range s.writes {
			// The parts of the archived delegation are not lost, unless the lost commands have moved their chunks.
			isKept := write.delegation == s.archived.delegation && write.delegation != 0 && !write.hasCommand && !s.swept.hasWrite(index)
			if write.phase == phaseAcknowledged && !isKept {
				s.excused |= 1 << index
			}
			if write.hasCommand || write.phase == phaseStoring && s.swept.hasWrite(index) {
				s.writes[index].hasCommand, s.writes[index].phase = false, max(write.phase, phaseAcknowledged)
				s.excused |= 1 << index
			}
		}
		// The recalling leader is part of the former tier.
		s.recalled, s.answeredDisks, s.found, s.missed, s.hasFullAnswer, s.isRecallReady = 0, 0, 0, 0, false, false
		s.current, s.archived, s.isRecovered = s.archived, modelRange{}, true
		s.current.isRevoked = s.current.delegation != 0
		return true
	})
}

// checkModel stops at the shortest history that breaks a promise.
func checkModel(tested scenario, omitted omission) *modelChecker {
	initial := modelState{held: 1, current: modelRange{delegation: 1}, archived: modelRange{delegation: 1}}
	c := &modelChecker{scenario: tested, omitted: omitted, origins: map[modelState]modelStep{initial: {}}, queue: []modelState{initial}}
	for ; c.source < len(c.queue) && c.violation == ""; c.source++ {
		for index := range c.requests {
			c.takeWriteSteps(index)
		}
		c.takeHolderSteps()
		c.takeRecallSteps()
		c.takeStep("complete, abort or expire the upload", func(s *modelState) bool {
			s.current.isClosed = true
			return s.current.delegation == 0 || c.omitted == omitCloseCheck
		})
		if c.hasDiskFaults {
			c.takeDiskSteps()
		}
		if c.hasRecordLoss {
			c.takeRecordSteps()
		}
		if c.hasSweeper {
			c.takeSweepSteps()
		}
		if c.hasRecovery {
			c.takeRecoverySteps()
		}
	}
	return c
}

var (
	firstPart, secondPart = modelRequest{0, 0, true}, modelRequest{1, 1, true}

	twoNumbers     = scenario{name: "two numbers", requests: []modelRequest{firstPart, secondPart}, hasUnnamedVolume: true, hasQuota: true}
	repeatedNumber = scenario{name: "repeated number", requests: []modelRequest{firstPart, {0, 1, true}, {0, 0, false}}}
	otherGateway   = scenario{name: "other gateway", requests: []modelRequest{firstPart, {1, 2, false}, secondPart}}
	diskFaults     = scenario{name: "disk faults", requests: []modelRequest{firstPart}, hasDiskFaults: true, hasSweeper: true}
	widening       = scenario{name: "widening", requests: []modelRequest{firstPart}, hasDiskFaults: true, hasWidening: true}
	sweeping       = scenario{name: "sweeping", requests: []modelRequest{firstPart, {0, 1, false}}, hasSweeper: true}
	recovery       = scenario{name: "recovery", requests: []modelRequest{firstPart}, hasSweeper: true, hasRecovery: true}
	lostRenewal    = scenario{name: "lost renewal", requests: []modelRequest{firstPart, secondPart}, hasRecovery: true}
	lostRecord     = scenario{name: "lost record", requests: []modelRequest{firstPart}, hasDiskFaults: true, hasWidening: true, hasRecordLoss: true}
)

func TestModelCheckDelegation(t *testing.T) {
	t.Parallel()
	for _, tested := range []scenario{twoNumbers, repeatedNumber, otherGateway, diskFaults, widening, sweeping, recovery, lostRenewal, lostRecord} {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			c := checkModel(tested, "")
			if c.violation != "" {
				t.Fatal(c.violation)
			}
			if c.earlyCount == 0 || c.adoptionCount == 0 {
				t.Fatalf("%d steps acknowledge without a command and %d recall a part, expected both", c.earlyCount, c.adoptionCount)
			}
			t.Logf("%d states", len(c.queue))
		})
	}
}

func TestModelCheckDetectsOmissions(t *testing.T) {
	t.Parallel()
	for omitted, tested := range map[omission]scenario{
		omitPartCheck: otherGateway, omitReadCheck: twoNumbers, omitCloseCheck: twoNumbers, omitSweepCheck: sweeping,
		omitFirstWriteCheck: repeatedNumber, omitVolumeCheck: twoNumbers, omitEndCheck: twoNumbers, omitFence: twoNumbers,
		omitMajority: diskFaults, omitInitialCount: widening, omitFormerMembers: diskFaults, omitRewrite: twoNumbers,
		omitAbortCheck: twoNumbers,
		omitIDCheck:    twoNumbers, omitChainCheck: otherGateway, omitCarriedEnd: twoNumbers, omitRevocation: recovery,
		omitRevokedRewrite: recovery, omitLeaseCheck: lostRenewal, omitTombstoneSearch: lostRecord, omitRebuiltSearch: lostRecord,
	} {
		t.Run(string(omitted), func(t *testing.T) {
			t.Parallel()
			c := checkModel(tested, omitted)
			if c.violation == "" {
				t.Fatalf("no violation in %d states", len(c.queue))
			}
			t.Log(c.violation)
		})
	}
}
