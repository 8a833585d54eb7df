package checker

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

// LossWindow is the interval of history time whose mutations a recovery may have lost.
type LossWindow struct{ CompleteUntil, FailureEnd time.Duration }

// CheckRecoveredRegisters is CheckResponses and CheckRegisters for the keys without a mutation in one of windows. On the
// others, each read must return a state that a client wrote, and that no write had replaced before the window or the read.
func CheckRecoveredRegisters(operations []*history.Operation, windows []LossWindow) (violations Violations) {
	completeUntil := map[objectID]time.Duration{}
	for _, operation := range operations {
		for _, window := range windows {
			if !operation.Request.Kind.IsRead() && operation.Call <= window.FailureEnd && getLastReturn(operation) >= window.CompleteUntil {
				if _, isFound := completeUntil[getObjectID(operation)]; !isFound && operation.Request.Key != "" {
					completeUntil[getObjectID(operation)] = window.CompleteUntil
				}
			}
		}
	}
	var lossless []*history.Operation
	lossy := map[objectID][]*history.Operation{}
	for _, operation := range operations {
		id := getObjectID(operation)
		if _, isLossy := completeUntil[id]; isLossy {
			lossy[id] = append(lossy[id], operation)
		} else {
			lossless = append(lossless, operation)
		}
	}
	for id, keyOperations := range lossy {
		for _, operation := range keyOperations {
			// A retry may have another outcome than an attempt that was lost.
			violations = append(violations, CheckResponses([]*history.Operation{{Request: operation.Request, Attempt: operation.Attempt,
				IsTimedOut: operation.IsTimedOut}})...)
			if operation.Request.Kind == history.GetObject && (operation.Response.IsSuccess() || operation.Response.Code == "NoSuchKey") {
				checkRecoveredRead(operation, keyOperations, min(operation.Call, completeUntil[id]), &violations)
			}
		}
	}
	return slices.Concat(violations, CheckResponses(lossless), CheckRegisters(lossless))
}

func getLastReturn(operation *history.Operation) time.Duration {
	last := operation.Return
	for _, attempt := range operation.OtherAttempts {
		last = max(last, attempt.Return)
	}
	return last
}

// checkRecoveredRead requires that read reflects every write that was acknowledged before durableUntil.
func checkRecoveredRead(read *history.Operation, operations []*history.Operation, durableUntil time.Duration, violations *Violations) {
	// A mutation that has ended before replacedUntil is replaced by a durable one. The absent key has ended at -1.
	replacedUntil := time.Duration(-1)
	for _, write := range operations {
		if !write.Request.Kind.IsRead() && write.Response.IsSuccess() && write.Return < durableUntil {
			replacedUntil = max(replacedUntil, write.Call)
		}
	}
	isAbsent := !read.Response.IsSuccess()
	if (!isAbsent || replacedUntil >= 0) && !slices.ContainsFunc(operations, func(write *history.Operation) bool {
		isSource := isAbsent && write.Request.Kind == history.DeleteObject ||
			!isAbsent && write.Request.Kind == history.PutObject && write.Request.Content == read.Response.Content
		isRefused := write.Response.IsDefinitive() && !write.Response.IsSuccess() && len(write.OtherAttempts) == 0
		return isSource && !isRefused && write.Call <= read.Return && (isPending(write) || getLastReturn(write) >= replacedUntil)
	}) {
		violations.addViolation(ExcessLoss, "a write that began at %v and had ended before %v is missing from %v", replacedUntil, durableUntil, read)
	}
}
