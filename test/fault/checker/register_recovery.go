package checker

import (
	"net/http"
	"slices"
	"time"

	"github.com/rangestore/rangestore/test/fault/history"
)

// LossWindow describes a recovery in history time. It may have lost the mutations between CompleteUntil and FailureEnd.
type LossWindow struct{ CompleteUntil, FailureEnd, RecoveryEnd time.Duration }

// CheckRecoveredRegisters is CheckResponses and CheckRegisters for the keys without a mutation in one of windows,
// and checkRecoveredKey for the others.
func CheckRecoveredRegisters(operations []*history.Operation, windows []LossWindow) (violations Violations) {
	windowsByKey := map[objectID]LossWindow{}
	for _, operation := range operations {
		if operation.Request.Kind.IsRead() || operation.Request.Key == "" {
			continue
		}
		for _, window := range windows {
			if operation.Call > window.FailureEnd || getLastReturn(operation) < window.CompleteUntil {
				continue
			}
			if other, isFound := windowsByKey[getObjectID(operation)]; isFound {
				window.CompleteUntil, window.RecoveryEnd = min(window.CompleteUntil, other.CompleteUntil), max(window.RecoveryEnd, other.RecoveryEnd)
			}
			windowsByKey[getObjectID(operation)] = window
		}
	}
	var lossless []*history.Operation
	lossy := map[objectID][]*history.Operation{}
	for _, operation := range operations {
		id := getObjectID(operation)
		if _, isLossy := windowsByKey[id]; isLossy {
			lossy[id] = append(lossy[id], operation)
		} else {
			lossless = append(lossless, operation)
		}
	}
	for id, keyOperations := range lossy {
		violations = append(violations, checkRecoveredKey(keyOperations, windowsByKey[id])...)
	}
	return slices.Concat(violations, CheckResponses(lossless), CheckRegisters(lossless))
}

// checkRecoveredKey checks the operations of a key with a mutation in window. Each read must return a state that no
// write had replaced before the window or the read. The operations outside the window keep their outcomes in retries,
// and have one winner for each ETag. Those after the recovery must be linearizable.
func checkRecoveredKey(operations []*history.Operation, window LossWindow) (violations Violations) {
	var durable []*history.Operation
	for _, operation := range operations {
		checked := *operation
		if getLastReturn(operation) < window.CompleteUntil || operation.Call > window.RecoveryEnd {
			durable = append(durable, operation)
		} else {
			// A retry may have another outcome than an attempt that was lost.
			checked.OtherAttempts = nil
		}
		violations = append(violations, CheckResponses([]*history.Operation{&checked})...)
		if operation.Request.Kind == history.GetObject && (operation.Response.IsSuccess() || operation.Response.Code == "NoSuchKey") {
			checkRecoveredRead(operation, operations, min(operation.Call, window.CompleteUntil), &violations)
		}
	}
	if _, winnerViolations := indexWinners(durable); len(winnerViolations) > 0 {
		return append(violations, winnerViolations...)
	}
	return append(violations, checkAfterRecovery(operations, window.RecoveryEnd)...)
}

// checkAfterRecovery requires that the operations of one key that began after recoveryEnd are linearizable from some
// initial state: the absent key, or the result of an earlier put.
func checkAfterRecovery(operations []*history.Operation, recoveryEnd time.Duration) (violations Violations) {
	absent := history.Request{Kind: history.DeleteObject, Bucket: operations[0].Request.Bucket, Key: operations[0].Request.Key}
	initialWrites := []*history.Operation{newUnconditionalWrite(absent, recoveryEnd, recoveryEnd)}
	var later []*history.Operation
	for _, operation := range operations {
		switch {
		case operation.Call > recoveryEnd, isPending(operation):
			later = append(later, operation)
		case !operation.Request.Kind.IsRead() && getLastReturn(operation) >= recoveryEnd:
			// The mutation is in flight at recoveryEnd. It has no effect if it is ordered before the initial write.
			later = append(later, newUnconditionalWrite(operation.Request, operation.Call, getLastReturn(operation)))
		}
		if operation.Call <= recoveryEnd && operation.Request.Kind == history.PutObject {
			initialWrites = append(initialWrites, newUnconditionalWrite(operation.Request, recoveryEnd, recoveryEnd))
		}
	}
	for _, initialWrite := range slices.Backward(initialWrites) {
		if violations = CheckRegisters(append(slices.Clip(later), initialWrite)); len(violations) == 0 {
			break
		}
	}
	return violations
}

// newUnconditionalWrite returns a successful put or delete with the key and the content of request, and an unknown ETag.
func newUnconditionalWrite(request history.Request, call, end time.Duration) *history.Operation {
	request.IfMatch, request.IfNoneMatch = "", false
	response := history.Response{Status: http.StatusOK}
	if request.Kind == history.PutObject {
		response.ETag = unknownETag
	}
	return &history.Operation{Request: request, Attempt: history.Attempt{Call: call, Return: end, Response: response}}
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
