package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

// MaxArchiveLag is the age from which an acknowledged write survives the loss of the metadata tier.
const MaxArchiveLag = 10 * time.Second

// Recovery is a loss of metadata disks and the run of `rangestore recover` that followed. Its times are history times.
type Recovery struct {
	// FailureStart and FailureEnd enclose the exits of the nodes whose disks were erased.
	FailureStart, FailureEnd time.Duration
	// RecoveryEnd follows the exit of `rangestore recover`.
	RecoveryEnd time.Duration
	// ResumeStart and ResumeEnd enclose the run of `rangestore range resume-deletions`.
	ResumeStart, ResumeEnd time.Duration
	// RebuiltSpans are those that the command reported for the history's bucket.
	RebuiltSpans []RebuiltSpan
	// QuorumSpans are those of the ranges that kept a majority of their disks. They lose nothing, whatever was reported.
	QuorumSpans []Span
}

// Span is the object keys from Start, inclusive, to End, exclusive. An empty End is the end of the bucket.
type Span struct{ Start, End string }

// ContainsKey reports whether key is in the span.
func (s Span) ContainsKey(key string) bool { return s.Start <= key && (s.End == "" || key < s.End) }

// RebuiltSpan is a span that has every write acknowledged before CompleteUntil.
type RebuiltSpan struct {
	Span
	CompleteUntil time.Duration
}

// Loss is the smallest loss of acknowledged mutations that explains a history.
type Loss struct {
	MutationCount int
	// MaxAge is the time from the acknowledgment of the oldest lost mutation to Recovery.FailureStart.
	MaxAge time.Duration
}

// CheckRecovery checks the history of one versioned bucket across a recovery. Requests on one key must not overlap, parts
// must not be replaced, and retentions must only be extended.
//
// The responses on each key must follow keyState, except that the failure may remove a suffix of the key's mutations. That
// is permitted only in a rebuilt span, and only for mutations acknowledged after its CompleteUntil and within MaxArchiveLag
// of the failure. Until deletions are resumed, a rebuilt span deletes no version and aborts no earlier upload.
// No ID is issued twice for a key.
func CheckRecovery(operations []*history.Operation, recovery Recovery) (loss Loss, violations Violations) {
	exchangesByKey := map[string][]exchange{}
	for _, operation := range operations {
		key := operation.Request.Key
		if operation.IsTimedOut && operation.Request.Kind == history.GetObject {
			violations.addViolation(LostVersion, "unreadable for the whole operation timeout: %v", operation)
		}
		if key == "" || !operation.Response.IsDefinitive() {
			violations = append(violations, CheckResponses([]*history.Operation{operation})...)
			continue
		}
		for _, attempt := range append([]history.Attempt{operation.Attempt}, operation.OtherAttempts...) {
			if attempt.Response.IsDefinitive() {
				exchangesByKey[key] = append(exchangesByKey[key], exchange{attempt, operation})
			}
		}
	}
	for key, exchanges := range exchangesByKey {
		slices.SortFunc(exchanges, func(left, right exchange) int { return cmp.Compare(left.Call, right.Call) })
		checkUniqueIDs(exchanges, &violations)
		checkReadBack(exchanges, &violations)
		newKeyChecker(key, exchanges, recovery).checkExchanges(&loss, &violations)
	}
	return loss, violations
}

func checkUniqueIDs(exchanges []exchange, violations *Violations) {
	creations := map[string]*history.Operation{}
	for _, current := range exchanges {
		request, id := &current.operation.Request, cmp.Or(current.Response.VersionID, current.Response.UploadID)
		if id == "" || request.Kind.IsRead() || request.VersionID != "" {
			continue
		}
		if previous := creations[id]; previous != nil && previous != current.operation {
			violations.addViolation(ReusedID, "ID %q for %v and %v", id, previous, current.operation)
		}
		creations[id] = current.operation
	}
}

// checkReadBack requires a read by ID of every acknowledged version, because a loss is only visible in responses.
func checkReadBack(exchanges []exchange, violations *Violations) {
	isRead := map[string]bool{}
	for _, current := range slices.Backward(exchanges) {
		if request := &current.operation.Request; request.Kind == history.GetObject {
			isRead[request.VersionID] = true
		} else if request.Kind.CreatesVersion() && current.Response.IsSuccess() && !isRead[current.Response.VersionID] {
			violations.addViolation(UnverifiedVersion, "%v", current.operation)
		}
	}
}

type keyChecker struct {
	Recovery
	exchanges []exchange
	isRebuilt bool
	// durableUntil is the time before which an acknowledged mutation must survive.
	durableUntil time.Duration
}

func newKeyChecker(key string, exchanges []exchange, recovery Recovery) *keyChecker {
	c := &keyChecker{Recovery: recovery, exchanges: exchanges, durableUntil: endOfHistory}
	for _, span := range recovery.RebuiltSpans {
		if span.ContainsKey(key) {
			c.isRebuilt, c.durableUntil = true, max(span.CompleteUntil, recovery.FailureStart-MaxArchiveLag)
		}
	}
	if slices.ContainsFunc(recovery.QuorumSpans, func(span Span) bool { return span.ContainsKey(key) }) {
		c.durableUntil = endOfHistory
	}
	return c
}

// checkExchanges searches for the shortest lost suffix that explains the exchanges, and checks that its loss is permitted.
func (c *keyChecker) checkExchanges(loss *Loss, violations *Violations) {
	// An exchange that overlaps the failure took effect on either side of it.
	minBoundary := sort.Search(len(c.exchanges), func(index int) bool { return c.exchanges[index].Return >= c.FailureStart })
	maxBoundary := sort.Search(len(c.exchanges), func(index int) bool { return c.exchanges[index].Call > c.FailureEnd })
	furthestIndex, furthestRule := -1, Rule("")
	for retainedCount := maxBoundary; retainedCount >= 0; retainedCount-- {
		for boundary := max(minBoundary, retainedCount); boundary <= maxBoundary; boundary++ {
			index, rule := c.replayExchanges(retainedCount, boundary)
			if rule == "" {
				c.checkLostSuffix(retainedCount, boundary, loss, violations)
				return
			}
			if index > furthestIndex {
				furthestIndex, furthestRule = index, rule
			}
		}
	}
	invalid := c.exchanges[furthestIndex]
	violations.addViolation(furthestRule, "no lost suffix explains the response at %v: %v", invalid.Return, invalid.operation)
}

// replayExchanges returns the first exchange that breaks a rule if, before the exchange at index boundary, the key returns to
// its state after retainedCount exchanges.
func (c *keyChecker) replayExchanges(retainedCount, boundary int) (int, Rule) {
	var state, retained keyState
	for index, current := range c.exchanges {
		if index == retainedCount {
			retained = state
		}
		if index == boundary {
			state = retained
		}
		if rule := state.applyExchange(current, c.getDeletionPolicy(current, index >= boundary)); rule != "" {
			return index, rule
		}
	}
	return 0, ""
}

func (c *keyChecker) getDeletionPolicy(current exchange, isAfterFailure bool) deletionPolicy {
	// A response may repeat the outcome of an earlier attempt, so the operation's first call counts.
	call, creation := current.operation.Call, c.findAbortedCreation(current)
	switch {
	case !c.isRebuilt || !isAfterFailure || call > c.ResumeEnd || creation != nil && creation.operation.Call > c.RecoveryEnd:
		return deletionsAllowed
	case creation != nil && creation.Return >= c.FailureStart:
		return deletionsPossiblyHeld // The rebuilt range may have created the upload.
	case call > c.FailureEnd && current.Return < c.ResumeStart:
		return deletionsHeld
	default:
		return deletionsPossiblyHeld
	}
}

// findAbortedCreation returns the creation of the upload that current aborts, or nil if it is no abort.
func (c *keyChecker) findAbortedCreation(current exchange) *exchange {
	request := &current.operation.Request
	index := slices.IndexFunc(c.exchanges, func(other exchange) bool {
		return other.operation.Request.Kind == history.CreateUpload && other.Response.UploadID == request.UploadID
	})
	if request.Kind != history.AbortUpload || index < 0 {
		return nil
	}
	return &c.exchanges[index]
}

func (c *keyChecker) checkLostSuffix(retainedCount, boundary int, loss *Loss, violations *Violations) {
	var previous *history.Operation
	for _, lost := range c.exchanges[retainedCount:boundary] {
		if lost.operation.Request.Kind.IsRead() || lost.operation == previous {
			continue
		}
		if previous = lost.operation; lost.Response.IsSuccess() {
			loss.MutationCount, loss.MaxAge = loss.MutationCount+1, max(loss.MaxAge, c.FailureStart-lost.Return)
		}
		if lost.Return < c.durableUntil {
			violations.addViolation(ExcessLoss, "acknowledged %v before the failure, in a span with isRebuilt=%t and durableUntil=%d: %v",
				c.FailureStart-lost.Return, c.isRebuilt, c.durableUntil, lost.operation)
		}
	}
}
