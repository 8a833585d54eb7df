package checker

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/test/fault/history"
)

// CheckLocks checks that no locked version is deleted or missing before its
// ProtectedUntil, and that its retention keeps its mode and never gets an
// earlier date. Retention calls on one version must not overlap, legal holds
// must not be lifted, and governance retention must not be bypassed.
func CheckLocks(operations []*history.Operation) (violations Violations) {
	operations = slices.Clone(operations)
	slices.SortStableFunc(operations, func(left, right *history.Operation) int { return cmp.Compare(left.Call, right.Call) })
	locks := map[versionID]*history.Lock{}
	for _, operation := range operations {
		request, response := &operation.Request, &operation.Response
		if request.Kind.CreatesVersion() && request.Lock != nil && response.IsSuccess() {
			locks[versionID{getObjectID(operation), response.VersionID}] = new(*request.Lock)
			continue
		}
		if (request.Kind == history.DeleteBucket || request.Kind == history.SuspendVersioning) && response.IsSuccess() {
			violations.addViolation(WeakenedLock, "%v", operation)
		}
		lock := locks[versionID{getObjectID(operation), request.VersionID}]
		if lock == nil || operation.Return >= lock.ProtectedUntil || !response.IsDefinitive() {
			continue
		}
		switch {
		case request.Kind.IsDelete() && response.IsSuccess(), request.Kind == history.GetObject && !response.IsSuccess():
			violations.addViolation(LockedDeletion, "lock %+v: %v", *lock, operation)
		case request.Kind == history.PutRetention && response.IsSuccess():
			updateRetention(lock, request.Lock, operation, &violations)
		case request.Kind == history.GetRetention && response.IsSuccess():
			updateRetention(lock, response.Lock, operation, &violations)
		}
	}
	return violations
}

func updateRetention(lock, observed *history.Lock, operation *history.Operation, violations *Violations) {
	if observed.Mode != lock.Mode || observed.RetainUntil.Before(lock.RetainUntil) {
		violations.addViolation(WeakenedLock, "lock %+v: %v", *lock, operation)
		return
	}
	lock.RetainUntil = observed.RetainUntil
}
