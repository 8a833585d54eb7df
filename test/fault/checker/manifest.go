package checker

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

// windowSize is the number of generations per Porcupine search, whose memory is quadratic in its input.
const windowSize = 500

// generation is one version of the manifest and the observations that constrain
// it most. Any other read or rejection can be linearized next to one of these.
type generation struct {
	write                *history.Operation
	firstRead, lastRead  *history.Operation // earliest return; latest call
	firstRejectedIfMatch *history.Operation // earliest return among the losers against this generation
}

// CheckManifest checks the history of one key that is created with
// If-None-Match and then only updated with unique content and If-Match on an
// ETag that the writer has read. The winners must form one chain, every
// operation must respect real time along that chain, and an inventory must list
// the chain newest first. Porcupine checks the chain again in windows.
func CheckManifest(operations []*history.Operation) Violations {
	operations = resolveReadWrites(operations)
	chain, violations := buildChain(operations)
	if len(violations) > 0 {
		return violations
	}
	attachObservations(chain, operations, &violations)
	checkRealTimeOrder(chain, &violations)
	for _, operation := range operations {
		if operation.Request.Kind == history.Inventory {
			checkChainInventory(chain, operation.Response.Page.Entries, &violations)
		}
	}
	for start := 0; start < len(chain) && len(violations) == 0; start += windowSize {
		checkWindow(chain, start, min(start+windowSize, len(chain)), &violations)
	}
	return violations
}

func buildChain(operations []*history.Operation) ([]*generation, Violations) {
	winners, violations := indexWinners(operations)
	var chain []*generation
	for _, operation := range operations {
		if operation.Request.IfNoneMatch && operation.Response.IsSuccess() {
			if chain = append(chain, &generation{write: operation}); len(chain) > 1 {
				violations.addViolation(MultipleWinners, "%v and %v", chain[0].write, operation)
			}
		}
	}
	for len(chain) > 0 {
		last := chain[len(chain)-1].write
		id := etagID{getObjectID(last), last.Response.ETag}
		if winners[id] == nil {
			if pending := findFirstPendingUpdate(operations, id.etag); pending != nil {
				chain = append(chain, &generation{write: assumeSuccess(pending, unknownETag, "")})
			}
			break
		}
		chain = append(chain, &generation{write: winners[id]})
		delete(winners, id)
	}
	for _, winner := range winners {
		violations.addViolation(NotLinearizable, "winner does not descend from the first version through acknowledged writes: %v", winner)
	}
	return chain, violations
}

// findFirstPendingUpdate returns the earliest pending If-Match write against etag, or nil.
func findFirstPendingUpdate(operations []*history.Operation, etag string) (first *history.Operation) {
	for _, operation := range operations {
		if isPending(operation) && operation.Request.IfMatch == etag && (first == nil || operation.Call < first.Call) {
			first = operation
		}
	}
	return first
}

func attachObservations(chain []*generation, operations []*history.Operation, violations *Violations) {
	generations := map[string]*generation{}
	for _, current := range chain {
		generations[current.write.Response.ETag] = current
	}
	for _, operation := range operations {
		switch request, response := &operation.Request, &operation.Response; {
		case !response.IsDefinitive():
		case request.Kind == history.GetObject && request.VersionID == "":
			current := generations[response.ETag]
			if current == nil {
				violations.addViolation(NotLinearizable, "read returned no acknowledged generation: %v", operation)
				continue
			}
			current.firstRead = selectFirstReturn(current.firstRead, operation)
			if current.lastRead == nil || operation.Call > current.lastRead.Call {
				current.lastRead = operation
			}
		case request.IfMatch != "" && !response.IsSuccess():
			current := generations[request.IfMatch]
			if current == nil || current == chain[len(chain)-1] || response.Code != "PreconditionFailed" {
				violations.addViolation(NotLinearizable, "rejection has no acknowledged winner: %v", operation)
				continue
			}
			current.firstRejectedIfMatch = selectFirstReturn(current.firstRejectedIfMatch, operation)
		}
	}
}

func selectFirstReturn(first, candidate *history.Operation) *history.Operation {
	if first == nil || candidate.Return < first.Return {
		return candidate
	}
	return first
}

// checkRealTimeOrder walks the chain in linearization order, and reports each
// operation that returned before an operation ordered ahead of it was called.
func checkRealTimeOrder(chain []*generation, violations *Violations) {
	var latest *history.Operation
	var previousRejection *history.Operation
	for _, current := range chain {
		if latest == nil || current.write.Call > latest.Call {
			latest = current.write
		}
		for _, operation := range []*history.Operation{current.write, previousRejection, current.firstRead} {
			if operation == nil || operation.Return >= latest.Call {
				continue
			}
			rule := NotLinearizable
			if latest.Request.Kind == history.GetObject {
				rule = StaleRead
			}
			violations.addViolation(rule, "%v must precede, but was called after the return of, %v", latest, operation)
		}
		if current.lastRead != nil && current.lastRead.Call > latest.Call {
			latest = current.lastRead
		}
		previousRejection = current.firstRejectedIfMatch
	}
}

func checkChainInventory(chain []*generation, entries []history.Entry, violations *Violations) {
	for index, entry := range entries[:min(len(entries), len(chain))] {
		if expected := chain[len(chain)-1-index].write; entry.VersionID != expected.Response.VersionID {
			violations.addViolation(PageOrder, "inventory entry %d is %+v, expected the version of %v", index, entry, expected)
			return
		}
	}
}

func checkWindow(chain []*generation, start, end int, violations *Violations) {
	var initialState registerState
	var window []*history.Operation
	if start > 0 {
		previous := chain[start-1]
		initialState = registerState{previous.write.Response.ETag, previous.write.Request.Content}
		window = append(window, previous.lastRead, previous.firstRejectedIfMatch)
	}
	for index := start; index < end; index++ {
		current := chain[index]
		window = append(window, current.write, current.firstRead, current.lastRead)
		if index < end-1 {
			window = append(window, current.firstRejectedIfMatch)
		}
	}
	window = slices.DeleteFunc(window, func(operation *history.Operation) bool { return operation == nil })
	checkLinearizable(initialState, slices.Compact(window), violations)
}

// FindLongestWriteGap returns the longest interval before end in which no write
// was acknowledged, counted from the first acknowledgment, and its start.
func FindLongestWriteGap(operations []*history.Operation, end time.Duration) (gap, start time.Duration) {
	times := []time.Duration{end}
	for _, operation := range operations {
		if operation.Request.Kind.CreatesVersion() && operation.Response.IsSuccess() && operation.Return < end {
			times = append(times, operation.Return)
		}
	}
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		if interval := times[index] - times[index-1]; interval > gap {
			gap, start = interval, times[index-1]
		}
	}
	return gap, start
}
