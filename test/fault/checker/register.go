package checker

import (
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/rangestore/rangestore/test/fault/history"
)

// searchTimeout bounds Porcupine's search of one partition. A timeout is a violation.
const searchTimeout = 2 * time.Minute

// registerState is the current version of a key. The zero value is an absent key.
type registerState struct {
	etag    string
	content history.Content
}

// stepRegister is the sequential specification of one key.
func stepRegister(state registerState, operation *history.Operation) (bool, registerState) {
	request, response := &operation.Request, &operation.Response
	if isPending(operation) {
		return true, stepPendingWrite(state, request)
	}
	if state.etag == unknownETag {
		state.etag = revealETag(operation)
	}
	switch request.Kind {
	case history.GetObject:
		return state == registerState{response.ETag, response.Content}, state
	case history.ListObjectsV1, history.ListObjectsV2:
		entries := response.Page.Entries
		return len(entries) == 0 && state.etag == "" || len(entries) == 1 && entries[0].ETag == state.etag, state
	}
	expectedCode := ""
	switch {
	case request.IfMatch != "" && state.etag == "":
		expectedCode = "NoSuchKey"
	case request.IfMatch != "" && request.IfMatch != state.etag, request.IfNoneMatch && state.etag != "":
		expectedCode = "PreconditionFailed"
	}
	if expectedCode != "" || !response.IsSuccess() {
		return response.Code == expectedCode, state
	}
	return true, registerState{response.ETag, request.Content}
}

func checkLinearizable(initialState registerState, operations []*history.Operation, violations *Violations) {
	model := porcupine.Model{
		Init: func() any { return initialState },
		Step: func(state, input, _ any) (bool, any) {
			return stepRegister(state.(registerState), input.(*history.Operation))
		},
	}
	events := make([]porcupine.Operation, len(operations))
	for index, operation := range operations {
		events[index] = porcupine.Operation{Input: operation, Call: int64(operation.Call), Return: int64(operation.Return)}
		if isPending(operation) {
			events[index].Return = endOfHistory
		}
	}
	if result := porcupine.CheckOperationsTimeout(model, events, searchTimeout); result != porcupine.Ok {
		violations.addViolation(NotLinearizable, "Porcupine result %s for %d operations that include %v", result, len(operations), operations[0])
	}
}

// CheckRegisters checks with Porcupine that the puts, deletes, reads and
// single-key listings of each key are linearizable, and that at most one
// If-Match write won against each ETag even if content repeats.
func CheckRegisters(operations []*history.Operation) Violations {
	_, violations := indexWinners(operations)
	operationsByKey := map[objectID][]*history.Operation{}
	for _, operation := range operations {
		isUnansweredRead := operation.Request.Kind.IsRead() && !operation.Response.IsSuccess() && operation.Response.Code != "NoSuchKey"
		if operation.Request.Key != "" && !isUnansweredRead {
			operationsByKey[getObjectID(operation)] = append(operationsByKey[getObjectID(operation)], operation)
		}
	}
	for _, keyOperations := range operationsByKey {
		checkLinearizable(registerState{}, keyOperations, &violations)
	}
	return violations
}

type etagID struct {
	objectID
	etag string
}

// indexWinners maps each ETag to the If-Match write that won against it.
func indexWinners(operations []*history.Operation) (winners map[etagID]*history.Operation, violations Violations) {
	winners = map[etagID]*history.Operation{}
	for _, operation := range operations {
		if operation.Request.IfMatch == "" || !operation.Response.IsSuccess() {
			continue
		}
		id := etagID{getObjectID(operation), operation.Request.IfMatch}
		if winner := winners[id]; winner != nil {
			violations.addViolation(MultipleWinners, "%v and %v", winner, operation)
			continue
		}
		winners[id] = operation
	}
	return winners, violations
}
